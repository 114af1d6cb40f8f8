package dev.piton.history.merge;

import dev.piton.api.query.ConflictException;
import dev.piton.api.query.ListPage;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The three versions of one file, each null where that side has none.
 *
 * @param path where the result goes
 * @param copyFrom the file in our tree from which the result derives, if that is not {@code path}
 */
record FileMerge(
    RepositoryPath path,
    @Nullable TreeValue base,
    @Nullable TreeValue ours,
    @Nullable TreeValue theirs,
    @Nullable RepositoryPath copyFrom) {
  /** Returns the values whose content the merge reads, in that order. */
  Stream<@Nullable TreeValue> getComparedValues() {
    return base instanceof TreeValue.File baseFile
            && ours instanceof TreeValue.File ourFile
            && theirs instanceof TreeValue.File theirFile
            && selectChanged(baseFile.blob(), ourFile.blob(), theirFile.blob()) == null
        ? Stream.of(base, ours, theirs)
        : Stream.empty();
  }

  /** Returns the value that at most one side changed, or both alike; otherwise null. */
  static <T> @Nullable T selectChanged(@Nullable T base, @Nullable T ours, T theirs) {
    return Objects.equals(base, ours) || theirs.equals(ours)
        ? theirs
        : theirs.equals(base) ? ours : null;
  }

  ConflictException.Conflict toConflict(ConflictReason reason) {
    return new ConflictException.Conflict(
        path, reason.getWireName(), formatId(base), formatId(ours), formatId(theirs));
  }

  private static @Nullable String formatId(@Nullable TreeValue value) {
    return value == null ? null : ListPage.formatId(value);
  }
}
