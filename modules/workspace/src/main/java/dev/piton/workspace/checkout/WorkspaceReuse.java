package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryAccess;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.IgnoreRules;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.MaskedPaths;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.DiscardedFiles;
import dev.piton.workspace.state.DisplacedTree;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.RootExchange;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A checkout into an existing workspace, which writes only the files that differ. The smallest
 * subtree that holds every change is staged, with hard links to its unchanged files, and exchanged
 * by one rename. Where that is impossible or the subtree is large, the changes are made in place,
 * if possible behind a substitute; see {@link RootExchange} and {@link SpareRoot}. Not thread-safe.
 */
final class WorkspaceReuse {
  /** The heap size of a plan's lists, for each byte of the index, and once they are on disk. */
  private static final long LIST_SIZE_FACTOR = 32;

  private static final long MAX_LIST_BYTES = 3 << 20;

  /** Linking fewer files takes too little time to keep a {@link SpareRoot} for them. */
  private static final long MIN_SPARE_FILE_COUNT = 2000;

  private final Repository repository;
  private final CheckoutRequest request;
  private final Download download;
  private final Download.Progress progress;
  private final LockedWorkspace workspace;
  private final @Nullable WorkspaceState state;
  private final boolean keepsOwnDraft;
  private final ReusePlan plan;
  private final @Nullable ReuseScope scope;
  private final Base base;
  private final long startNanos;
  private UntrackedFiles untracked;
  private long scanBytes;
  private boolean isSpareStamped;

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
      ReusePlan plan) {
    this.plan = plan;
    this.repository = repository;
    this.request = request;
    this.download = download;
    this.progress = progress;
    this.workspace = workspace;
    this.state = state;
    reserveCapacity();
    keepsOwnDraft = !request.discardsLocalData() && checkUnlandedWork(requireNonNull(state));
    scope =
        state == null
            ? null
            : ReuseScope.findScope(
                repository,
                download,
                workspace,
                state,
                request.isInPlace() ? null : readDefaultAccess());
    base = scope != null ? scope.getBase() : download.fetchFiles(plan.target, (_, _, _) -> {});
    startNanos = workspace.readClockNanos();
    untracked = fillPlan();
  }

  /** Returns the access of a directory that a checkout has created, and nobody has changed. */
  private DirectoryAccess readDefaultAccess() {
    return workspace.getMetadata().readAccess();
  }

  /** With a scope, it may be repeated after that has grown. */
  private UntrackedFiles fillPlan() {
    TreeListing listing;
    if (scope != null) {
      plan.close();
      scope.listFiles(repository, plan.target);
      listing =
          plan.compareFiles(
              plan.target.getUncorrectedEntries().iterator(), scope::isListed, startNanos);
    } else {
      try (IndexReader index = state == null ? null : workspace.reopenIndex(state)) {
        listing =
            plan.compareFiles(
                index == null ? Collections.emptyIterator() : index.iterateEntries(),
                _ -> true,
                startNanos);
      }
    }
    scanBytes = listing.getPeakBytes();
    UntrackedFiles files;
    try (IgnoreRules rules = request.keepsIgnored() ? openTargetRules(base, plan) : null) {
      files = new UntrackedFiles(workspace, listing, rules, plan.incoming);
    }
    if (!request.discardsLocalData()) {
      List<String> paths = new ArrayList<>(plan.editedPaths);
      paths.addAll(files.findData());
      paths.addAll(files.findIncludedFiles(requireNonNull(state)));
      if (workspace.hasSavedFiles()) {
        paths.add(Layout.METADATA + "/" + Layout.SAVED);
      }
      checkNoLocalData(paths.stream().distinct().toList());
    }
    return files;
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
    if (hasOwnDraft
        && !request.revision().equals(request.revision().pinTo(state.base().changeset()))) {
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
    if (scope == null) {
      SpareRoot.disownSpare(workspace);
    }
    boolean hadWrittenMounts = !PathMarks.WRITTEN_MOUNTS.readPaths(workspace).isEmpty();
    if (plan.findChangedSubtree() != null || state == null || !state.base().equals(base)) {
      PathMarks.WRITTEN_MOUNTS.addPaths(workspace, plan.getMountPoints());
    }
    try (StagingArea spare = openSpare(parent, name)) {
      if (spare != null || request.isInPlace() || !tryExchange(parent, name)) {
        changeInPlace(parent, name, spare);
      }
    }
    if (!request.discardsLocalData()) {
      PathMarks.removeAll(workspace);
    }
    if (hadWrittenMounts) {
      try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
        MaskedPaths.forgetFormerMounts(workspace, files, List.of());
      }
    }
    workspace.checkRemovals();
    return base;
  }

  /** Returns a substitute that is worth keeping, for which the plan is then complete, or null. */
  private @Nullable StagingArea openSpare(Directory parent, String name) {
    RepositoryPath subtree = plan.findChangedSubtree();
    if (scope == null
        || subtree == null
        || !canSubstitute()
        || plan.countKeptFiles(canExchange(subtree) ? subtree : RepositoryPath.ROOT)
            < MIN_SPARE_FILE_COUNT
        || !SubstituteRoot.matchesEveryAccess(
            workspace.getRoot(), plan.directories, readDefaultAccess()::equals)) {
      return null;
    }
    StagingArea spare = StagingArea.tryOpenSubstitute(parent, name, workspace, true);
    if (spare != null) {
      try {
        isSpareStamped = matchesStamp(spare.getDirectory());
        if (!isSpareStamped) {
          if (spare.getDirectory().listNames().isEmpty()) {
            scope.expandSubtree(RepositoryPath.ROOT);
          } else {
            scope.expandDifferences(spare.getDirectory(), readDefaultAccess());
          }
          untracked = fillPlan();
        }
        if (!plan.editedPaths.isEmpty()) {
          // Only its status identifies an edit, and removing its link in the spare changes that.
          try (EntrySpool missing = new EntrySpool(workspace, "missing")) {
            SpareRoot.removeStaleFiles(spare.getDirectory(), workspace, plan, missing);
          }
          untracked = fillPlan();
        }
      } catch (RuntimeException | Error e) {
        spare.close();
        throw e;
      }
    }
    return spare;
  }

  private boolean matchesStamp(Directory spare) {
    SpareStamp stamp = SpareStamp.findStamp(workspace);
    try (IndexReader index = stamp == null ? null : requireNonNull(scope).openIndex()) {
      return stamp != null && index != null && stamp.matchesTree(spare, index);
    }
  }

  private void changeInPlace(Directory parent, String name, @Nullable StagingArea spare) {
    boolean needsSubstitute = plan.findChangedSubtree() != null && canSubstitute();
    if (needsSubstitute && spare == null) {
      expandPlan(RepositoryPath.ROOT);
    }
    try (Transaction transaction = new Transaction(workspace);
        EntrySpool staged = new EntrySpool(workspace, "staged");
        EntrySpool relinked = new EntrySpool(workspace, "missing")) {
      EntrySpool.forEachBatch(
          plan.incoming, batch -> transaction.prepareParents(batch.stream().map(IndexEntry::path)));
      stageFiles(transaction.getStaging(), List.of());
      long stagedNanos =
          scope == null
              ? startNanos
              : FileLinks.identifyFiles(workspace, transaction.getStaging(), plan.incoming, staged);
      transaction.prepareIntent(
          plan.isWritable() && !untracked.overlapsIncoming(),
          writer -> plan.outgoing.forEach(writer::appendEntry));
      boolean isSubstituted = false;
      if (needsSubstitute && canSubstitute()) {
        try (StagingArea fresh =
            spare != null ? null : StagingArea.tryOpenSubstitute(parent, name, workspace, false)) {
          StagingArea area = spare != null ? spare : fresh;
          isSubstituted =
              area != null
                  && new SubstituteRoot(workspace, transaction)
                      .tryPublishChanges(area, name, plan, isSpareStamped, relinked);
        }
      }
      SpareStamp stamp = spare == null ? null : spare.findRetiredStamp();
      if (isSubstituted) {
        finishExchange(
            workspace,
            isSpareStamped && stamp != null && relinked.getCount() == 0 ? List.of() : plan.linked);
      } else {
        transaction.applyIntent();
      }
      FileLinks.refreshScatteredFingerprints(workspace, staged, stagedNanos);
      if (stamp != null) {
        try {
          stamp.saveStamp(workspace);
        } catch (SystemCallException _) {
          // The next checkout compares the spare's files.
        }
      }
    }
  }

  /**
   * Returns whether the plan changed, because it did not list every file within {@code subtree}.
   */
  private boolean expandPlan(RepositoryPath subtree) {
    if (scope == null || plan.listsEveryFileWithin(subtree)) {
      return false;
    }
    scope.expandSubtree(subtree);
    untracked = fillPlan();
    return true;
  }

  /** A build may write among the kept files at any time, and a substitute would displace that. */
  private boolean canSubstitute() {
    return !request.isInPlace()
        && !untracked.hasKeptFileWithin(RepositoryPath.ROOT)
        && !plan.hasMountPointWithin(RepositoryPath.ROOT)
        && !workspace.getRoot().getStatus().isMountRoot();
  }

  private boolean canExchange(RepositoryPath subtree) {
    return !workspace.holdsWorkingDirectory(subtree.toString())
        && !untracked.hasKeptFileWithin(subtree)
        && !plan.hasMountPointWithin(subtree)
        && !(subtree.isRoot() && workspace.getRoot().getStatus().isMountRoot());
  }

  /** An exchange recreates each directory with the access that {@code newDirectory} just got. */
  private boolean canRecreateDirectories(RepositoryPath subtree, Directory newDirectory) {
    return SubstituteRoot.matchesEveryAccess(
        workspace.getRoot(),
        ReusePlan.selectWithin(plan.directories, subtree),
        newDirectory.readAccess()::equals);
  }

  private boolean tryExchange(Directory parent, String name) {
    RepositoryPath subtree = plan.findChangedSubtree();
    if (subtree == null || !canExchange(subtree)) {
      return false;
    } else if (expandPlan(subtree)) {
      return tryExchange(parent, name);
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
      // A build tool takes a source file as unchanged unless it is strictly newer than the output.
      var _ = workspace.awaitClockAfter(startNanos);
    }
    try (StagingSink sink = new StagingSink(staging, repository::decodeContent);
        IndexReader subtreeSource = scope == null ? null : scope.openIndex()) {
      sink.keepEntries(plan.kept, subtreeSource);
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
    if (state == null) {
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
