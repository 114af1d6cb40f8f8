package dev.piton.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * Loads a directory of {@code lib} into a class loader of its own. Nodes and other commands never
 * open its jars, and an installation may omit it.
 */
public final class Extensions {
  private Extensions() {}

  public static Path getDirectory(String name) {
    return Path.of(System.getProperty("piton.home", "target/piton"), "lib", name);
  }

  public static <T> Optional<T> loadService(String name, Class<T> type) {
    List<URL> urls = new ArrayList<>();
    if (Files.isDirectory(getDirectory(name))) {
      try (DirectoryStream<Path> jars = Files.newDirectoryStream(getDirectory(name), "*.jar")) {
        for (Path jar : jars) {
          urls.add(jar.toUri().toURL());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return ServiceLoader.load(
            type, new URLClassLoader(urls.toArray(URL[]::new), Extensions.class.getClassLoader()))
        .findFirst();
  }
}
