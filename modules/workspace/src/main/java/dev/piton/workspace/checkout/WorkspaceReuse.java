package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.IgnoreRules;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.DiscardedFiles;
import dev.piton.workspace.state.DisplacedTree;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.RootExchange;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A checkout into an existing workspace, which writes only the files that differ. The smallest
 * subtree that holds every change is staged, with hard links to its unchanged files, and exchanged
 * by one rename. Where that is impossible, the changes are made in place, if possible behind a
 * substitute; see {@link RootExchange}. Not thread-safe.
 */
final class WorkspaceReuse {
  /** Covers a file system whose times have a resolution of two seconds. */
  private static final Duration MAX_CLOCK_WAIT = Duration.ofSeconds(3);

  private static final Duration CLOCK_POLL_INTERVAL = Duration.ofNanos(500_000);

  /** The heap size of a plan's lists, for each byte of the index, and once they are on disk. */
  private static final long LIST_SIZE_FACTOR = 32;

  private static final long MAX_LIST_BYTES = 3 << 20;

  private final Repository repository;
  private final CheckoutRequest request;
  private final Download download;
  private final Download.Progress progress;
  private final LockedWorkspace workspace;
  private final long startNanos;
  private final UntrackedFiles untracked;
  private final Base base;
  private final boolean keepsOwnDraft;
  private final boolean isDamaged;
  private final ReusePlan plan;
  private final long scanBytes;

  /**
   * Fills {@code plan}, and changes nothing. {@code state} is null if it is unusable, which only a
   * request that discards local data allows.
   */
  WorkspaceReuse(
      Repository repository,
      CheckoutRequest request,
      Download download,
      Download.Progress progress,
      LockedWorkspace workspace,
      @Nullable WorkspaceState state,
      Iterator<IndexEntry> entries,
      ReusePlan plan) {
    this.plan = plan;
    this.repository = repository;
    this.request = request;
    this.download = download;
    this.progress = progress;
    this.workspace = workspace;
    isDamaged = state == null;
    reserveCapacity();
    keepsOwnDraft = !request.discardsLocalData() && checkUnlandedWork(requireNonNull(state));
    base = download.fetchFiles(plan.target, (_, _, _) -> {});
    startNanos = workspace.readClockNanos();
    TreeListing listing = plan.compareFiles(entries, startNanos);
    scanBytes = listing.getPeakBytes();
    try (IgnoreRules rules = request.keepsIgnored() ? openTargetRules(base, plan) : null) {
      untracked = new UntrackedFiles(workspace, listing, rules, plan.incoming);
    }
    if (!request.discardsLocalData()) {
      List<String> paths = new ArrayList<>(plan.editedPaths);
      paths.addAll(untracked.findData());
      paths.addAll(untracked.findIncludedFiles(requireNonNull(state)));
      if (workspace.hasSavedFiles()) {
        paths.add(Layout.METADATA + "/" + Layout.SAVED);
      }
      checkNoLocalData(paths.stream().distinct().toList());
    }
  }

  /** On a host, waits for the memory of the lists before any work that a shortage would repeat. */
  private void reserveCapacity() {
    FileStatus index = workspace.getMetadata().findStatus(Layout.INDEX);
    long indexBytes = index == null ? 0 : index.sizeBytes();
    RequestContext.getCurrent().expectResponseBytes(LIST_SIZE_FACTOR * indexBytes);
    MemoryCharge.holdTransientBytes(Math.min(LIST_SIZE_FACTOR * indexBytes, MAX_LIST_BYTES));
  }

  /** Returns the rules after the checkout, so that no file that it keeps is then a local change. */
  private IgnoreRules openTargetRules(Base target, ReusePlan targetPlan) {
    Map<RepositoryPath, @Nullable TreeValue> replacedFiles = new HashMap<>();
    Set<RepositoryPath> keptPaths = new HashSet<>();
    visitIgnoreFiles(targetPlan.outgoing, entry -> replacedFiles.put(entry.path(), null));
    visitIgnoreFiles(
        targetPlan.incoming,
        entry -> replacedFiles.put(entry.path(), targetPlan.target.getValue(entry)));
    visitIgnoreFiles(targetPlan.kept, entry -> keptPaths.add(entry.path()));
    return new IgnoreRules(
        workspace,
        target.changeset(),
        download.getPaths(),
        () -> repository,
        replacedFiles,
        path -> !keptPaths.contains(path));
  }

