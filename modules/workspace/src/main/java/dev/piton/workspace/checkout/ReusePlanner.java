package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.DirectoryAccess;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.scan.IgnoreRules;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PendingRebase;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills a {@link ReusePlan}, and refuses a checkout that would lose local data. It changes no file
 * of the workspace. Not thread-safe.
 */
final class ReusePlanner {
  /** The heap size of a plan's lists, for each byte of the index, and once they are on disk. */
  private static final long LIST_SIZE_FACTOR = 32;

  private static final long MAX_LIST_BYTES = 3 << 20;

  private final Repository repository;
  private final CheckoutRequest request;
  private final Download download;
  private final LockedWorkspace workspace;
  private final @Nullable WorkspaceState state;
  private final boolean keepsOwnDraft;
  private final ReusePlan plan;
  private final @Nullable ReuseScope scope;
  private final Base base;
  private final long startNanos;
  private UntrackedFiles untracked;
  private long scanBytes;

  /**
   * Fills {@code plan}, and changes nothing. {@code state} is null if it is unusable, which only a
   * request that discards local data allows.
   */
  ReusePlanner(
      Repository repository,
      CheckoutRequest request,
      Download download,
      LockedWorkspace workspace,
      @Nullable WorkspaceState state,
      ReusePlan plan) {
    this.plan = plan;
    this.repository = repository;
    this.request = request;
    this.download = download;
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

  @Nullable ReuseScope getScope() {
    return scope;
  }

  Base getBase() {
    return base;
  }

  long getStartNanos() {
    return startNanos;
  }

  UntrackedFiles getUntracked() {
    return untracked;
  }

  long getScanBytes() {
    return scanBytes;
  }

  boolean keepsOwnDraft() {
    return keepsOwnDraft;
  }

  /** Repeats the scan, after the scope has grown or the status of a file has changed. */
  void refillPlan() {
    untracked = fillPlan();
  }

  /**
   * Returns whether the plan changed, because it did not list every file within {@code subtree}.
   */
  boolean expandPlan(RepositoryPath subtree) {
    if (scope == null || plan.listsEveryFileWithin(subtree)) {
      return false;
    }
    scope.expandSubtree(subtree);
    untracked = fillPlan();
    return true;
  }

  /** Returns the access of a directory that a checkout has created, and nobody has changed. */
  DirectoryAccess readDefaultAccess() {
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
    try (IgnoreRules rules = request.keepsIgnored() ? openTargetRules(listing) : null) {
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
  private IgnoreRules openTargetRules(TreeListing listing) {
    Map<RepositoryPath, @Nullable TreeValue> replacedFiles = new HashMap<>();
    visitIgnoreFiles(plan.outgoing, entry -> replacedFiles.put(entry.path(), null));
    visitIgnoreFiles(
        plan.incoming, entry -> replacedFiles.put(entry.path(), plan.target.getValue(entry)));
    // The plan's kept files may be summarized, but the listing names every untracked one.
    NavigableSet<RepositoryPath> untrackedPaths =
        UntrackedFiles.collectPaths(listing.getUntrackedFiles());
    return new IgnoreRules(
        workspace,
        base.changeset(),
        download.getPaths(),
        () -> repository,
        replacedFiles,
        path -> {
          RepositoryPath previous = untrackedPaths.floor(path);
          return previous != null && path.isWithin(previous);
        });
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
    if (PendingRebase.findRebase(workspace, state.base()) != null) {
      throw new WorkspaceException(
          directory
              + " has an unfinished rebase; piton commit --resolved continues it, and --clean discards it");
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

  void checkNoLocalData(List<String> paths) {
    if (!paths.isEmpty()) {
      throw new WorkspaceException(
          workspace.getRoot().describeChild("")
              + " has local edits or untracked files: "
              + WorkspaceException.describePaths(paths)
              + "; --clean discards them");
    }
  }
}
