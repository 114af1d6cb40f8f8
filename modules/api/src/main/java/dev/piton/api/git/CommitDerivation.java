package dev.piton.api.git;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.git.ChangesetTrailer;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitMapping;
import dev.piton.model.git.GitType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private static final int GROUP_DRAFT_COUNT = 32;

  private final Repository repository;
  private final GitRecords records;
  private final TreeDerivation trees;
  private byte @Nullable [] anchorIds;

  /** {@code repository} is local, and has verified the objects that it returns. */
  public CommitDerivation(Repository repository, GitRecords records) {
    this.repository = repository;
    this.records = records;
    this.trees = new TreeDerivation(repository, records);
  }

  /**
   * Derives a changeset that is off main, with those below it, and flushes. Returns 0 if it then
   * has its commit, and otherwise the sequence that must be derived first.
   */
  public long deriveDraft(ChangesetId draft) {
    Deque<ChangesetId> stack = new ArrayDeque<>();
    for (ChangesetId id = draft;
        !id.equals(Changeset.GENESIS_ID) && records.findCommit(id) == null; ) {
      Changeset changeset = repository.readChangeset(id);
      if (changeset.isOnMain()) {
        return changeset.getLandedSequence();
      }
      stack.push(id);
      id = requireNonNull(changeset.parent());
    }
    for (ChangesetId id : stack) {
      Changeset changeset = repository.readChangeset(id);
      addCommit(id, changeset, trees.deriveRoot(changeset));
    }
    records.flush();
    return 0;
  }

  /**
   * As {@link #deriveDraft} for each of {@code drafts}, in parallel. Returns the length of the
   * prefix that then has its commits.
   */
  public int deriveDrafts(List<ChangesetId> drafts, Executor executor) {
    // A draft shares the group of its parent, which another group would derive a second time.
    List<List<ChangesetId>> groups = new ArrayList<>();
    List<ChangesetId> branchGroup = new ArrayList<>();
    Map<ChangesetId, List<ChangesetId>> groupsByDraft = new HashMap<>();
    for (ChangesetId id : drafts) {
      Changeset changeset = repository.readChangeset(id);
      List<ChangesetId> group =
          changeset.isOnBranch() ? branchGroup : groupsByDraft.get(changeset.parent());
      if (group == null) {
        if (groups.isEmpty() || groups.getLast().size() >= GROUP_DRAFT_COUNT) {
          groups.add(new ArrayList<>());
        }
        group = groups.getLast();
      }
      group.add(id);
      groupsByDraft.put(id, group);
    }
    groups.add(branchGroup);
    List<CompletableFuture<List<ChangesetId>>> tasks =
        groups.stream()
            .filter(group -> !group.isEmpty())
            .map(group -> CompletableFuture.supplyAsync(() -> deriveGroup(group), executor))
            .toList();
    Set<ChangesetId> derived = new HashSet<>();
    tasks.forEach(task -> derived.addAll(MainDerivation.awaitGroup(task)));
    return (int) drafts.stream().takeWhile(derived::contains).count();
  }

  private List<ChangesetId> deriveGroup(List<ChangesetId> drafts) {
    CommitDerivation derivation = new CommitDerivation(repository, records.createBuffer());
    return drafts.stream().takeWhile(id -> derivation.deriveDraft(id) == 0).toList();
  }

  /** Derives the commit whose root has the id {@code tree}. Its parent must be derived. */
  void addCommit(ChangesetId id, Changeset changeset, GitId tree) {
    ChangesetId parentId = requireNonNull(changeset.parent());
    GitRecords.Commit parent =
        parentId.equals(Changeset.GENESIS_ID) ? null : requireNonNull(records.findCommit(parentId));
    GitId parentCommit = parent == null ? null : parent.id();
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
        !changeset.isOnMain()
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
}
