package dev.piton.workspace.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the small files of a {@link Directory}. */
public final class Directories {

  private Directories() {}

  /** Returns the content of a small file, or null if it is absent. */
  public static byte @Nullable [] findContent(Directory directory, String name) {
    try (OpenFile file = directory.findFile(name)) {
      return file == null ? null : file.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Creates or replaces {@code name} atomically, and durably unless it is a hosted job's. The
   * caller excludes other writers.
   */
  public static void replaceFile(Directory directory, String name, byte[] content) {

    String temporaryName = name + ".tmp";
    directory.removeFile(temporaryName);
    try (OpenFile file = directory.createFile(temporaryName, false)) {
      file.writeBytes(content);
      if (directory.canSync()) {
        file.sync();
      }
    }

    directory.renameChild(temporaryName, directory, name, Directory.RenameMode.REPLACE);
    if (directory.canSync()) {
      directory.sync();
    }
  }
}
