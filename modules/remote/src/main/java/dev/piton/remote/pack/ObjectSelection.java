package dev.piton.remote.pack;

import static java.util.Objects.requireNonNull;

import dev.piton.api.GitObject;
import dev.piton.api.RequestContext;
import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.PathSelection;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitNames;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import dev.piton.remote.pack.GitIdSet.Addition;
import dev.piton.remote.wire.ObjectFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a pack, each once. A pack starts with its count, so they are selected before any
 * is sent; a blob takes one bit of its tree's plan.
 *
 * <p>Each tree is compared with a base, whose entries are skipped. The walk is breadth-first with
 * parents before children, so a base has always been visited before the trees that rely on it.
 */
public final class ObjectSelection {
  /** A request with a larger plan takes the slots and the memory of large responses. */
  static final long LARGE_PLAN_BYTES = 2 << 20;

  private static final int BATCH_COMMIT_COUNT = 256;
  private static final int PLAN_HEAP_BYTES = 200;

  private static final int BLOB_HEAP_BYTES = 110;

  /** What the plan of a whole tree takes, with or without blobs. */
  private static final long MIN_BYTES_PER_FILE = 24;

  /**
   * What one tree adds to the pack.
   *
   * @param blobs the indexes of the entries whose content is sent; null for none
   */
  record TreePlan(TreeRef tree, boolean isSent, @Nullable BitSet blobs, @Nullable Parts kept) {
    Parts extractParts(GitTree loaded) {
      List<BlobRef> refs = new ArrayList<>(blobs == null ? 0 : blobs.cardinality());
      if (blobs != null) {
        blobs.stream()
            .mapToObj(index -> requireNonNull(loaded.entries().get(index).source()).value())
            .forEach(value -> refs.add(((TreeValue.File) value).blob()));
      }
      return new Parts(isSent ? loaded.formatContent() : null, refs);
    }
  }

  /** The content of a plan's tree if that is sent, and its blobs. */
  record Parts(byte @Nullable [] content, List<BlobRef> blobs) {}

  /**
   * A tree to load.
   *
   * @param paths what to select in it; null for a sibling of a hint, which sends only itself
   */
  private record Visit(
      TreeRef tree,
      Addition addition,
      @Nullable TreeRef base,
      @Nullable PathSelection paths,
      ObjectFilter filter,
      int depth) {}

  private final GitObjects objects;
  private final TreeBatches batches;
  private final Runnable progressListener;
  private final GitIdSet sentIds = new GitIdSet();
  private final GitIdSet expandedIds = new GitIdSet();
  private final Deque<Visit> visits = new ArrayDeque<>();
  private final List<CommitNode> commits;
  private final List<TreePlan> treePlans = new ArrayList<>();
  private final List<GitObject> looseObjects = new ArrayList<>();
  private final Deltas deltas = new Deltas();
  private final BloblessTrees bloblessTrees;
  private boolean omitsRedactedBlobs;
  private final long commitBytes;
  private long objectCount;
  private long contentBytes;
  private long keptBytes;

  /** {@code progressListener} is called between steps. */
  public ObjectSelection(GitObjects objects, CommitSelection selection, Runnable progressListener) {
    this.objects = objects;
    this.batches = new TreeBatches(objects, this::recordProgress);
    this.progressListener = progressListener;
    this.bloblessTrees = new BloblessTrees(objects.getTreeCache(), batches, sentIds, expandedIds);
    this.commits = selection.listSentCommits();
    this.commitBytes = selection.getHeapBytes();
    this.objectCount = commits.size();
  }

