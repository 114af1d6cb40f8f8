package dev.piton.sim.run;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Operations on whole directories. They never follow a symlink. */
public final class FileTrees {
  private FileTrees() {}

  /** Inverts one byte in each of {@code fileCount} random files that are not empty. */
  public static void flipBytes(Path root, int fileCount, Random random) throws IOException {
    List<Path> files;
    try (Stream<Path> paths =
        Files.find(root, Integer.MAX_VALUE, (_, file) -> file.isRegularFile() && file.size() > 0)) {
      files = new ArrayList<>(paths.sorted().toList());
    }
    Collections.shuffle(files, random);
    for (Path path : files.subList(0, Math.min(fileCount, files.size()))) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        long offset = random.nextLong(file.length());
        file.seek(offset);
        int value = file.read();
        file.seek(offset);
        file.write(~value);
      }
    }
  }

  /**
   * Returns the size of the files under {@code root}, which may change meanwhile. A hard link
   * counts once.
   */
  public static long measureTree(Path root) throws IOException {
    Map<Object, Long> sizeByFileKey = new HashMap<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizeByFileKey.put(attributes.fileKey(), attributes.size());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            return failure instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, failure);
          }
        });
    return sizeByFileKey.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Copies {@code source} to {@code target}, which is absent. */
  public static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path,
            target.resolve(source.relativize(path)),
            StandardCopyOption.COPY_ATTRIBUTES,
            LinkOption.NOFOLLOW_LINKS);
      }
    }
  }
}
