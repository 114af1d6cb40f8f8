package dev.piton.api.query;

import dev.piton.model.ChangesetId;
import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A changeset in a log or a watch.
 *
 * @param sequence null for a draft, and on a release branch
 * @param onBranch whether it has landed on a release branch
 * @param proposer the authenticated subject that started the change. Null if a release before 0.7.0
 *     did not record it, and no store provided it in time
 * @param files null unless {@link LogOptions#includesFiles} was set
 * @param filesNext null unless {@code files} is only a prefix; then a cursor with which {@link
 *     Queries#diffFiles} lists the rest
 */
public record LogEntry(
    ChangesetId changeset,
    @Nullable Long sequence,
    boolean onBranch,
    String author,
    @Nullable String proposer,
    OffsetDateTime time,
    String message,
    @Nullable List<DiffPage.File> files,
    @Nullable String filesNext) {
  public LogEntry(
      ChangesetId changeset,
      @Nullable Long sequence,
      boolean onBranch,
      String author,
      @Nullable String proposer,
      OffsetDateTime time,
      String message) {
    this(changeset, sequence, onBranch, author, proposer, time, message, null, null);
  }

  public LogEntry withFiles(List<DiffPage.File> newFiles, @Nullable String newFilesNext) {
    return new LogEntry(
        changeset, sequence, onBranch, author, proposer, time, message, newFiles, newFilesNext);
  }
}
