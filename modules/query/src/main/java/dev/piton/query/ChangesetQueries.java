package dev.piton.query;

import dev.piton.api.Blobs;
import dev.piton.api.DraftStatus;
import dev.piton.api.GitObject;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.ShowPage;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import dev.piton.query.CursorCodec.Cursor;
import dev.piton.query.read.FileLists;
import dev.piton.query.read.LogEntries;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.query.read.OptionalLookups;
import dev.piton.query.read.Proposers;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The paged query of one changeset and its files. Thread-safe. */
final class ChangesetQueries {
  /** What each takes in a result, beside its text. */
  private static final long FILE_BYTES = 256;

  private static final long PATH_BYTES = 80;

  private final Repository repository;
  private final Proposers proposers;
  private final OptionalLookups gitIds = new OptionalLookups("a Git id");
  private final OptionalLookups statuses = new OptionalLookups("a draft's state");
  private final CursorCodec<RepositoryPath> showCursors;

  ChangesetQueries(Repository repository, Proposers proposers, String epoch) {
    this.repository = repository;
    this.proposers = proposers;
    showCursors = CursorCodec.ofPaths("show", epoch);
  }

  ShowPage showChangeset(Revision revision, PageRequest page) {
    Cursor<RepositoryPath> cursor = showCursors.decodeCursor(page);
    ChangesetId id = cursor == null ? revision.resolveId(repository) : cursor.changeset();
    Changeset changeset = repository.readChangeset(id);
    Description description = changeset.description();
    // In an outage, the three lookups time out together.
    Supplier<Optional<GitObject>> commitLookup =
        id.equals(Changeset.GENESIS_ID)
            ? Optional::empty
            : gitIds.startLookup(() -> repository.getGitIndex().readCommit(id));
    Supplier<Optional<List<DraftStatus>>> statusLookup =
        changeset.isDraft()
            ? statuses.startLookup(() -> repository.getDrafts().readStatuses(List.of(id)))
            : Optional::empty;
    String proposer = proposers.findProposers(List.of(new Header(id, changeset))).get(id);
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
    String message = Blobs.readMessage(repository, description.message());
    // Last, so that a slow optional lookup cannot use up the deadline of a required read.
    String gitId = commitLookup.get().map(commit -> commit.id().toString()).orElse(null);
    DraftStatus status = statusLookup.get().flatMap(list -> list.stream().findFirst()).orElse(null);
    return new ShowPage(
        id,
        changeset.sequence(),
        changeset.isOnBranch(),
        changeset.findBranch(),
        changeset.parent(),
        changeset.root().toString(),
        description.author(),
        description.subject(),
        proposer,
        Lineage.listEditors(changeset),
        description.time(),
        message,
        description.gitCommit() == null ? null : description.gitCommit().hex(),
        gitId,
        description.draft(),
        status == null ? null : status.state(),
        status == null ? null : status.change(),
        status == null ? null : status.findLandedAs(),
        Text.parsePaths(guardedPaths),
        changeset.files().getFileCount(),
        files,
        !files.isEmpty() && !FileLists.endsWith(changeset.files(), files.getLast().path())
            ? showCursors.encodeCursor(id, files.getLast().path())
            : null);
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
