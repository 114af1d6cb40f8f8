package dev.piton.workspace.update;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.history.text.TextMerge;
import dev.piton.model.FileMode;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.state.FileVersion;
import org.jspecify.annotations.Nullable;

/** Merges a local edit of a regular file with its change between two bases. */
final class FileMerger {
  /** Three versions are held in memory. */
  private static final int MAX_FILE_BYTES = 16 << 20;

  /** {@code content} has conflict markers unless {@code isClean}. */
  static final class Result {
    final boolean isExecutable;
    final byte[] content;
    final boolean isClean;

    Result(boolean isExecutable, byte[] content, boolean isClean) {
      this.isExecutable = isExecutable;
      this.content = content;
      this.isClean = isClean;
    }
  }

  private FileMerger() {}

  /** Returns null if the sides are not all small regular files, or are binary and conflict. */
  static @Nullable Result mergeFile(
      Repository repository, TreeDiff.Difference difference, Directory parent, FileVersion local) {
    TreeValue oldValue = difference.oldValue();
    if (!(difference.newValue() instanceof TreeValue.File newFile)
        || !isMergeable(FileVersion.of(newFile))
        || !isMergeable(local)
        || (oldValue != null && !isMergeable(FileVersion.of(oldValue)))) {
      return null;
    }
    byte[] ours;
    try (OpenFile file = parent.openFile(difference.path().getName())) {
      ours = file.readUpTo((int) local.sizeBytes());
    }
    byte[] base =
        oldValue instanceof TreeValue.File oldFile
            ? Blobs.readBytes(repository, oldFile.blob())
            : new byte[0];
    byte[] theirs = Blobs.readBytes(repository, newFile.blob());
    boolean isExecutable =
        (oldValue != null && oldValue.mode() == local.mode() ? newFile.mode() : local.mode())
            == FileMode.EXECUTABLE;
    byte[] merged = TextMerge.mergeText(base, ours, theirs);
    if (merged != null) {
      // Two additions of one path that differ have no common ancestor to decide between them.
      return new Result(isExecutable, merged, oldValue != null);
    }
    byte[] marked = TextMerge.mergeWithMarkers(base, ours, theirs, "local", "incoming");
    return marked == null ? null : new Result(isExecutable, marked, false);
  }

  private static boolean isMergeable(FileVersion version) {
    return (version.mode() == FileMode.FILE || version.mode() == FileMode.EXECUTABLE)
        && version.sizeBytes() <= MAX_FILE_BYTES;
  }
}
