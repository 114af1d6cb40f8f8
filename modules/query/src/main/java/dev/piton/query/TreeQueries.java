package dev.piton.query;

import static java.util.Objects.requireNonNull;

import dev.piton.api.MainRequest;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.RevisionPair;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.PatchOptions;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.query.CursorCodec.Cursor;
import dev.piton.query.patch.DiffRenames;
import dev.piton.query.patch.FilePair;
import dev.piton.query.patch.PatchWriter;
import dev.piton.query.read.RedactedFiles;
import dev.piton.query.read.Snapshot;
import dev.piton.query.read.TreeScanner;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The paged queries that read trees: list and diff. Thread-safe. */
final class TreeQueries {
  private record DiffPosition(ChangesetId from, RepositoryPath after) {}

  private final Repository repository;
  private final CursorCodec<RepositoryPath> listCursors;
  private final CursorCodec<DiffPosition> diffCursors;

  TreeQueries(Repository repository, String epoch) {
    this.repository = repository;
    listCursors = CursorCodec.ofPaths("list", epoch);
    diffCursors =
        new CursorCodec<>(
            "diff",
            epoch,
            (position, encoder) ->
                encoder.writeDigest(position.from.digest()).writePath(position.after),
            decoder -> new DiffPosition(decoder.readChangesetId(), decoder.readPath()));
  }

  ListPage listFiles(
      Revision revision, RepositoryPath path, boolean isRecursive, PageRequest page) {
    Cursor<RepositoryPath> cursor = listCursors.decodeCursor(page);
    Snapshot snapshot = resolveSnapshot(revision, cursor, List.of(path));
    RepositoryPath after = cursor == null ? RepositoryPath.ROOT : cursor.position();
    TreeScanner.Page files =
        TreeScanner.listRoot(repository, snapshot.root(), List.of(path), after, isRecursive)
            .readPage(page.limit());
    // Only the root can be an empty directory.
    if (files.differences().isEmpty() && cursor == null && !path.isRoot()) {
      throw PrefetchedTrees.createAbsentPathError(snapshot.changeset(), path);
    }
    List<ListPage.Entry> entries =
        files.differences().stream()
            .map(file -> ListPage.Entry.of(file.path(), requireNonNull(file.newValue())))
            .toList();
    String next =
        files.hasMore()
            ? listCursors.encodeCursor(snapshot.changeset(), entries.getLast().path())
            : null;
    return new ListPage(snapshot.changeset(), snapshot.sequence(), entries, next);
  }

  DiffPage diffFiles(
      Revision from,
      Revision to,
      List<RepositoryPath> paths,
      boolean findsRenames,
      PageRequest page) {
    Cursor<DiffPosition> cursor = diffCursors.decodeCursor(page);
    Snapshots sides =
        cursor == null
            ? resolveSides(from, to, paths)
            : new Snapshots(
                Snapshot.readSnapshot(repository, cursor.position().from),
                Snapshot.readSnapshot(repository, cursor.changeset()));
    Snapshot oldSnapshot = sides.oldSide();
    Snapshot newSnapshot = sides.newSide();
    RepositoryPath after = cursor == null ? RepositoryPath.ROOT : cursor.position().after;
    TreeScanner.Page differences =
        TreeScanner.compareRevisions(repository, oldSnapshot, newSnapshot, paths, after)
            .readPage(page.limit());
    List<Difference> pageDifferences = differences.differences();
    List<DiffPage.File> files =
        findRenames(oldSnapshot, newSnapshot, paths, findsRenames)
            .pairFiles(pageDifferences)
            .stream()
            .map(TreeQueries::toDiffFile)
            .toList();
    String next =
        differences.hasMore()
            ? encodeDiffCursor(
                oldSnapshot.changeset(), newSnapshot.changeset(), pageDifferences.getLast().path())
            : null;
    return new DiffPage(
        oldSnapshot.changeset(), newSnapshot.changeset(), newSnapshot.sequence(), files, next);
  }

  void writePatch(
      Revision from,
      Revision to,
      List<RepositoryPath> paths,
      PatchOptions options,
      OutputStream output)
      throws IOException {
    Snapshots sides = resolveSides(from, to, paths);
    Snapshot oldSnapshot = sides.oldSide();
    Snapshot newSnapshot = sides.newSide();
    RedactedFiles.checkDifferences(repository, oldSnapshot, newSnapshot, paths);
    PatchWriter.writePatch(
        repository,
        TreeScanner.compareRevisions(
            repository, oldSnapshot, newSnapshot, paths, RepositoryPath.ROOT),
        findRenames(oldSnapshot, newSnapshot, paths, options.findsRenames()),
        options.contextLineCount(),
        output);
  }

  String encodeDiffCursor(ChangesetId from, ChangesetId to, RepositoryPath after) {
    return diffCursors.encodeCursor(to, new DiffPosition(from, after));
  }

  /** Every page pairs the whole diff, so that all pages agree. */
  private DiffRenames findRenames(
      Snapshot from, Snapshot to, List<RepositoryPath> paths, boolean isEnabled) {
    return isEnabled
        ? DiffRenames.detect(
            repository,
            TreeScanner.compareRevisions(repository, from, to, paths, RepositoryPath.ROOT))
        : DiffRenames.NONE;
  }

  private Snapshot resolveSnapshot(
      Revision revision, @Nullable Cursor<?> cursor, List<RepositoryPath> paths) {
    return resolveSnapshot(repository, revision, cursor, paths);
  }

  static Snapshot resolveSnapshot(
      Repository repository,
      Revision revision,
      @Nullable Cursor<?> cursor,
      List<RepositoryPath> paths) {
    return cursor != null
        ? Snapshot.readSnapshot(repository, cursor.changeset())
        : Snapshot.resolveRevision(
            repository, revision, MainRequest.of(MainRequest.Kind.ENTRIES, paths));
  }

  private Snapshots resolveSides(Revision from, Revision to, List<RepositoryPath> paths) {
    MainRequest request = MainRequest.of(MainRequest.Kind.ENTRIES, paths);
    RevisionPair pair =
        new RevisionPair(from, to).pinSharedTip(tip -> tip.resolveId(repository, request));
    Snapshot newSide = Snapshot.resolveRevision(repository, pair.to(), request);
    return new Snapshots(Snapshot.resolveRevision(repository, pair.from()), newSide);
  }

  private record Snapshots(Snapshot oldSide, Snapshot newSide) {}

  private static DiffPage.File toDiffFile(FilePair difference) {
    if (difference.isRename()) {
      return new DiffPage.File(difference.path(), DiffPage.File.RENAMED, difference.oldPath());
    }
    String status =
        difference.oldValue() == null
            ? DiffPage.File.ADDED
            : difference.newValue() == null ? DiffPage.File.DELETED : DiffPage.File.MODIFIED;
    return new DiffPage.File(difference.path(), status);
  }
}
