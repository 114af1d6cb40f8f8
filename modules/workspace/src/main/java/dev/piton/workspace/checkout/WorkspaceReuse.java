package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.MaskedPaths;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.DiscardedFiles;
import dev.piton.workspace.state.DisplacedTree;
import dev.piton.workspace.state.EntryCursor;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.RootExchange;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.WorkspaceState;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A checkout into an existing workspace, which writes only the files that differ. The smallest
 * subtree that holds every change is staged, with hard links to its unchanged files, and exchanged
 * by one rename. Where that is impossible or the subtree is large, the changes are made in place,
 * if possible behind a substitute; see {@link RootExchange} and {@link SpareRoot}. Not thread-safe.
 */
final class WorkspaceReuse {
  /** Linking fewer files takes too little time to keep a {@link SpareRoot} for them. */
  private static final long MIN_SPARE_FILE_COUNT = 2000;

  private final CheckoutRequest request;
  private final LockedWorkspace workspace;
  private final @Nullable WorkspaceState state;
  private final ReusePlan plan;
  private final ReusePlanner planner;
  private final ReuseStager stager;
  private final @Nullable ReuseScope scope;
  private final Base base;
  private final long startNanos;
  private boolean isSpareStamped;

  /** Every kept file, if a new spare links them although the plan lists only the changes. */
  private @Nullable EntrySpool unplannedLinks;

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
    this.request = request;
    this.workspace = workspace;
    this.state = state;
    planner = new ReusePlanner(repository, request, download, workspace, state, plan);
    stager =
        new ReuseStager(repository, request, download, progress, workspace, state, plan, planner);
    scope = planner.getScope();
    base = planner.getBase();
    startNanos = planner.getStartNanos();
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
    if (!tryChangeWithSpare(parent, name) && (request.isInPlace() || !tryExchange(parent, name))) {
      changeInPlace(parent, name, null);
    }

