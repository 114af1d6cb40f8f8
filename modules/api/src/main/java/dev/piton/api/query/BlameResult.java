package dev.piton.api.query;

import dev.piton.api.Blame;
import dev.piton.api.BlameRanges;
import dev.piton.model.ChangesetId;
import java.time.OffsetDateTime;
import java.util.AbstractList;
import java.util.ArrayList;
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

  public int countLines() {
    return ranges.isEmpty() ? 0 : ranges.getLast().startLine + ranges.getLast().lineCount - 1;
  }

  /** Returns the ranges, cut to the lines from {@code firstLine} through {@code lastLine}. */
  public BlameResult selectLines(int firstLine, int lastLine) {
    List<Range> selected = new ArrayList<>();
    for (Range range : ranges) {
      int start = Math.max(firstLine, range.startLine);
      int last = Math.min(lastLine, range.startLine + range.lineCount - 1);
      if (start <= last) {
        selected.add(
            new Range(
                start,
                last - start + 1,
                range.changeset,
                range.sequence,
                range.author,
                range.proposer,
                range.time));
      }
    }
    return new BlameResult(changeset, sequence, selected);
  }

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
