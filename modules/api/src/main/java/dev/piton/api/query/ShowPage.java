package dev.piton.api.query;

import dev.piton.api.DraftState;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A changeset's header and one page of the files that it touched.
 *
 * @param onBranch whether it has landed on a release branch
 * @param branch the release branch on which it landed, or for which it is a draft
 * @param root the id of the root tree
 * @param subject the authenticated subject that created the changeset
 * @param proposer the authenticated subject that started the change. Null if a release before 0.7.0
 *     did not record it, and no store provided it in time
 * @param editors the other subjects that have written some of its content
 * @param gitId the id under which Git clients get it; null if no store provided that in time
 * @param draft the draft from which the changeset was landed
 * @param state of a listed draft. Null for any other changeset, and while no store is reachable
 * @param change as {@code state}
 * @param landedAs null unless {@code state} is landed
 * @param fileCount the number of files on all pages
 */
public record ShowPage(
    ChangesetId changeset,
    @Nullable Long sequence,
    boolean onBranch,
    @Nullable String branch,
    @Nullable ChangesetId parent,
    String root,
    String author,
    String subject,
    @Nullable String proposer,
    List<String> editors,
    OffsetDateTime time,
    String message,
    @Nullable String gitCommit,
    @Nullable String gitId,
    @Nullable ChangesetId draft,
    @Nullable DraftState state,
    @Nullable ChangesetId change,
    @Nullable ChangesetId landedAs,
    List<RepositoryPath> requireUnchanged,
    long fileCount,
    List<File> files,
    @Nullable String next)
    implements Page {
  /**
   * One touched file. A deletion has no mode and no blob.
   *
   * @param blob the blob id, or a submodule's Git commit
   */
  public record File(
      RepositoryPath path,
      @Nullable FileMode mode,
      @Nullable String blob,
      boolean delete,
      @Nullable RepositoryPath copyFrom) {}
}
