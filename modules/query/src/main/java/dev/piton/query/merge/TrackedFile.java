package dev.piton.query.merge;

import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One file of a merge, with its path and value on each side. In the rebase of a stack, the same
 * object follows a conflicting file through the later drafts. Not thread-safe.
 */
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

  @Nullable Version base;
  @Nullable Version ours;
  @Nullable Version theirs;

  /** The paths that the file has had on their side, oldest first. */
  final List<RepositoryPath> theirPaths = new ArrayList<>();

  /** The file in our tree that their side recorded as the source of this one's content. */
  @Nullable RepositoryPath copyFrom;

  /** A path of the file that is in a directory which the other side moved. */
  @Nullable RepositoryPath pathInMovedDirectory;

  /** Whether a side that lacks the file may have moved it. */
  boolean isLocationUnknown;

  /** Whether its content has conflicted in a way that markers cannot show. */
  boolean hasBinaryConflict;

  TrackedFile(@Nullable Version base, @Nullable Version ours) {
    this.base = base;
    this.ours = ours;
    setTheirs(base);
  }

  void setTheirs(@Nullable Version version) {
    theirs = version;
    if (version != null) {
      theirPaths.remove(version.path);
      theirPaths.add(version.path);
    }
  }

  /** Returns {@link #theirPaths} and our path. */
  List<RepositoryPath> listPaths() {
    List<RepositoryPath> paths = new ArrayList<>(theirPaths);
    if (ours != null) {
      paths.add(ours.path);
    }
    return paths;
  }

  /** Returns whether our side added the file, or moved it. */
  boolean hasNewPathInOurs() {
    return ours != null && (base == null || !base.path.equals(ours.path));
  }
}