  /**
   * Adds the trees and blobs of the commits.
   *
   * @param hint limits each commit to a sparse checkout of these paths, and gives the wanted ones
   *     all of that checkout, whatever the filter
   * @param chargesAhead whether to charge early for the expected plan, so that one which is far too
   *     large fails before most of the work
   */
  public void addCommitContents(
      CommitSelection selection,
      ObjectFilter filter,
      @Nullable PathSelection hint,
      boolean chargesAhead) {
    if (hint != null) {
      selection.listSentWants().stream()
          .map(want -> want.tree().source())
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(root -> objects.prefetchPaths(root, hint, true));
      // With a filter, the client has not asked for these blobs, and fetches any that it lacks.
      omitsRedactedBlobs = !filter.equals(ObjectFilter.NONE);
      for (CommitNode want : selection.listSentWants()) {
        addRoot(want, selection.findBestHave(), hint, ObjectFilter.NONE);
      }
      runVisits();
      omitsRedactedBlobs = false;
    }
    if (filter.depthLimit() == 0) {
      return;
    }
    Set<CommitNode> completeCommits =
        Set.copyOf(hint == null ? List.of() : selection.listSentWants());
    TreeId root = commits.isEmpty() ? null : commits.getFirst().tree().source();
    if (chargesAhead
        && hint == null
        && root != null
        && filter.depthLimit() == Integer.MAX_VALUE
        && selection.findBase(commits.getFirst()) == null) {
      recordProgress(
          MIN_BYTES_PER_FILE
              * objects.getRepository().readTree(root).toDirectory(root).fileCount());
    }
    int firstBatchIndex = -1;
    long firstBatchBytes = 0;
    for (int index = 0; index < commits.size(); index++) {
      CommitNode commit = commits.get(index);
      if (!completeCommits.contains(commit)) {
        addRoot(
            commit, selection.findBase(commit), hint == null ? PathSelection.ALL : hint, filter);
      }
      if (visits.size() == BATCH_COMMIT_COUNT) {
        runVisits();
        // The first batch has a whole tree, and says nothing of the later ones.
        long grownBytes = getPlanBytes() - keptBytes;
        if (firstBatchIndex < 0) {
          firstBatchIndex = index;
          firstBatchBytes = grownBytes;
        } else if (chargesAhead) {
          long expectedBytes =
              (grownBytes - firstBatchBytes) * (commits.size() - index) / (index - firstBatchIndex);
          recordProgress(expectedBytes / 2);
        }
      }
    }
    runVisits();
  }

  /**
   * Adds trees, blobs and tags that the client named, and what the filter leaves of those trees.
   */
  public void addWantedObjects(List<GitObject> wants, ObjectFilter filter) {
    for (GitObject want : wants) {
      if (want instanceof GitObject.Directory directory) {
        addTree(new TreeRef(want.id(), directory.tree()), null, PathSelection.ALL, filter, 0);
      } else if (want instanceof GitObject.Stored stored && stored.type() == GitType.TREE) {
        addTree(new TreeRef(want.id(), null), null, PathSelection.ALL, filter, 0);
      } else if (sentIds.add(want.id())) {
        objectCount++;
        addLooseObject(want);
      }
    }
    runVisits();
  }

  /** Charges all that sending needs, since a pack cannot wait for memory once it has begun. */
  public void finishSelection() {
    Deque<Integer> indexes =
        IntStream.range(0, treePlans.size())
            .filter(index ->
                keptBytes < objects.getMaxKeptBytes() && treePlans.get(index).kept() == null)
            .boxed()
            .collect(Collectors.toCollection(ArrayDeque::new));
    while (!indexes.isEmpty() && keptBytes < objects.getMaxKeptBytes()) {
      TreeBatches.Batch<Integer> batch =
          batches.loadBatch(indexes, index -> List.of(treePlans.get(index).tree()));
      for (int index : batch.items()) {
        indexes.removeFirst();
        TreePlan plan = treePlans.get(index);
        treePlans.set(index, keepParts(plan, requireNonNull(batch.trees().get(plan.tree().id()))));
      }
    }
    // The cache may drop a tree before it is sent. One of a small fetch was added only just now.
    boolean loadsAgain =
        keptBytes >= objects.getMaxKeptBytes() || getPlanBytes() > LARGE_PLAN_BYTES;
    long chainBytes = Math.min(deltas.getContentBytes(), objects.getBatchBytes());
    recordProgress(loadsAgain ? objects.getBatchBytes() : chainBytes);
  }

  private void addRoot(
      CommitNode commit, @Nullable CommitNode base, PathSelection paths, ObjectFilter filter) {
    if (base == null || !base.tree().id().equals(commit.tree().id())) {
      addTree(commit.tree(), base == null ? null : base.tree(), paths, filter, 0);
    }
  }

