package dev.piton.api.query;

import dev.piton.api.Blame;
import dev.piton.api.BlameRanges;
import dev.piton.model.ChangesetId;
import java.time.OffsetDateTime;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changeset that last modified each line of a file. */
public record BlameResult(ChangesetId changeset, @Nullable Long sequence, List<Range> ranges)
    implements QueryResult {
  /** Consecutive lines of one origin. Lines are numbered from 1. */
  public record Range(
      int startLine,
      int lineCount,
      ChangesetId changeset,
      @Nullable Long sequence,
      String author,
      @Nullable String proposer,
      OffsetDateTime time) {}

  /** Returns a view of {@code ranges}. */
  public static BlameResult of(ChangesetId changeset, @Nullable Long sequence, BlameRanges ranges) {
    return new BlameResult(
        changeset,
        sequence,
        new AbstractList<>() {
          @Override
          public int size() {
            return ranges.size();
          }

          @Override
          public Range get(int index) {
            Blame.Range range = ranges.get(index);
            Blame.Origin origin = range.origin();
            return new Range(
                ranges.getStartLine(index),
                range.lineCount(),
                origin.point().changeset(),
                origin.point().sequence(),
                origin.author(),
                origin.proposer(),
                origin.time());
          }
        });
  }
}
