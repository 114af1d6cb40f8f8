package dev.piton.api.query;

import dev.piton.model.ChangesetId;
import java.time.OffsetDateTime;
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
      OffsetDateTime time) {}
}
