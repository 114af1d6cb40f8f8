package dev.piton.merge;

import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import org.jspecify.annotations.Nullable;

/** One file of a merge, with its path and value on each side. Not thread-safe. */
final class TrackedFile {
  /** A file in one tree. */
  record Version(RepositoryPath path, TreeValue value) {
    static @Nullable Version ofNullable(RepositoryPath path, @Nullable TreeValue value) {
      return value == null ? null : new Version(path, value);
    }

    static @Nullable TreeValue getValue(@Nullable Version version) {
      return version == null ? null : version.value;
    }
  }

  final @Nullable Version base;
  final @Nullable Version ours;
  final @Nullable Version theirs;

  /** The file in our tree that their side recorded as the source of this one's content. */
  @Nullable RepositoryPath copyFrom;

  /** A path of the file that is in a directory which the other side moved. */
  @Nullable RepositoryPath pathInMovedDirectory;

  /** Whether a side that lacks the file may have moved it. */
  boolean isLocationUnknown;

  TrackedFile(@Nullable Version base, @Nullable Version ours, @Nullable Version theirs) {
    this.base = base;
    this.ours = ours;
    this.theirs = theirs;
  }

  /** Returns whether our side added the file, or moved it. */
  boolean hasNewPathInOurs() {
    return ours != null && (base == null || !base.path.equals(ours.path));
  }
}
