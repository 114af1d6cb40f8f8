package dev.piton.merge;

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
 * @param theirPath where their side has the file
 * @param copyFrom the file in our tree from which the result derives, if that is not {@code path}
 */
public record FileMerge(
    RepositoryPath path,
    @Nullable TreeValue base,
    @Nullable TreeValue ours,
    @Nullable TreeValue theirs,
    RepositoryPath theirPath,
    @Nullable RepositoryPath copyFrom) {
  /** Describes a file that no side moved to {@code path}. */
  static FileMerge of(
      RepositoryPath path,
      @Nullable TreeValue base,
      @Nullable TreeValue ours,
      @Nullable TreeValue theirs) {
    return new FileMerge(path, base, ours, theirs, path, null);
  }

  /** Returns whether both sides have a file, and changed its content differently. */
  boolean hasDivergentContent() {
    String baseId = formatId(base);
    String ourId = formatId(ours);
    String theirId = formatId(theirs);
    return ourId != null
        && theirId != null
        && !ourId.equals(theirId)
        && !ourId.equals(baseId)
        && !theirId.equals(baseId);
  }

  /** Returns the values whose content the merge reads, in that order. */
  Stream<@Nullable TreeValue> getComparedValues() {
    return hasDivergentContent() ? Stream.of(base, ours, theirs) : Stream.empty();
  }

  /** Compares modes and ids only, because a file outside the repository has no manifest. */
  static boolean isSame(@Nullable TreeValue left, @Nullable TreeValue right) {
    return (left instanceof TreeValue.File leftFile && right instanceof TreeValue.File rightFile)
        ? leftFile.mode() == rightFile.mode() && leftFile.blob().id().equals(rightFile.blob().id())
        : Objects.equals(left, right);
  }

  static @Nullable String formatId(@Nullable TreeValue value) {
    return value == null ? null : ListPage.formatId(value);
  }
}
