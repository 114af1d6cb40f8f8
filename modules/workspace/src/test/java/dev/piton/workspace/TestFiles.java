package dev.piton.workspace;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes files as a map from path to "file:CONTENT", "executable:CONTENT" or "symlink:TARGET",
 * and an empty directory as "submodule:". Reads the disk through NIO, independently of the product.
 */
final class TestFiles {
  static final String EMPTY_DIRECTORY = "submodule:";

  private TestFiles() {}

  static SortedMap<String, String> readFiles(Path root) throws IOException {
    SortedMap<String, String> files = new TreeMap<>();
    if (Files.exists(root)) {
      readDirectory(root, root.toUri().getPath().length(), files);
    }
    files.remove("");
    return files;
  }

  private static void readDirectory(Path directory, int rootLength, Map<String, String> files)
      throws IOException {
    List<Path> children;
    try (Stream<Path> stream = Files.list(directory)) {
      children = stream.filter(child -> !child.endsWith(".piton")).toList();
    }
    if (children.isEmpty()) {
      files.put(getRelativePath(directory, rootLength), EMPTY_DIRECTORY);
    }
    for (Path child : children) {
      if (Files.isDirectory(child, NOFOLLOW_LINKS)) {
        readDirectory(child, rootLength, files);
      } else if (Files.isSymbolicLink(child)) {
        files.put(getRelativePath(child, rootLength), "symlink:" + Files.readSymbolicLink(child));
      } else {
        boolean isExecutable =
            Files.getPosixFilePermissions(child).contains(PosixFilePermission.OWNER_EXECUTE);
        files.put(
            getRelativePath(child, rootLength),
            (isExecutable ? "executable:" : "file:") + Files.readString(child));
      }
    }
  }

  // A URI holds the name's bytes whatever the locale.
  private static String getRelativePath(Path path, int rootLength) {
    return path.toUri().getPath().substring(rootLength).replaceFirst("/\\z", "");
  }

  static void writeFile(Path root, String path, String content) throws IOException {
    Files.createDirectories(requireNonNull(root.resolve(path).getParent()));
    Files.writeString(root.resolve(path), content);
  }

  static void deleteTree(Path root) throws IOException {
    if (Files.exists(root, NOFOLLOW_LINKS)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> stream = Files.list(directory)) {
      return stream.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    }
  }

  static SortedMap<String, String> selectFiles(Map<String, String> files, String... paths) {
    SortedMap<String, String> selected = new TreeMap<>(files);
    selected
        .keySet()
        .removeIf(file -> Stream.of(paths).noneMatch(path -> (file + "/").startsWith(path + "/")));
    return selected;
  }

  /**
   * Uses few names, so that successive results replace files, symlinks and directories by each
   * other.
   */
  static SortedMap<String, String> generateFiles(Random random, int attemptCount) {
    SortedMap<String, String> files = new TreeMap<>();
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      String path =
          random
              .ints(1 + random.nextInt(4), 0, 4)
              .mapToObj(List.of("a", "a-b", "b", "c")::get)
              .collect(Collectors.joining("/"));
      if (files.keySet().stream()
          .noneMatch(other -> other.startsWith(path + "/") || path.startsWith(other + "/"))) {
        files.put(
            path,
            switch (random.nextInt(8)) {
              case 0 -> "symlink:../b";
              case 1 -> "executable:" + random.nextInt(2);
              case 2 -> EMPTY_DIRECTORY;
              default -> "file:" + random.nextInt(3);
            });
      }
    }
    return files;
  }

  static Path readDescriptorPath(long descriptor) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
