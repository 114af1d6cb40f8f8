package dev.piton.api.git;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.TreeValue;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitMapping;
import dev.piton.model.git.GitType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Derives the commit ids of changesets. An id depends only on the changeset, its parent's id and
 * the anchor; never on the archive, which may be filled later. The first rule that applies:
 *
 * <ol>
 *   <li>The anchor has an id for its sequence.
 *   <li>It was imported, and so was every ancestor: its original id.
 *   <li>It was imported, and its message without a further trailer gives its original id again.
 *   <li>The commit with its description and a {@link ChangesetTrailer}.
 * </ol>
 *
 * <p>Not thread-safe. Several instances may run at once, since they write equal records.
 */
public final class CommitDerivation {
  private static final int GROUP_FILE_COUNT = 256;
  private static final int MAX_PENDING_GROUP_COUNT = 16;

  private final Repository repository;
  private final GitRecords records;
  private byte @Nullable [] anchorIds;

  /** {@code repository} is local, and has verified the objects that it returns. */
  public CommitDerivation(Repository repository, GitRecords records) {
    this.repository = repository;
    this.records = records;
  }

  /**
   * Derives the sequence after the watermark, and moves that. The caller flushes the records.
   *
   * @param executor hashes the files of a large changeset
   */
  public void deriveNextSequence(Executor executor) {
    long sequence = records.readMainWatermark() + 1;
    ChangesetId id = repository.resolveSequence(sequence);
    Changeset changeset = repository.readChangeset(id);
    if (changeset.files().getFileCount() > GROUP_FILE_COUNT
        && records.findTreeId(changeset.root()) == null) {
      deriveBlobs(changeset, executor);
    }
    deriveCommit(id, changeset);
    records.setMainWatermark(sequence);
  }

  /**
   * Derives a changeset that is a draft, with the drafts below it, and flushes. Returns 0 if it
   * then has its commit, and otherwise the sequence that must be derived first.
   */
  public long deriveDraft(ChangesetId draft) {
    Deque<ChangesetId> stack = new ArrayDeque<>();
    for (ChangesetId id = draft;
        !id.equals(Changeset.GENESIS_ID) && records.findCommit(id) == null; ) {
      Changeset changeset = repository.readChangeset(id);
      if (!changeset.isDraft()) {
        return changeset.getLandedSequence();
      }
      stack.push(id);
      id = requireNonNull(changeset.parent());
    }
    stack.forEach(id -> deriveCommit(id, repository.readChangeset(id)));
    records.flush();
    return 0;
  }

  private void deriveCommit(ChangesetId id, Changeset changeset) {
    ChangesetId parentId = requireNonNull(changeset.parent());
    GitRecords.Commit parent =
        parentId.equals(Changeset.GENESIS_ID) ? null : requireNonNull(records.findCommit(parentId));
    GitId parentCommit = parent == null ? null : parent.id();
    GitId tree =
        new TreeDerivation(repository, records)
            .deriveDirectory(
                changeset.root(),
                parent == null ? null : repository.readChangeset(parentId).root());
    Description description = changeset.description();
    GitId imported =
        description.gitCommit() == null || changeset.isDraft()
            ? null
            : GitId.findValid(description.gitCommit());
    GitId anchored = findAnchoredId(changeset);
    boolean isOriginal =
        anchored == null && imported != null && (parent == null || parent.isOriginal());
    GitId commit = anchored != null ? anchored : isOriginal ? imported : null;
    if (commit == null) {
      commit =
          GitId.compute(
              GitType.COMMIT, formatCommit(repository, id, description, tree, parentCommit));
    }
    GitArchive.Anchor anchor = records.findAnchor();
    boolean isOffMain =
        changeset.isDraft()
            || (anchor != null
                && changeset.getLandedSequence() < anchor.getLastSequence()
                && anchored == null
                && !isOriginal);
    long mainSequence = isOffMain ? GitObject.Commit.OFF_MAIN : changeset.getLandedSequence();
    records.addCommit(
        id, new GitRecords.Commit(commit, tree, parentCommit, isOriginal, mainSequence));
  }

  /** Returns the commit of rule 3 or 4. */
  static byte[] formatCommit(
      Repository repository,
      ChangesetId id,
      Description description,
      GitId tree,
      @Nullable GitId parent) {
    String message = Blobs.readText(repository, description.message());
    if (description.gitCommit() != null) {
      byte[] content = GitMapping.formatCommit(tree, parent, description, message);
      if (GitId.compute(GitType.COMMIT, content).equals(GitId.findValid(description.gitCommit()))) {
        return content;
      }
    }
    return GitMapping.formatCommit(
        tree, parent, description, ChangesetTrailer.appendTrailer(message, id));
  }

  private @Nullable GitId findAnchoredId(Changeset changeset) {
    GitArchive.Anchor anchor = records.findAnchor();
    Long sequence = changeset.sequence();
    if (anchor == null
        || sequence == null
        || sequence < anchor.firstSequence()
        || sequence > anchor.getLastSequence()) {
      return null;
    }
    anchorIds = anchorIds != null ? anchorIds : Blobs.readBytes(repository, anchor.ids());
    GitId id =
        GitId.fromBytes(
            anchorIds, Math.toIntExact((sequence - anchor.firstSequence()) * GitId.SIZE_BYTES));
    return id.equals(GitId.ZERO) ? null : id;
  }

  /** Only saves time: the walk of the trees derives whatever this leaves out, and reports why. */
  private void deriveBlobs(Changeset changeset, Executor executor) {
    Deque<CompletableFuture<?>> groups = new ArrayDeque<>();
    Iterator<FileChange> files = changeset.files().iterateFiles(repository::readObject);
    while (files.hasNext() && !Thread.currentThread().isInterrupted()) {
      List<BlobRef> blobs = new ArrayList<>();
      while (files.hasNext() && blobs.size() < GROUP_FILE_COUNT) {
        if (files.next().value() instanceof TreeValue.File file) {
          blobs.add(file.blob());
        }
      }
      GitRecords buffer = records.createBuffer();
      Runnable task =
          () -> {
            blobs.forEach(new TreeDerivation(repository, buffer)::deriveBlob);
            buffer.flush();
          };
      groups.add(CompletableFuture.runAsync(task, executor).handle((_, _) -> true));
      if (groups.size() > MAX_PENDING_GROUP_COUNT) {
        groups.removeFirst().join();
      }
    }
    groups.forEach(CompletableFuture::join);
  }
}