  private static void visitIgnoreFiles(EntrySpool entries, Consumer<IndexEntry> action) {
    for (IndexEntry entry : entries) {
      if (IgnoreRules.isIgnoreFile(entry.path())) {
        MemoryCharge.addFile(entry.path());
        action.accept(entry);
      }
    }
  }

  /** Returns whether the base is the workspace's own draft, which only its checkout may keep. */
  private boolean checkUnlandedWork(WorkspaceState state) {
    String directory = workspace.getRoot().describeChild("");
    if (state.pendingLand() != null) {
      throw new WorkspaceException(
          directory
              + " has a land that is not settled; piton land settles it, and --clean discards it");
    }
    boolean hasOwnDraft = workspace.hasOwnDraft(state);
    if (hasOwnDraft && !request.revision().equals(new Revision.Id(state.base().changeset()))) {
      throw new WorkspaceException(
          directory
              + " holds the work of draft "
              + state.base().changeset()
              + "; piton land lands it, and --clean leaves it on the server under that id");
    }
    return hasOwnDraft;
  }

  private void checkNoLocalData(List<String> paths) {
    if (!paths.isEmpty()) {
      throw new WorkspaceException(
          workspace.getRoot().describeChild("")
              + " has local edits or untracked files: "
              + WorkspaceException.describePaths(paths)
              + "; --clean discards them");
    }
  }

  /** The workspace is the child {@code name} of {@code parent}. */
  Base replaceFiles(Directory parent, String name) {
    StagingArea.removeStaleAreas(parent);
    RepositoryPath subtree = plan.findChangedSubtree();
    if (subtree == null || !tryExchange(parent, name, subtree)) {
      try (Transaction transaction = new Transaction(workspace)) {
        EntrySpool.forEachBatch(
            plan.incoming,
            batch -> transaction.prepareParents(batch.stream().map(IndexEntry::path)));
        stageFiles(transaction.getStaging(), List.of());
        transaction.recordIntent(false, writer -> plan.outgoing.forEach(writer::appendEntry));
        // A build may write among the kept files at any time, and a substitute would displace that.
        if (!untracked.hasKeptFileWithin(RepositoryPath.ROOT)
            && subtree != null
            && new SubstituteRoot(workspace, transaction).tryPublishChanges(parent, name, plan)) {
          finishExchange(workspace, plan.linked);
        } else {
          transaction.applyIntent();
        }
      }
    }
    if (!request.discardsLocalData()) {
      PathMarks.removeAll(workspace);
    }
    workspace.checkRemovals();
    return base;
  }

  private boolean canExchange(RepositoryPath subtree) {
    return !untracked.hasKeptFileWithin(subtree) && !plan.hasMountPointWithin(subtree);
  }

  /** An exchange recreates each directory with the access that {@code newDirectory} just got. */
  private boolean canRecreateDirectories(RepositoryPath subtree, Directory newDirectory) {
    return SubstituteRoot.matchesEveryAccess(
        workspace.getRoot(),
        ReusePlan.selectWithin(plan.directories, subtree),
        newDirectory.readAccess()::equals);
  }

  private boolean tryExchange(Directory parent, String name, RepositoryPath subtree) {
    if (workspace.holdsWorkingDirectory(subtree.toString()) || !canExchange(subtree)) {
      return false;
    }
    Iterable<IndexEntry> linked = ReusePlan.selectWithin(plan.linked, subtree);
    Iterable<IndexEntry> displaced = ReusePlan.selectWithin(plan.present, subtree);
    if (subtree.isRoot()) {
      return StagingArea.tryReplace(
          parent,
          name,
          workspace,
          staging -> {
            try (Directory metadata = staging.ensureDirectory(Layout.METADATA)) {
              if (!canRecreateDirectories(subtree, metadata)) {
                return false;
              }
            }
            stageFiles(staging, linked);
            DisplacedTree.recordEntries(workspace, displaced);
            return true;
          },
          published -> finishExchange(published, linked));
    }
    try (Transaction transaction = new Transaction(workspace)) {
      transaction.prepareParents(Stream.of(subtree));
      try (DirectoryCursor cursor = new DirectoryCursor(transaction.getStaging())) {
        if (!canRecreateDirectories(subtree, cursor.ensureParent(subtree))) {
          return false;
        }
        stageFiles(transaction.getStaging(), linked);
      } catch (SystemCallException e) {
        if (e.isUnsupported()) {
          return false;
        }
        throw e;
      }
      if (!transaction.tryCommitByExchange(
          subtree, writer -> displaced.forEach(writer::appendEntry))) {
        return false;
      }
    }
    finishExchange(workspace, linked);
    return true;
  }

