package dev.piton.sim.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Makes the next reads of some files reach the device, with no setting of the machine. */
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
    List<String> files;
    try (Stream<Path> paths = Files.walk(directory)) {
      files = paths.filter(Files::isRegularFile).map(Path::toString).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    List<String> command = Commands.buildCommand(files, "sh", "-c", DROP_SCRIPT, "sh");
    if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
      throw new IOException("cannot drop the page cache of directory=" + directory);
    }
  }
}