    List<RepositoryPath> exposedPaths = planner.getUntracked().getExposedPaths();
    if (!request.discardsLocalData() || !exposedPaths.isEmpty()) {
      PathMarks.replaceAll(workspace, exposedPaths);
    }
    if (hadWrittenMounts) {
      try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
        MaskedPaths.forgetFormerMounts(workspace, files, List.of());
      }
    }
    workspace.checkRemovals();
    return base;
  }

  /** Returns false, having changed no file of the workspace, if it has no usable spare. */
  private boolean tryChangeWithSpare(Directory parent, String name) {
    try (EntrySpool links = new EntrySpool(workspace, "unplanned");
        StagingArea spare = openSpare(parent, name)) {
      if (spare == null) {
        return false;
      }
      try {
        planSpare(spare, links);
        if (changeInPlace(parent, name, spare)) {
          return true;
        }
      } finally {
        if (!request.discardsLocalData()) {
          spare.saveForeignFiles(workspace);
        }
      }
    }
    isSpareStamped = false;
    // The removal of the spare's links has changed the status of the workspace's files.
    planner.refillPlan();
    return false;
  }

  /** Returns a substitute that is worth keeping, or null. */
  private @Nullable StagingArea openSpare(Directory parent, String name) {
    RepositoryPath subtree = plan.findChangedSubtree();
    if (scope == null
        || subtree == null
        || !canSubstitute()
        || plan.countKeptFiles(canExchange(subtree) ? subtree : RepositoryPath.ROOT)
            < MIN_SPARE_FILE_COUNT
        || !SubstituteRoot.matchesEveryAccess(
            workspace.getRoot(), plan.directories, planner.readDefaultAccess()::equals)) {
      return null;
    }
    return StagingArea.tryOpenSubstitute(parent, name, workspace, true);
  }

  /** Extends the plan by whatever {@code spare} lacks. */
  private void planSpare(StagingArea spare, EntrySpool links) {
    if (spare.hasAdoptedSpare()) {
      isSpareStamped = matchesStamp(spare.getDirectory());
      if (!isSpareStamped) {
        requireNonNull(scope).expandDifferences(spare.getDirectory(), planner.readDefaultAccess());
        planner.refillPlan();
      }
    } else if (tryListLinks(spare.getDirectory(), links)) {
      unplannedLinks = links;
    } else {
      requireNonNull(scope).expandSubtree(RepositoryPath.ROOT);
      planner.refillPlan();
    }
  }

  /**
   * Adds every kept file to {@code links}, which costs half of a complete plan. Returns false
   * unless the empty {@code spare} needs nothing else from that plan.
   */
  private boolean tryListLinks(Directory spare, EntrySpool links) {
    if (!plan.editedPaths.isEmpty()) {
      return false;
    }
    // The plan lists each directory without the default access, and openSpare has found none.
    try (Directory metadata = spare.ensureDirectory(Layout.METADATA)) {
      if (!metadata.readAccess().equals(planner.readDefaultAccess())) {
        return false;
      }
    }
    AtomicBoolean isUnchanged = new AtomicBoolean(true);
    EntryCursor outgoing = new EntryCursor(plan.outgoing);
    try (IndexReader index = requireNonNull(scope).openIndex()) {
      SubstituteRoot.scanAndReserveMemory(
          workspace,
          workspace.getRoot(),
          index.iterateEntries(),
          file -> {
            FileStatus status = file.getStatus();
            if (status == null || !file.isUnchanged() || status.isMountRoot()) {
              isUnchanged.set(false);
            } else if (outgoing.advanceTo(file.getEntry().path(), _ -> {}) == null) {
              links.appendEntry(file.getEntry().withContentStatus(status));
            }
          });
    }
    return isUnchanged.get();
  }

  private boolean matchesStamp(Directory spare) {
    SpareStamp stamp = SpareStamp.findStamp(workspace);
    try (IndexReader index = stamp == null ? null : requireNonNull(scope).openIndex()) {
      return stamp != null && index != null && stamp.matchesTree(spare, index);
    }
  }

  /** Returns false, having changed nothing, if {@code spare} is an earlier one that fails. */
  private boolean changeInPlace(Directory parent, String name, @Nullable StagingArea spare) {
    boolean needsSubstitute = plan.findChangedSubtree() != null && canSubstitute();
    if (needsSubstitute && spare == null) {
      planner.expandPlan(RepositoryPath.ROOT);
    }
    try (Transaction transaction = new Transaction(workspace);
        EntrySpool relinked = new EntrySpool(workspace, "missing")) {
      EntrySpool.forEachBatch(
          plan.incoming, batch -> transaction.prepareParents(batch.stream().map(IndexEntry::path)));
      stager.stageFiles(transaction.getStaging(), List.of());
      boolean refreshesIncoming = scope != null && plan.incoming.getCount() > 0;
      long stagedNanos =
          refreshesIncoming ? workspace.awaitClockAfter(workspace.readClockNanos()) : startNanos;

      transaction.prepareIntent(
          plan.isWritable() && !planner.getUntracked().overlapsIncoming(),
          writer -> plan.outgoing.forEach(writer::appendEntry));
      EntrySpool linked = unplannedLinks != null ? unplannedLinks : plan.linked;
      boolean hasSameAccess = isSpareStamped || unplannedLinks != null;
      boolean isSubstituted = false;
      if (needsSubstitute && canSubstitute()) {
        try (StagingArea fresh =
            spare != null ? null : StagingArea.tryOpenSubstitute(parent, name, workspace, false)) {
          StagingArea area = spare != null ? spare : fresh;
          isSubstituted =
              area != null
                  && new SubstituteRoot(workspace, transaction)
                      .tryPublishChanges(area, name, plan, linked, hasSameAccess, relinked);
        }
      }
      if (!isSubstituted && spare != null && spare.hasAdoptedSpare()) {
        return false;
      }
      SpareStamp stamp = spare == null ? null : spare.findRetiredStamp();
      if (isSubstituted) {
        finishExchange(
            workspace,
            isSpareStamped && stamp != null && relinked.getCount() == 0 ? List.of() : linked);
      } else {
        transaction.applyIntent();
      }
      if (refreshesIncoming) {
        FileLinks.refreshFingerprints(workspace, plan.incoming.iterator(), stagedNanos);
      }
      if (stamp != null) {
        try {
          stamp.saveStamp(workspace);
        } catch (SystemCallException _) {
          // The next checkout compares the spare's files.
        }
      }
    }
    return true;
  }

  /** A build may write among the kept files at any time, and a substitute would displace that. */
  private boolean canSubstitute() {
    return !request.isInPlace()
        && !planner.getUntracked().hasKeptFileWithin(RepositoryPath.ROOT)
        && !plan.hasMountPointWithin(RepositoryPath.ROOT)
        && !workspace.getRoot().getStatus().isMountRoot();
  }

  private boolean canExchange(RepositoryPath subtree) {
    return !workspace.holdsWorkingDirectory(subtree.toString())
        && !planner.getUntracked().hasKeptFileWithin(subtree)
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
    } else if (planner.expandPlan(subtree)) {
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
            stager.stageFiles(staging, linked);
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
        stager.stageFiles(transaction.getStaging(), linked);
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
