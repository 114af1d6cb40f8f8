package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.model.FileMode;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Interprets the executable bit of a workspace's files. FAT, SMB and the shared folders of virtual
 * machines report one value for every file, which then says nothing. The file system is probed only
 * when a file's bit is not the expected one. Thread-safe.
 */
public final class ExecutableBit {
  private static final String PROBE_NAME = "probe";

  private final Supplier<Directory> metadata;
  private @Nullable Boolean isStored;

  ExecutableBit(Supplier<Directory> metadata) {
    this.metadata = metadata;
  }

  /**
   * Returns the mode of a file that the file system reports as {@code reported}. {@code expected}
   * is the mode of the version that it derives from, or null for a new file.
   */
  public FileMode resolveMode(FileMode reported, @Nullable FileMode expected) {
    FileMode assumed = expected == FileMode.EXECUTABLE ? FileMode.EXECUTABLE : FileMode.FILE;
    boolean isRegular = reported == FileMode.FILE || reported == FileMode.EXECUTABLE;
    return !isRegular || reported == assumed || isStored() ? reported : assumed;
  }

  private synchronized boolean isStored() {
    if (isStored == null) {
      Directory directory = metadata.get();
      try {
        isStored = probeMode(directory, false) != probeMode(directory, true);
      } catch (SystemCallException _) {
        // The file system is read-only or full. The index was created without the bit.
        FileStatus index = directory.findStatus(Layout.INDEX);
        isStored = index == null || index.getFileMode() == FileMode.FILE;
      }
    }
    return isStored;
  }

  private static @Nullable FileMode probeMode(Directory directory, boolean isExecutable) {
    directory.removeFile(PROBE_NAME);
    directory.createFile(PROBE_NAME, isExecutable).close();
    FileStatus status = requireNonNull(directory.findStatus(PROBE_NAME));
    directory.removeFile(PROBE_NAME);
    return status.getFileMode();
  }
}