  private void addTree(
      TreeRef tree,
      @Nullable TreeRef base,
      @Nullable PathSelection paths,
      ObjectFilter filter,
      int depth) {
    if (base == null
        && paths != null
        && paths.isSelected()
        && filter.equals(ObjectFilter.BLOBLESS)) {
      bloblessTrees.addRoot(tree);
      return;
    }
    Addition addition = sentIds.add(tree.id(), base == null ? null : base.id());
    boolean isSent = addition != Addition.NONE;
    boolean isExpanded = paths != null && depth + 1 < filter.depthLimit();
    // Only a walk of everything under a tree stands for the same tree at another path.
    if (paths != null && paths.isSelected() && filter.depthLimit() == Integer.MAX_VALUE) {
      isExpanded = expandedIds.add(tree.id());
    }
    objectCount += isSent ? 1 : 0;
    if (isExpanded) {
      visits.add(new Visit(tree, addition, base, paths, filter, depth));
    } else if (isSent) {
      treePlans.add(new TreePlan(tree, true, null, null));
    }
  }

  private void runVisits() {
    // Those trees come first, since they may be the base of a visit.
    while (true) {
      bloblessTrees.expandTrees(() -> recordProgress(0));
      if (visits.isEmpty()) {
        return;
      }
      TreeBatches.Batch<Visit> batch =
          batches.loadBatch(
              visits,
              visit ->
                  visit.base() == null
                      ? List.of(visit.tree())
                      : List.of(visit.tree(), visit.base()));
      Map<GitId, GitTree> trees = batch.trees();
      Map<GitId, Long> unresolvedBlobs = new HashMap<>();
      for (Visit visit : batch.items()) {
        visits.removeFirst();
        expandTree(
            visit,
            requireNonNull(trees.get(visit.tree().id())),
            visit.base() == null ? null : trees.get(visit.base().id()),
            unresolvedBlobs);
      }
      for (GitObject blob : objects.readReferencedObjects(List.copyOf(unresolvedBlobs.keySet()))) {
        long limitBytes = requireNonNull(unresolvedBlobs.get(blob.id()));
        if (limitBytes == Long.MAX_VALUE
            || (getSizeBytes(blob) < limitBytes && sentIds.add(blob.id()))) {
          objectCount += limitBytes == Long.MAX_VALUE ? 0 : 1;
          addLooseObject(blob);
        }
      }
      deltas.resolveBlobs(objects, this::addLooseObject);
    }
  }

  private void expandTree(
      Visit visit, GitTree tree, @Nullable GitTree base, Map<GitId, Long> unresolvedBlobs) {
    BaseEntries baseEntries = new BaseEntries(base == null ? List.of() : base.entries());
    PathSelection paths = requireNonNull(visit.paths());
    long blobLimitBytes = visit.filter().blobLimitBytes();
    BitSet blobs = new BitSet(0);
    for (int index = 0; index < tree.entries().size(); index++) {
      GitTreeEntry entry = tree.entries().get(index);
      boolean isTree = entry.mode() == FileMode.DIRECTORY;
      if (!isTree && (blobLimitBytes == 0 || entry.mode() == FileMode.SUBMODULE)) {
        continue;
      }
      GitTreeEntry old = baseEntries.findEntry(entry, index);
      if (old != null && old.id().equals(entry.id()) && old.mode() != FileMode.SUBMODULE) {
        continue;
      }
      if (isTree) {
        addTree(
            TreeRef.of(entry),
            old != null && old.mode() == FileMode.DIRECTORY ? TreeRef.of(old) : null,
            paths.isSelected() ? paths : paths.getChild(getPitonName(entry)),
            visit.filter(),
            visit.depth() + 1);
      } else if (selectBlob(entry, old, blobLimitBytes, unresolvedBlobs)) {
        blobs.set(index);
      }
    }
    boolean isSent =
        visit.addition() == Addition.WHOLE
            || (visit.addition() == Addition.DELTA
                && !deltas.tryAddTree(requireNonNull(base), tree));
    if (isSent || !blobs.isEmpty()) {
      TreePlan plan = new TreePlan(tree.ref(), isSent, blobs.isEmpty() ? null : blobs, null);
      treePlans.add(keepParts(plan, tree));
    }
  }