  /** After this, only the publication remains. */
  private void stageFiles(Directory staging, Iterable<IndexEntry> linked) {
    if (plan.incoming.getCount() > 0) {
      waitForClockTick();
    }
    try (StagingSink sink = new StagingSink(staging, repository::decodeContent)) {
      sink.keepEntries(plan.kept);
      fetchIncoming(sink);
      if (keepsOwnDraft) {
        sink.writeState(WorkspaceState.of(base, download.getPaths(), sink.getGeneration()));
      } else {
        sink.writeCheckedOutState(base, download.getPaths());
      }
    }
    if (!request.discardsLocalData()) {
      // Files may have been edited while the download ran.
      List<String> paths = new ArrayList<>();
      TreeListing.visitFiles(
          workspace.getRoot(),
          workspace.getExecutableBit(),
          plan.outgoing.iterator(),
          file -> ReusePlan.recordEdit(file, paths));
      checkNoLocalData(paths);
    }
    reservePublicationMemory();
    FileLinks.linkFiles(workspace.getRoot(), staging, linked);
    WorkspaceException.checkNotInterrupted();
    progress.reportPublication(base.changeset());
    if (request.discardsLocalData()) {
      DiscardedFiles.recordFiles(workspace, staging, untracked.getRemovedFiles());
    } else {
      untracked.removeEmptyDirectories();
    }
    if (isDamaged) {
      Transaction.discardInterrupted(workspace);
    }
  }

  private void fetchIncoming(StagingSink sink) {
    AtomicLong doneCount = new AtomicLong();
    AtomicLong doneBytes = new AtomicLong();
    EntrySpool.forEachBatch(
        plan.incoming,
        batch -> {
          ContentFetcher.fetchNewSides(
              repository,
              batch.stream()
                  .map(entry ->
                      new TreeDiff.Difference(entry.path(), null, plan.target.getValue(entry)))
                  .toList(),
              sink,
              (fileCount, _, sizeBytes) ->
                  progress.reportProgress(
                      doneCount.get() + fileCount,
                      plan.incoming.getCount(),
                      doneBytes.get() + sizeBytes));
          doneCount.addAndGet(batch.size());
          batch.forEach(entry -> doneBytes.addAndGet(entry.version().sizeBytes()));
        });
  }

  /** A host must fail before the publication, which lists the old and the new directories again. */
  private void reservePublicationMemory() {
    Deque<Map.Entry<RepositoryPath, Long>> openDirectories =
        new ArrayDeque<>(List.of(Map.entry(RepositoryPath.ROOT, 0L)));
    long peakBytes = 0;
    for (IndexEntry entry : plan.incoming) {
      RepositoryPath parent = entry.path().getParent();
      while (!parent.isWithin(openDirectories.getLast().getKey())) {
        openDirectories.removeLast();
      }
      long sizeBytes =
          openDirectories.getLast().getValue() + MemoryCharge.estimateFileBytes(entry.path());
      if (openDirectories.getLast().getKey().equals(parent)) {
        openDirectories.removeLast();
      }
      openDirectories.add(Map.entry(parent, sizeBytes));
      peakBytes = Math.max(peakBytes, sizeBytes);
    }
    MemoryCharge.holdTransientBytes(2 * (scanBytes + peakBytes));
  }

  /** A build tool takes a source file as unchanged unless it is strictly newer than the output. */
  private void waitForClockTick() {
    Deadline deadline = Deadline.after(MAX_CLOCK_WAIT);
    while (workspace.readClockNanos() == startNanos && !deadline.isExpired()) {
      LockSupport.parkNanos(CLOCK_POLL_INTERVAL.toNanos());
    }
  }

  private void finishExchange(LockedWorkspace published, Iterable<IndexEntry> linked) {
    // A spool may be in the displaced root, so it is opened first.
    Iterator<IndexEntry> entries = linked.iterator();
    if (request.discardsLocalData()) {
      DiscardedFiles.removeAfterExchange(published);
    }
    DisplacedTree.removeFiles(published);
    published.checkRemovals();
    FileLinks.refreshFingerprints(published, entries, startNanos);
  }
}
