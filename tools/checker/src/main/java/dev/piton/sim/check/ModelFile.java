package dev.piton.sim.check;

import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.ContentDigest.Mode;
import dev.piton.sim.trace.ScriptedEdit;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** What a path that is not a directory holds. It tells how to get the content, not the content. */
sealed interface ModelFile {
  /** A file or symlink. */
  sealed interface Blob extends ModelFile {
    Mode mode();

    long contentHash();

    default boolean hasSameState(@Nullable ModelFile other) {
      return other instanceof Blob blob
          && blob.mode() == mode()
          && blob.contentHash() == contentHash();
    }
  }

  /** A blob in the Git repository. */
  record Imported(Mode mode, long contentHash, ObjectId id) implements Blob {}

  /** The result of applying {@code edit} to the file at {@code sourceSequence}. */
  record Edited(Mode mode, long contentHash, ScriptedEdit edit, long sourceSequence)
      implements Blob {}

  /** A submodule, which checks out as an empty directory. */
  record Submodule() implements ModelFile {}

  /** Returns what {@code version} at {@code path} adds to each directory above it. */
  static PathTotals summarize(String path, @Nullable ModelFile version) {
    return switch (version) {
      case null -> PathTotals.EMPTY;
      case Submodule _ -> new PathTotals(0, 0, 1);
      case Blob blob ->
          new PathTotals(ContentDigest.hashFile(path, blob.mode(), blob.contentHash()), 1, 1);
    };
  }
}
