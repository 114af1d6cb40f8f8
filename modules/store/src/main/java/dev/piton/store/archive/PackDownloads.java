package dev.piton.store.archive;

import dev.piton.bucket.RetryingBucket;
import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.model.PitonException;
import dev.piton.store.storage.CheckpointFiles;
import dev.piton.store.storage.SealedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs the packs and indexes of a database from the bucket. */
public final class PackDownloads {
  private static final Logger LOGGER = LoggerFactory.getLogger(PackDownloads.class);

  private PackDownloads() {}

  /** Repairs each damaged or missing file that the closed database in {@code directory} lists. */
  public static void repairFiles(BucketOptions.Opener opener, Path directory, Path workDirectory) {
    List<SealedFile> files;
    try {
      files = CheckpointFiles.readCatalog(directory).listFiles();
    } catch (IOException | PitonException e) {
      LOGGER.debug("cannot list the packs in directory={}", directory, e);
      return;
    }
    for (SealedFile file : files) {
      if (!isIntact(file, directory)) {
        repairFile(opener, file, directory, workDirectory, Runnable::run);
      }
    }
  }

  private static boolean isIntact(SealedFile file, Path directory) {
    try {
      return SealedFile.describeFile(directory.resolve(file.name()), _ -> {}).equals(file);
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Returns whether {@code directory} has the intact {@code file} afterwards. It overwrites the
   * file in place, which also repairs the snapshots that link it, and changes no intact byte.
   *
   * @param writeGuard runs that write, unless the directory may now have another file of that name
   */
  public static boolean repairFile(
      BucketOptions.Opener opener,
      SealedFile file,
      Path directory,
      Path workDirectory,
      Consumer<Runnable> writeGuard) {
    Path download = workDirectory.resolve("download");
    Path target = directory.resolve(file.name());
    try {
      try {
        Files.createDirectories(workDirectory);
        new BucketFiles(RetryingBucket.createForBackground(opener.openBucket()))
            .downloadFile(file, download);
        writeGuard.accept(() -> overwriteFile(download, target));
      } finally {
        Files.deleteIfExists(download);
      }
    } catch (IOException | UncheckedIOException | CorruptDataException e) {
      LOGGER.warn("the bucket cannot repair file={}: {}", target, e.getMessage());
      return false;
    }
    return isIntact(file, directory);
  }

  private static void overwriteFile(Path source, Path target) {
    try (FileChannel output =
        FileChannel.open(target, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      output.truncate(Files.copy(source, Channels.newOutputStream(output))).force(true);
      FileOperations.syncParent(target);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    LOGGER.warn("replaced the damaged file={} with the bucket's copy", target);
  }
}
