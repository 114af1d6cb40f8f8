package dev.piton.history;

import dev.piton.api.Blobs;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.LogPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.ShowPage;
import dev.piton.history.CursorCodec.Cursor;
import dev.piton.history.read.DraftStack;
import dev.piton.history.read.FileLists;
import dev.piton.history.read.LogEntries;
import dev.piton.history.read.LogEntries.Header;
import dev.piton.history.read.Snapshot;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The paged queries that read changesets: show and log. Thread-safe. */
final class ChangesetQueries {
  private final Repository repository;
  private final CursorCodec<RepositoryPath> showCursors;

  /** The position is the first changeset of the next page. */
  private final CursorCodec<ChangesetId> logCursors;

  ChangesetQueries(Repository repository, String epoch) {
    this.repository = repository;
    showCursors = CursorCodec.ofPaths("show", epoch);
    logCursors =
        new CursorCodec<>(
            "log",
            epoch,
            (id, encoder) -> encoder.writeDigest(id.digest()),
            Decoder::readChangesetId);
  }

  ShowPage showChangeset(Revision revision, PageRequest page) {
    Cursor<RepositoryPath> cursor = showCursors.decodeCursor(page);
    ChangesetId id = cursor == null ? revision.resolveId(repository) : cursor.changeset();
    Changeset changeset = repository.readChangeset(id);
    Description description = changeset.description();
    List<FileChange> changes =
        FileLists.readFiles(
            repository,
            changeset.files(),
            cursor == null ? RepositoryPath.ROOT : cursor.position(),
            page.limit() + 1);
    List<ShowPage.File> files =
        changes.stream().limit(page.limit()).map(ChangesetQueries::toShowFile).toList();
    return new ShowPage(
        id,
        changeset.sequence(),
        changeset.parent(),
        changeset.root().toString(),
        description.author(),
        description.subject(),
        description.time(),
        Blobs.readText(repository, description.message()),
        description.gitCommit() == null ? null : description.gitCommit().hex(),
        description.draft(),
        Text.parsePaths(Blobs.readText(repository, description.requireUnchanged())),
        changeset.files().getFileCount(),
        files,
        changes.size() > page.limit()
            ? showCursors.encodeCursor(id, files.getLast().path())
            : null);
  }

  LogPage readLog(Revision revision, List<RepositoryPath> paths, PageRequest page) {
    Cursor<ChangesetId> cursor = logCursors.decodeCursor(page);
    Snapshot snapshot =
        cursor == null
            ? Snapshot.resolveRevision(repository, revision)
            : Snapshot.readSnapshot(repository, cursor.changeset());
    Snapshot start =
        cursor == null ? snapshot : Snapshot.readSnapshot(repository, cursor.position());
    DraftStack stack = DraftStack.readStack(repository, start.changeset());
    // One changeset past the page tells whether there is a next page, and where it starts.
    int count = Math.min(page.limit() + 1, HistoryQuery.MAX_LIMIT);
    List<Header> headers =
        stack.drafts().reversed().stream()
            .filter(draft -> FileLists.touchesPaths(repository, draft.changeset().files(), paths))
            .limit(count)
            .collect(Collectors.toCollection(ArrayList::new));
    if (headers.size() < count) {
      HistoryQuery query =
          new HistoryQuery(paths, 0, stack.getBaseSequence(), true, count - headers.size());
      headers.addAll(LogEntries.readHeaders(repository, repository.readHistory(query)));
    }
    List<LogEntry> entries =
        LogEntries.readEntries(repository, headers.subList(0, Math.min(headers.size(), count - 1)));
    String next =
        entries.size() < headers.size()
            ? logCursors.encodeCursor(snapshot.changeset(), headers.get(entries.size()).id())
            : null;
    return new LogPage(snapshot.changeset(), snapshot.sequence(), entries, next);
  }

  private static ShowPage.File toShowFile(FileChange change) {
    TreeValue value = change.value();
    return new ShowPage.File(
        change.path(),
        value == null ? null : value.mode(),
        value == null ? null : ListPage.formatId(value),
        value == null,
        change.copySource() == null ? null : change.copySource().path());
  }
}