  /**
   * Returns whether the tree's plan sends the blob.
   *
   * @param unresolvedBlobs gets one that needs a lookup, with its size limit. Without a limit, it
   *     is counted already
   */
  private boolean selectBlob(
      GitTreeEntry entry,
      @Nullable GitTreeEntry old,
      long limitBytes,
      Map<GitId, Long> unresolvedBlobs) {
    if (omitsRedactedBlobs
        && entry.source() != null
        && entry.source().value() instanceof TreeValue.File redactable
        && objects.getRepository().getPolicy().redactions().isRedacted(redactable.blob().id())) {
      return false;
    }
    TreeValue.File file = Deltas.findFile(entry);
    if (file == null && limitBytes < Long.MAX_VALUE) {
      unresolvedBlobs.putIfAbsent(entry.id(), limitBytes);
      return false;
    }
    if (file != null && file.sizeBytes() >= limitBytes) {
      return false;
    }
    boolean hasOldBlob =
        old != null && old.mode() != FileMode.DIRECTORY && old.mode() != FileMode.SUBMODULE;
    Addition addition = sentIds.add(entry.id(), old != null && hasOldBlob ? old.id() : null);
    objectCount += addition == Addition.NONE ? 0 : 1;
    if (addition == Addition.DELTA) {
      deltas.addBlob(requireNonNull(old), entry);
    } else if (addition == Addition.WHOLE && file == null) {
      unresolvedBlobs.put(entry.id(), limitBytes);
    } else if (addition == Addition.WHOLE && file != null) {
      contentBytes += file.sizeBytes();
      return true;
    }
    return false;
  }

  /** Returns {@code plan} itself once the limit is reached. */
  private TreePlan keepParts(TreePlan plan, GitTree tree) {
    if (keptBytes >= objects.getMaxKeptBytes()) {
      return plan;
    }
    Parts parts = plan.extractParts(tree);
    keptBytes +=
        (parts.content() == null ? 0 : parts.content().length)
            + (long) BLOB_HEAP_BYTES * parts.blobs().size();
    return new TreePlan(plan.tree(), plan.isSent(), null, parts);
  }

  private static String getPitonName(GitTreeEntry entry) {
    return entry.source() != null ? entry.source().name() : GitNames.escapeName(entry.name());
  }

  /** {@code object} has been counted. */
  private void addLooseObject(GitObject object) {
    looseObjects.add(object);
    contentBytes += getSizeBytes(object);
  }

  private static long getSizeBytes(GitObject object) {
    return object instanceof GitObject.Stored stored
        ? stored.content().sizeBytes()
        : object.getHeldBytes();
  }

  /** Charges the request for the selection and for {@code batchBytes}. */
  void recordProgress(long batchBytes) {
    RequestContext context = RequestContext.getCurrent();
    context.restartDeadline();
    context.checkDeadline();
    long planBytes = getPlanBytes();
    context.expectResponseBytes(planBytes > LARGE_PLAN_BYTES ? Long.MAX_VALUE : getContentBytes());
    context.holdMemory(planBytes + objects.getPrefetchedBytes() + batchBytes);
    progressListener.run();
  }

  private long getPlanBytes() {
    long planCount = (long) treePlans.size() + visits.size() + looseObjects.size();
    return commitBytes
        + sentIds.getHeapBytes()
        + expandedIds.getHeapBytes()
        + PLAN_HEAP_BYTES * planCount
        + keptBytes
        + deltas.getHeapBytes()
        + bloblessTrees.getHeapBytes();
  }

  long getObjectCount() {
    return objectCount + bloblessTrees.getSentCount();
  }

  BloblessTrees getBloblessTrees() {
    return bloblessTrees;
  }

  /** Returns the size of the blobs. */
  public long getContentBytes() {
    return contentBytes + deltas.getContentBytes();
  }

  public List<CommitNode> getCommits() {
    return commits;
  }

  Deltas getDeltas() {
    return deltas;
  }

  List<TreePlan> getTreePlans() {
    return treePlans;
  }

  List<GitObject> getLooseObjects() {
    return looseObjects;
  }
}
