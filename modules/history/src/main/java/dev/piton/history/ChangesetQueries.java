package dev.piton.history;

import dev.piton.api.Blobs;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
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
  /** What each takes in an answer, beside its text. */
  private static final long FILE_BYTES = 256;

  private static final long PATH_BYTES = 80;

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
        FileLists.readPage(
            repository,
            changeset.files(),
            cursor == null ? RepositoryPath.ROOT : cursor.position(),
            page.limit());
    List<ShowPage.File> files = changes.stream().map(ChangesetQueries::toShowFile).toList();
    long heldBytes =
        holdText(
            description.message(),
            changes.stream().mapToLong(ChangesetQueries::estimateBytes).sum());
    heldBytes = holdText(description.requireUnchanged(), heldBytes);
    String guardedPaths = Blobs.readText(repository, description.requireUnchanged());
    RequestContext.getCurrent()
        .holdMemory(heldBytes + PATH_BYTES * guardedPaths.chars().filter(c -> c == 0).count());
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
        Text.parsePaths(guardedPaths),
        changeset.files().getFileCount(),
        files,
        !files.isEmpty() && !FileLists.endsWith(changeset.files(), files.getLast().path())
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
    List<ChangesetId> ids =
        headers.stream().map(Header::id).collect(Collectors.toCollection(ArrayList::new));
    if (headers.size() < count) {
      HistoryQuery query =
          new HistoryQuery(paths, 0, stack.getBaseSequence(), true, count - headers.size());
      List<HistoryEntry> history = repository.readHistory(query);
      history.forEach(entry -> ids.add(entry.changeset()));
      headers.addAll(LogEntries.readHeaders(repository, history));
    }
    List<LogEntry> entries =
        LogEntries.readEntries(repository, headers.subList(0, Math.min(headers.size(), count - 1)));
    String next =
        entries.size() < ids.size()
            ? logCursors.encodeCursor(snapshot.changeset(), ids.get(entries.size()))
            : null;
    return new LogPage(snapshot.changeset(), snapshot.sequence(), entries, next);
  }

  /** Charges {@code text} on top of {@code heldBytes}, and returns the sum. */
  private static long holdText(Text text, long heldBytes) {
    long totalBytes = heldBytes + LogEntries.TEXT_FACTOR * LogEntries.getTextBytes(text);
    RequestContext.getCurrent().holdMemory(totalBytes);
    return totalBytes;
  }

  private static long estimateBytes(FileChange change) {
    return FILE_BYTES
        + change.path().toString().length()
        + (change.copySource() == null ? 0 : change.copySource().path().toString().length());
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
