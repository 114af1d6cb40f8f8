package dev.piton.remote.pack;

import static java.util.Objects.requireNonNull;

import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.RequestContext;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.git.GitId;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.query.read.OffMainHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The commits that one request has loaded. It reads main in pages. Not thread-safe. */
final class CommitGraph {
  private static final int NODE_HEAP_BYTES = 500;
  private static final int FIRST_PAGE_SIZE = 128;
  private static final int MIN_BRANCH_STEP_COUNT = 3;

  /** The graph has outgrown a small request. */
  static final class LargeGraphException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final GitObjects objects;
  private final boolean isLarge;
  private final ClientState client;
  private final Runnable progressListener;
  private final Map<GitId, CommitNode> nodes = new HashMap<>();
  private int pageSize = FIRST_PAGE_SIZE;
  private long heapBytes;
  private int branchStepCount;

  CommitGraph(GitObjects objects, ClientState client, boolean isLarge, Runnable progressListener) {
    this.isLarge = isLarge;
    this.progressListener = progressListener;
    this.objects = objects;
    this.client = client;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  @Nullable CommitNode findNode(GitId id) {
    return nodes.get(id);
  }

  CommitNode getNode(GitId id) {
    return requireNonNull(nodes.get(id));
  }

  /** Returns whether {@code node} is new. */
  boolean addNode(CommitNode node) {
    boolean isNew = nodes.putIfAbsent(node.getId(), node) == null;
    heapBytes += isNew ? NODE_HEAP_BYTES + node.commit().content().length : 0;
    return isNew;
  }

  /** Loads the parents of {@code children}, and reads up to {@code remainingDepth} levels ahead. */
  void loadParents(List<CommitNode> children, int remainingDepth) {
    for (CommitNode child : children) {
      if (child.commit().isOnMain()
          && !child.parents().isEmpty()
          && child.parents().stream().noneMatch(nodes::containsKey)) {
        readAhead(child.getMainSequence(), remainingDepth);
      } else if (!child.commit().isOnMain()
          && child.parents().stream().limit(1).anyMatch(id -> !nodes.containsKey(id))) {
        readBranchAhead(child, remainingDepth);
      }
    }
    List<GitId> ids = listUnloadedParents(children);
    if (!ids.isEmpty()) {
      for (GitObject object : objects.readReferencedObjects(ids)) {
        if (!(object instanceof GitObject.Commit commit)) {
          throw new CorruptDataException("Git object " + object.id() + " is not a commit");
        }
        addNode(CommitNode.of(commit));
      }
      recordProgress();
    }
  }

  /** Loads a page of main below {@code sequence}, and the side branches that it merges. */
  private void readAhead(long sequence, int remainingDepth) {
    long gap = sequence - Math.max(1, client.findHaveBelow(sequence));
    int count = (int) Math.min(gap, Math.min(remainingDepth, pageSize));
    if (count < 2) {
      return;
    }
    pageSize = Math.min(4 * pageSize, GitIndex.MAX_BATCH_COUNT);
    List<GitObject> page = objects.getIndex().readCommits(sequence - 1, count);
    long lastSequence = sequence - page.size();
    List<CommitNode> level = addCommits(page, lastSequence);
    for (int depth = 1; depth < remainingDepth && !level.isEmpty(); depth++) {
      level =
          addCommits(
              objects
                  .getIndex()
                  .findAllObjects(listUnloadedParents(level), GitIndex.Absence.UNCERTAIN),
              lastSequence);
    }
  }

  /** Loads the rest of a release branch, once the walk is more than a few commits into it. */
  private void readBranchAhead(CommitNode child, int remainingDepth) {
    ChangesetId id = child.commit().changeset();
    if (id == null
        || remainingDepth < MIN_BRANCH_STEP_COUNT
        || ++branchStepCount < MIN_BRANCH_STEP_COUNT
        || objects.getIndex().peekObject(child.parents().getFirst()) != null
        || !objects.getRepository().readChangeset(id).isOnBranch()) {
      return;
    }
    List<ChangesetId> ancestors =
        OffMainHistory.readHistory(objects.getRepository(), id).changesets().reversed().stream()
            .skip(1)
            .limit(Math.min(remainingDepth, GitIndex.MAX_BATCH_COUNT))
            .map(Header::id)
            .toList();
    if (ancestors.size() > 1) {
      GitIndex index = objects.getIndex();
      addCommits(
          index.findAllObjects(index.readCommitIds(ancestors), GitIndex.Absence.UNCERTAIN), 0);
    }
  }

  /** Returns the new commits that were merged after {@code sequence}. */
  private List<CommitNode> addCommits(List<GitObject> commits, long sequence) {
    List<CommitNode> added = new ArrayList<>();
    for (GitObject object : commits) {
      if (object instanceof GitObject.Commit commit) {
        CommitNode node = CommitNode.of(commit);
        if (addNode(node) && commit.mainSequence() > sequence) {
          added.add(node);
        }
      }
    }
    recordProgress();
    return added;
  }

  private List<GitId> listUnloadedParents(List<CommitNode> children) {
    return children.stream()
        .flatMap(child -> child.parents().stream())
        .filter(parent -> !nodes.containsKey(parent))
        .distinct()
        .toList();
  }

  private void recordProgress() {
    progressListener.run();
    RequestContext context = RequestContext.getCurrent();
    context.restartDeadline();
    context.checkDeadline();
    if (heapBytes > ObjectSelection.LARGE_PLAN_BYTES && !isLarge) {
      throw new LargeGraphException();
    }
    context.holdMemory(heapBytes);
  }
}
