package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryAccess;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.IgnoreRules;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.DiscardedFiles;
import dev.piton.workspace.state.DisplacedTree;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A checkout into an existing workspace, which writes only the files that differ. The smallest
 * subtree that holds every change is staged, with hard links to its unchanged files, and exchanged
 * by one rename. Where that is impossible, the changes are made in place. Not thread-safe.
 */
final class WorkspaceReuse {
  /** Covers a file system whose times have a resolution of two seconds. */
  private static final Duration MAX_CLOCK_WAIT = Duration.ofSeconds(3);

  private static final Duration CLOCK_POLL_INTERVAL = Duration.ofNanos(500_000);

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

  /**
   * Scans the workspace while main is being read, and changes nothing. {@code state} is null if it
   * is unusable, which only a request that discards local data allows.
   */
  WorkspaceReuse(
      Repository repository,
      CheckoutRequest request,
      Download download,
      Download.Progress progress,
      LockedWorkspace workspace,
      @Nullable WorkspaceState state,
      List<IndexEntry> entries) {
    this.repository = repository;
    this.request = request;
    this.download = download;
    this.progress = progress;
    this.workspace = workspace;
    isDamaged = state == null;
    keepsOwnDraft = !request.discardsLocalData() && checkUnlandedWork(requireNonNull(state));
    startNanos = workspace.readClockNanos();
    TreeListing listing =
        TreeListing.scanFiles(workspace.getRoot(), workspace.getExecutableBit(), entries, Map.of());
    ListingSink newFiles = new ListingSink();
    base = download.fetchFiles(newFiles, (_, _, _) -> {});
    plan = new ReusePlan(listing, newFiles.getFiles(), startNanos);
    try (IgnoreRules rules = request.keepsIgnored() ? openTargetRules(base, plan) : null) {
      untracked = new UntrackedFiles(workspace, listing, rules, plan.incoming);
    }
    if (!request.discardsLocalData()) {
      List<String> paths = new ArrayList<>(untracked.findData());
      paths.addAll(untracked.findIncludedFiles(requireNonNull(state)));
      if (workspace.hasSavedFiles()) {
        paths.add(Layout.METADATA + "/" + Layout.SAVED);
      }
      checkNoLocalData(listing, paths);
    }
  }

