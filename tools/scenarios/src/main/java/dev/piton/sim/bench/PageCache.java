package dev.piton.sim.bench;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Makes the next reads of some files reach the device, or not, with no setting of the machine. */
final class PageCache {
  /**
   * For each argument, dd calls {@code fdatasync} and then {@code posix_fadvise(DONTNEED)} on the
   * whole file, and copies nothing. A node may delete a file meanwhile.
   */
  private static final String DROP_SCRIPT =
      """
      for file; do
        dd of="$file" oflag=nocache conv=notrunc,nocreat,fdatasync count=0 status=none || test ! -e "$file" || exit
      done
      """;

  private PageCache() {}

  static void dropFiles(Path directory) throws IOException, InterruptedException {
    List<String> files = listFiles(directory);
    List<String> command = Commands.buildCommand(files, "sh", "-c", DROP_SCRIPT, "sh");
    if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
      throw new IOException("cannot drop the page cache of directory=" + directory);
    }
  }

  static void loadFiles(Path directory) throws IOException {
    for (String file : listFiles(directory)) {
      try (InputStream input = Files.newInputStream(Path.of(file))) {
        input.transferTo(OutputStream.nullOutputStream());
      } catch (NoSuchFileException _) {
        // The node has deleted it.
      }
    }
  }

  private static List<String> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).map(Path::toString).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
