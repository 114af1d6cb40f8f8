package dev.piton.api.query;

import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * The history operations of the HTTP API. The results are its JSON bodies. Implementations are
 * thread-safe. An empty list of paths selects the whole repository, and a selected path that does
 * not exist selects nothing.
 */
public interface Queries extends Searches {
  /**
   * Lists a directory's entries, or with {@code isRecursive} every file beneath it. A file lists as
   * itself, and an absent path is NOT_FOUND.
   */
  ListPage listFiles(Revision revision, RepositoryPath path, boolean isRecursive, PageRequest page);

  ShowPage showChangeset(Revision revision, PageRequest page);

  /** Returns the ancestors of {@code revision}, and itself, that touched {@code paths}. */
  LogPage readLog(
      Revision revision, List<RepositoryPath> paths, LogOptions options, PageRequest page);

  default LogPage readLog(Revision revision, List<RepositoryPath> paths, PageRequest page) {
    return readLog(revision, paths, LogOptions.NONE, page);
  }

  /** Lists the files that {@code draft} and the drafts below it touch. */
  DraftPathsPage listDraftPaths(ChangesetId draft, PageRequest page);

  /** Fails as {@link Repository#readBlame} does. */
  BlameResult blameFile(Revision revision, RepositoryPath path);

  /**
   * With {@code findsRenames}, a deleted and an added file among {@code paths} may be one entry.
   */
  DiffPage diffFiles(
      Revision from,
      Revision to,
      List<RepositoryPath> paths,
      boolean findsRenames,
      PageRequest page);

  default DiffPage diffFiles(
      Revision from, Revision to, List<RepositoryPath> paths, PageRequest page) {
    return diffFiles(from, to, paths, false, page);
  }

  /** Streams a patch that {@code git apply} accepts. A failure may follow any prefix of it. */
  void writePatch(
      Revision from,
      Revision to,
      List<RepositoryPath> paths,
      PatchOptions options,
      OutputStream output)
      throws IOException;

  default void writePatch(
      Revision from,
      Revision to,
      List<RepositoryPath> paths,
      boolean findsRenames,
      OutputStream output)
      throws IOException {
    writePatch(
        from,
        to,
        paths,
        new PatchOptions(findsRenames, PatchOptions.DEFAULT_CONTEXT_LINE_COUNT),
        output);
  }

  default void writePatch(
      Revision from, Revision to, List<RepositoryPath> paths, OutputStream output)
      throws IOException {
    writePatch(from, to, paths, false, output);
  }

  /** Returns the lines of text files that match {@code pattern}, which has RE2 syntax. */
  default GrepPage grepFiles(
      Revision revision, List<RepositoryPath> paths, String pattern, PageRequest page) {
    return grepFiles(revision, paths, List.of(), pattern, page);
  }

  /** As above, without the files at or below {@code excludedPaths}. */
  default GrepPage grepFiles(
      Revision revision,
      List<RepositoryPath> paths,
      List<RepositoryPath> excludedPaths,
      String pattern,
      PageRequest page) {
    FileSelection files = new FileSelection(paths, excludedPaths, List.of(), List.of());
    return grepFiles(revision, new GrepQuery(files, pattern, false), page);
  }

  /**
   * Passes each changeset after {@code after} that touches {@code paths} to {@code listener}, in
   * order and with none skipped. Returns only by throwing: when the thread is interrupted, the
   * listener throws or the source fails.
   */
  void watchChangesets(Revision after, List<RepositoryPath> paths, WatchListener listener);

  /** A restored cluster rejects a sequence that it has reused; a changeset id always works. */
  default void watchChangesets(
      long afterSequence, List<RepositoryPath> paths, WatchListener listener) {
    watchChangesets(new Revision.Sequence(afterSequence), paths, listener);
  }
}
