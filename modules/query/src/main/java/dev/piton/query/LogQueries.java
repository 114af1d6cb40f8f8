package dev.piton.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.LogOptions;
import dev.piton.api.query.LogPage;
import dev.piton.api.query.PageRequest;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.CursorCodec.Cursor;
import dev.piton.query.read.FileLists;
import dev.piton.query.read.Interruptions;
import dev.piton.query.read.LogEntries;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.query.read.LogFiles;
import dev.piton.query.read.LogFiles.Selection;
import dev.piton.query.read.OffMainHistory;
import dev.piton.query.read.Proposers;
import dev.piton.query.read.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The log, with its options. Thread-safe. */
final class LogQueries {
  /** Bounds the round trips and the headers of one page. */
  private static final int MAX_NAME_COUNT = 8;

  /**
   * Where a page starts.
   *
   * @param followedPath the file's path at {@code changeset}; null unless renames are followed
   */
  private record Position(ChangesetId changeset, @Nullable RepositoryPath followedPath) {}

  /** A changeset of the log, and the paths that it lists. */
  private record Step(Header header, @Nullable RepositoryPath followedPath, Selection selection) {
    Position getPosition() {
      return new Position(header.id(), followedPath);
    }
  }

  /** Consecutive steps, and the position of the one after them, if there is one. */
  private record Batch(List<Step> steps, @Nullable Position next) {}

  private final Repository repository;
  private final Proposers proposers;
  private final TreeQueries trees;
  private final CursorCodec<Position> plainCursors;
  private final CursorCodec<Position> followCursors;

  LogQueries(Repository repository, Proposers proposers, TreeQueries trees, String epoch) {
    this.repository = repository;
    this.proposers = proposers;
    this.trees = trees;
    plainCursors =
        new CursorCodec<>(
            "log",
            epoch,
            (position, encoder) -> encoder.writeDigest(position.changeset.digest()),
            decoder -> new Position(decoder.readChangesetId(), null));
    followCursors =
        new CursorCodec<>(
            "log with follow",
            epoch,
            (position, encoder) ->
                encoder
                    .writeDigest(position.changeset.digest())
                    .writePath(requireNonNull(position.followedPath)),
            decoder -> new Position(decoder.readChangesetId(), decoder.readPath()));
  }

  LogPage readLog(
      Revision revision, List<RepositoryPath> paths, LogOptions options, PageRequest page) {
    if (options.followsRenames() && (paths.size() != 1 || paths.getFirst().isRoot())) {
      throw PitonException.invalidRequest("follow=true needs exactly one path, which names a file");
    }
    CursorCodec<Position> cursors = options.followsRenames() ? followCursors : plainCursors;
    Cursor<Position> cursor = cursors.decodeCursor(page);
    Snapshot snapshot =
        cursor == null
            ? Snapshot.resolveRevision(repository, revision)
            : Snapshot.readSnapshot(repository, cursor.changeset());
    Position start =
        cursor != null
            ? cursor.position()
            : new Position(
                snapshot.changeset(), options.followsRenames() ? paths.getFirst() : null);
    Batch batch =
        options.followsRenames()
            ? followFile(start, page.limit())
            : readBatch(start, paths, page.limit());
    List<LogEntry> entries =
        LogEntries.readEntries(
            repository, batch.steps.stream().map(Step::header).toList(), proposers::findProposers);
    if (options.includesFiles()) {
      entries = addFiles(entries, batch.steps);
    }
    Position next =
        entries.size() < batch.steps.size()
            ? batch.steps.get(entries.size()).getPosition()
            : batch.next;
    return new LogPage(
        snapshot.changeset(),
        snapshot.sequence(),
        entries,
        next == null ? null : cursors.encodeCursor(snapshot.changeset(), next));
  }

  /** Costs one query of the path history index for each name that the file has had. */
  private Batch followFile(Position start, int limit) {
    List<Step> steps = new ArrayList<>();
    Position position = start;
    for (int nameCount = 0;
        position != null && steps.size() < limit && nameCount < MAX_NAME_COUNT;
        nameCount++) {
      Batch batch =
          endAtCopy(
              readBatch(
                  position, List.of(requireNonNull(position.followedPath)), limit - steps.size()));
      steps.addAll(batch.steps);
      position = batch.next;
    }
    return new Batch(steps, position);
  }

  /** Cuts {@code batch} after the first changeset that copied the file, and goes to its source. */
  private Batch endAtCopy(Batch batch) {
    List<Step> steps = new ArrayList<>();
    for (Step step : batch.steps) {
      Interruptions.yieldOrCancel("a log");
      Changeset changeset = step.header.changeset();
      RepositoryPath path = requireNonNull(step.followedPath);
      FileChange change = changeset.files().findFile(repository::readObject, path);
      FileChange.CopySource source = change == null ? null : change.copySource();
      if (source != null) {
        FileChange sourceChange = changeset.files().findFile(repository::readObject, source.path());
        boolean isRename = sourceChange != null && sourceChange.isDeletion();
        steps.add(
            isRename
                ? new Step(step.header, path, Selection.ofExactPaths(List.of(path, source.path())))
                : step);
        return new Batch(
            steps,
            new Position(
                requireNonNullElse(source.changeset(), changeset.parent()), source.path()));
      }
      steps.add(step);
    }
    return batch;
  }

  /** Reads up to {@code limit} ancestors of {@code start}, and itself, that touched the paths. */
  private Batch readBatch(Position start, List<RepositoryPath> paths, int limit) {
    OffMainHistory offMain = OffMainHistory.readHistory(repository, start.changeset);
    // One changeset past the batch tells whether there is a next one, and where it starts.
    int count = Math.min(limit + 1, HistoryQuery.MAX_LIMIT);
    List<Header> headers =
        offMain.changesets().reversed().stream()
            .filter(draft -> FileLists.touchesPaths(repository, draft.changeset().files(), paths))
            .limit(count)
            .collect(Collectors.toCollection(ArrayList::new));
    List<ChangesetId> ids =
        headers.stream().map(Header::id).collect(Collectors.toCollection(ArrayList::new));
    if (headers.size() < count) {
      HistoryQuery query =
          new HistoryQuery(paths, 0, offMain.getForkSequence(), true, count - headers.size());
      List<HistoryEntry> history = repository.readHistory(query);
      history.forEach(entry -> ids.add(entry.changeset()));
      headers.addAll(LogEntries.readHeaders(repository, history));
    }
    Selection selection = Selection.of(paths);
    List<Step> steps =
        headers.stream()
            .limit(count - 1)
            .map(header -> new Step(header, start.followedPath, selection))
            .toList();
    return new Batch(
        steps,
        steps.size() < ids.size() ? new Position(ids.get(steps.size()), start.followedPath) : null);
  }

  /** Returns a prefix of {@code entries}, each with its files. */
  private List<LogEntry> addFiles(List<LogEntry> entries, List<Step> steps) {
    List<LogFiles.Request> requests =
        steps.stream()
            .limit(entries.size())
            .map(step -> new LogFiles.Request(step.header.changeset(), step.selection))
            .toList();
    List<LogEntry> listed = new ArrayList<>();
    for (LogFiles.Result result : LogFiles.readFiles(repository, requests)) {
      Header header = steps.get(listed.size()).header;
      String filesNext =
          result.isComplete()
              ? null
              : trees.encodeDiffCursor(
                  requireNonNull(header.changeset().parent()),
                  header.id(),
                  result.files().getLast().path());
      listed.add(entries.get(listed.size()).withFiles(result.files(), filesNext));
    }
    return listed;
  }
}