  /** Returns the rules after the checkout, so that no file that it keeps is then a local change. */
  private IgnoreRules openTargetRules(Base target, ReusePlan targetPlan) {
    Map<RepositoryPath, @Nullable TreeValue> replacedFiles = new HashMap<>();
    targetPlan.outgoing.stream()
        .map(IndexEntry::path)
        .filter(IgnoreRules::isIgnoreFile)
        .forEach(path -> replacedFiles.put(path, null));
    targetPlan.incoming.stream()
        .filter(file -> IgnoreRules.isIgnoreFile(file.path()))
        .forEach(file -> replacedFiles.put(file.path(), file.newValue()));
    Set<RepositoryPath> keptPaths =
        targetPlan.kept.stream()
            .map(IndexEntry::path)
            .filter(IgnoreRules::isIgnoreFile)
            .collect(Collectors.toSet());
    return new IgnoreRules(
        workspace.getRoot(),
        target.changeset(),
        download.getPaths(),
        () -> repository,
        replacedFiles,
        path -> !keptPaths.contains(path));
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

  private void checkNoLocalData(TreeListing listing, List<String> untrackedPaths) {
    List<String> paths =
        Stream.concat(
                listing.getTrackedFiles().stream()
                    .filter(file -> !file.isUnchanged())
                    .map(file -> file.getEntry().path().toString()),
                untrackedPaths.stream())
            .distinct()
            .toList();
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
        transaction.prepareParents(plan.incoming.stream().map(TreeDiff.Difference::path));
        stageFiles(transaction.getStaging(), List.of());
        transaction.commit(false, writer -> plan.outgoing.forEach(writer::appendEntry));
      }
    }
    if (!request.discardsLocalData()) {
      PathMarks.removeAll(workspace);
    }
    workspace.checkRemovals();
    return base;
  }

  private boolean canExchange(RepositoryPath subtree, Map<RepositoryPath, FileStatus> statuses) {
    return !workspace.holdsWorkingDirectory(subtree.toString())
        && !untracked.hasKeptFileWithin(subtree)
        && Stream.concat(
                plan.collectDirectories(subtree).values().stream(), statuses.values().stream())
            .noneMatch(FileStatus::isMountRoot);
  }

  /** An exchange recreates each directory with the access that {@code newDirectory} just got. */
  private boolean canRecreateDirectories(RepositoryPath subtree, Directory newDirectory) {
    try (var _ = MemoryCharge.openScope()) {
      return DirectoryAccess.readAll(
              workspace.getRoot(), plan.collectDirectories(subtree).navigableKeySet())
          .values()
          .stream()
          .allMatch(newDirectory.readAccess()::equals);
    }
  }

  private boolean tryExchange(Directory parent, String name, RepositoryPath subtree) {
    Map<RepositoryPath, FileStatus> statuses = plan.collectStatuses(subtree);
    if (!canExchange(subtree, statuses)) {
      return false;
    }
    List<IndexEntry> linked = plan.listKeptWithin(subtree);
    List<IndexEntry> displaced = new ArrayList<>(linked);
    displaced.addAll(plan.outgoing);
    displaced.sort(Comparator.comparing(IndexEntry::path));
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
          published -> finishExchange(published, linked, statuses));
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
    finishExchange(workspace, linked, statuses);
    return true;
  }

  /** After this, only the publication remains. */
  private void stageFiles(Directory staging, List<IndexEntry> linked) {
    if (!plan.incoming.isEmpty()) {
      waitForClockTick();
    }
    try (StagingSink sink = new StagingSink(staging, repository::decodeContent)) {
      sink.keepEntries(plan.kept);
      ContentFetcher.fetchNewSides(repository, plan.incoming, sink, progress);
      if (keepsOwnDraft) {
        sink.writeState(WorkspaceState.of(base, download.getPaths(), sink.getGeneration()));
      } else {
        sink.writeCheckedOutState(base, download.getPaths());
      }
    }
    if (!request.discardsLocalData()) {
      // Files may have been edited while the download ran.
      checkNoLocalData(
          TreeListing.scanFiles(
              workspace.getRoot(), workspace.getExecutableBit(), plan.outgoing, Map.of()),
          List.of());
    }
    reservePublicationMemory(linked);
    linkFiles(staging, linked);
    WorkspaceException.checkNotInterrupted();
    if (request.discardsLocalData()) {
      DiscardedFiles.recordFiles(workspace, staging, untracked.getRemovedFiles());
    } else {
      untracked.removeEmptyDirectories();
    }
    if (isDamaged) {
      Transaction.discardInterrupted(workspace);
    }
  }

  /** A host must fail before the publication, which reads an entry and a name for each file. */
  private void reservePublicationMemory(List<IndexEntry> linked) {
    MemoryCharge.holdTransientBytes(
        2
            * Stream.concat(
                    Stream.concat(linked.stream(), plan.outgoing.stream()).map(IndexEntry::path),
                    plan.incoming.stream().map(TreeDiff.Difference::path))
                .mapToLong(MemoryCharge::estimateFileBytes)
                .sum());
  }

  /** A build tool takes a source file as unchanged unless it is strictly newer than the output. */
  private void waitForClockTick() {
    Deadline deadline = Deadline.after(MAX_CLOCK_WAIT);
    while (workspace.readClockNanos() == startNanos && !deadline.isExpired()) {
      LockSupport.parkNanos(CLOCK_POLL_INTERVAL.toNanos());
    }
  }

  private void linkFiles(Directory staging, List<IndexEntry> linked) {
    Map<RepositoryPath, List<String>> namesByDirectory = new LinkedHashMap<>();
    try (FilePipeline pipeline = staging.openPipeline()) {
      for (IndexEntry entry : linked) {
        if (entry.version().mode() == FileMode.SUBMODULE) {
          pipeline.writePiece(FilePipeline.Piece.ofSubmodule(entry.path()), _ -> {});
        } else {
          namesByDirectory
              .computeIfAbsent(entry.path().getParent(), _ -> new ArrayList<>())
              .add(entry.path().getName());
        }
      }
      namesByDirectory.forEach(
          (directory, names) -> pipeline.linkFiles(workspace.getRoot(), directory, names));
      pipeline.flush();
    }
  }

  private void finishExchange(
      LockedWorkspace published,
      List<IndexEntry> linked,
      Map<RepositoryPath, FileStatus> statuses) {
    if (request.discardsLocalData()) {
      DiscardedFiles.removeAfterExchange(published);
    }
    DisplacedTree.removeFiles(published, statuses);
    published.checkRemovals();
    try {
      refreshFingerprints(published, linked, statuses);
    } catch (SystemCallException | PitonException _) {
      // The checkout is complete. Without the fingerprints, the next command hashes those files.
    }
  }

  /** Adding and removing a link changes a file's status, so its fingerprint is taken again. */
  private void refreshFingerprints(
      LockedWorkspace published,
      List<IndexEntry> linked,
      Map<RepositoryPath, FileStatus> statuses) {
    if (linked.isEmpty()) {
      return;
    }
    Map<RepositoryPath, IndexEntry> refreshed = new HashMap<>();
    for (TreeListing.Tracked file :
        TreeListing.scanFiles(published.getRoot(), published.getExecutableBit(), linked, statuses)
            .getTrackedFiles()) {
      FileStatus status = file.getStatus();
      // Any later write moves the modification time, since that precedes the scan.
      if (status != null && file.isUnchanged() && status.modifiedNanos() < startNanos) {
        refreshed.put(file.getEntry().path(), file.getEntry().withStatus(status, Long.MAX_VALUE));
      }
    }
    WorkspaceState state = requireNonNull(published.recoverState());
    try (IndexReader index =
        new IndexReader(published.getMetadata(), Layout.INDEX, state.generation())) {
      published.replaceIndex(
          state,
          writer -> {
            for (IndexEntry entry; (entry = index.readEntry()) != null; ) {
              writer.appendEntry(refreshed.getOrDefault(entry.path(), entry));
            }
          });
    }
  }
}
