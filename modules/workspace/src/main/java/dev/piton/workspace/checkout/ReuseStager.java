package dev.piton.workspace.checkout;

import dev.piton.api.Repository;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.DiscardedFiles;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Stages the files and the state of a {@link ReusePlan} for publication. Not thread-safe. */
final class ReuseStager {
  private final Repository repository;
  private final CheckoutRequest request;
  private final Download download;
  private final Download.Progress progress;
  private final LockedWorkspace workspace;
  private final @Nullable WorkspaceState state;
  private final ReusePlan plan;
  private final ReusePlanner planner;

  ReuseStager(
      Repository repository,
      CheckoutRequest request,
      Download download,
      Download.Progress progress,
      LockedWorkspace workspace,
      @Nullable WorkspaceState state,
      ReusePlan plan,
      ReusePlanner planner) {
    this.repository = repository;
    this.request = request;
    this.download = download;
    this.progress = progress;
    this.workspace = workspace;
    this.state = state;
    this.plan = plan;
    this.planner = planner;
  }

  /** After this, only the publication remains. */
  void stageFiles(Directory staging, Iterable<IndexEntry> linked) {
    if (plan.incoming.getCount() > 0) {
      // A build tool takes a source file as unchanged unless it is strictly newer than the output.
      var _ = workspace.awaitClockAfter(planner.getStartNanos());
    }
    ReuseScope scope = planner.getScope();
    Base base = planner.getBase();
    try (StagingSink sink = new StagingSink(staging, repository::decodeContent);
        IndexReader subtreeSource = scope == null ? null : scope.openIndex()) {
      sink.keepEntries(plan.kept, subtreeSource);
      fetchIncoming(sink);
      if (planner.keepsOwnDraft()) {
        sink.writeState(WorkspaceState.of(base, download.getPaths(), sink.getGeneration()));
      } else {
        sink.writeCheckedOutState(base, download.getPaths());
      }
    }
    List<RepositoryPath> exposedPaths = planner.getUntracked().getExposedPaths();
    if (!exposedPaths.isEmpty()) {
      try (Directory intent = staging.openDirectory(Layout.METADATA)) {
        PathMarks.EXPOSED.writePaths(intent, exposedPaths);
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
      planner.checkNoLocalData(paths);
    }
    reservePublicationMemory();
    FileLinks.linkFiles(workspace.getRoot(), staging, linked);
    WorkspaceException.checkNotInterrupted();
    progress.reportPublication(base.changeset());
    if (request.discardsLocalData()) {
      DiscardedFiles.recordFiles(workspace, staging, planner.getUntracked().getRemovedFiles());
    } else {
      planner.getUntracked().removeEmptyDirectories();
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
    MemoryCharge.holdTransientBytes(2 * (planner.getScanBytes() + peakBytes));
  }
}
