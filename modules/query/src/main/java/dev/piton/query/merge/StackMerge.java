package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.HeapSizes;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.query.merge.Ancestry.Step;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Merges a stack draft by draft. A file that conflicts is deferred, so that every other file merges
 * as it would without that conflict, and the top draft's merge has every conflict of the stack. Not
 * thread-safe.
 */
final class StackMerge {
  /** The heap that one draft's merge holds for each of its files. */
  private static final long FILE_BYTES = 256;

  /** Creates the drafts of the result. */
  interface DraftSink {
    /** Adds the rebase of {@code source} to the result, and returns its new top. */
    ChangesetId recreateDraft(Header source, MergedTree tree, Map<RepositoryPath, FileEdit> edits);

    /**
     * Reports the part of {@code source} that no resolution reviews. A later call replaces {@code
     * reviewedPaths}.
     *
     * @param reviewedPaths the paths of its files that conflict, or that a resolution reuses
     * @param hasCleanEdits whether it changes a file that does not conflict
     */
    void recordMerge(Header source, Set<RepositoryPath> reviewedPaths, boolean hasCleanEdits);

    /** Creates a draft that only serves as a tree for the next merge, and is never listed. */
    ChangesetId stageTemporaryDraft(ChangesetId parent, List<FileEdit> edits);
  }

  /**
   * A draft from the first conflict up.
   *
   * @param deferredSources the deferred file from which the draft copied each of these paths
   */
  private record PendingDraft(
      Header source,
      DraftMerge merge,
      Map<RepositoryPath, TrackedFile> deferredSources,
      Set<RepositoryPath> reviewedPaths) {}

  private final Repository repository;
  private final DraftContent content;
  private final Ancestry stack;
  private final Ancestry onto;
  private final Map<Long, Long> counterparts;

  /** The positions of the drafts that are an {@link Amendment} of their counterpart. */
  private final Set<Long> amendedPositions;

  private final DraftSink sink;
  private final DeferredFiles deferred = new DeferredFiles();
  private final List<PendingDraft> pendingDrafts = new ArrayList<>();

  /** Our path of each file that a draft's merge has placed, by its path on their side. */
  private final Map<RepositoryPath, RepositoryPath> knownPaths = new HashMap<>();

  private ChangesetId top;

  StackMerge(
      DraftContent content,
      Ancestry stack,
      Ancestry onto,
      Map<Long, Long> counterparts,
      Set<Long> amendedPositions,
      DraftSink sink) {
    repository = stack.repository();
    this.content = content;
    this.stack = stack;
    this.onto = onto;
    this.counterparts = counterparts;
    this.amendedPositions = amendedPositions;
    this.sink = sink;
    top = onto.getTop().id();
  }

  /**
   * Passes the rebase of each of {@code drafts} to the sink, or throws ConflictException.
   *
   * @param drafts those of the stack to apply, lowest first
   */
  void mergeDrafts(List<Header> drafts, List<FileEdit> edits, boolean allowsMarkers) {
    Set<RepositoryPath> resolvedPaths =
        edits.stream().map(FileEdit::path).collect(Collectors.toSet());
    Deque<Header> remaining = new ArrayDeque<>(drafts);
    for (Step step : stack.listDrafts()) {
      if (remaining.isEmpty() || !step.id().equals(remaining.getFirst().id())) {
        if (!knownPaths.isEmpty()) {
          Delta.readFiles(repository, step.changeset())
              .forEach(file -> knownPaths.remove(file.path()));
        }
        continue;
      }
      MergeResult result =
          mergeDraft(remaining.removeFirst(), step.position(), remaining.isEmpty(), resolvedPaths);
      if (remaining.isEmpty()) {
        List<TreeId> roots =
            List.of(
                Delta.readParentRoot(repository, drafts.getFirst().changeset()),
                step.changeset().root(),
                onto.getTop().changeset().root());
        resolveDrafts(
            result, new Resolutions(repository, content, result, roots), edits, allowsMarkers);
      }
    }
  }

  private MergeResult mergeDraft(
      Header draft, long position, boolean isTop, Set<RepositoryPath> resolvedPaths) {
    Ancestry parent = stack.truncateAt(position - 1);
    Amendment amendment =
        amendedPositions.contains(position)
            ? Amendment.stageAmendment(
                content,
                sink,
                parent,
                draft.changeset(),
                onto.readStep(requireNonNull(counterparts.get(position))).changeset())
            : null;
    Delta delta =
        amendment != null ? amendment.delta() : Delta.readChange(repository, draft.changeset());
    Map<RepositoryPath, TrackedFile> deferredSources = new HashMap<>();
    delta
        .records()
        .copySources()
        .forEach((target, source) -> {
          TrackedFile file = deferred.findByTheirPath(source);
          if (file != null && delta.records().findRenameSource(target) == null) {
            deferredSources.put(target, file);
          }
        });
    deferred.applyCommonChanges(content, delta.changes().keySet());
    content.flushBatch();
    RenameFinder finder =
        new RenameFinder(
            amendment != null ? amendment.base() : parent, onto, counterparts, knownPaths);
    MergeResult result =
        new TreeMerge(content, delta, finder, repository.readChangeset(top).root(), deferred)
            .mergeTrees();
    if (isTop) {
      deferred.reportConflicts(result);
    }
    deferred.addFiles(result);
    DraftMerge merge = DraftMerge.of(result, deferred);
    MergedTree tree = new MergedTree(repository, merge.ours(), merge.cleanFiles());
    Map<RepositoryPath, FileEdit> edits = tree.listEdits();
    Set<RepositoryPath> reviewedPaths = deferred.selectConflictingPaths(delta.changes().keySet());
    // A resolution may put a file at a path that this draft frees.
    delta.changes().keySet().stream()
        .filter(path -> delta.isDeleted(path) && resolvedPaths.contains(path))
        .forEach(reviewedPaths::add);
    sink.recordMerge(draft, reviewedPaths, !edits.keySet().stream().allMatch(deferred::hasOurFile));
    long retainedBytes = edits.isEmpty() ? estimateEntryBytes(delta.changes().keySet()) : 0;
    if (deferred.getFiles().isEmpty()) {
      top = sink.recreateDraft(draft, tree, edits);
    } else {
      retainedBytes += FILE_BYTES * result.getTrackedFiles().size() + merge.ours().getHeapBytes();
      pendingDrafts.add(new PendingDraft(draft, merge, deferredSources, reviewedPaths));
      content.flushBatch();
      if (!isTop && !edits.isEmpty()) {
        top = sink.stageTemporaryDraft(top, List.copyOf(edits.values()));
      }
      deferred.advanceBases(result);
    }
    if (!isTop) {
      retainedBytes -= estimateEntryBytes(knownPaths.keySet());
      updateKnownPaths(delta, result);
      MergeMemory.getCurrent().retainBytes(retainedBytes + estimateEntryBytes(knownPaths.keySet()));
    }
    return result;
  }

  /** Returns the size of a map from each of {@code paths} to a similar path. */
  private static long estimateEntryBytes(Set<RepositoryPath> paths) {
    return 2 * paths.stream().mapToLong(HeapSizes::estimatePathBytes).sum();
  }

  private void updateKnownPaths(Delta delta, MergeResult result) {
    delta.changes().keySet().forEach(knownPaths::remove);
    for (TrackedFile file : result.getTrackedFiles()) {
      if (file.theirs != null && !deferred.getFiles().contains(file)) {
        knownPaths.put(file.theirs.path(), result.listOutputs(file).getFirst().getPath());
      }
    }
  }

  private void resolveDrafts(
      MergeResult result, Resolutions resolutions, List<FileEdit> edits, boolean allowsMarkers) {
    Map<RepositoryPath, MergedFile> resolved = resolutions.resolveFiles(edits);
    DraftRewriter.checkNoConflicts(
        content,
        "draft=" + stack.getTop().id(),
        onto.getTop().id(),
        result.listConflicts().stream()
            .filter(file -> !resolved.containsKey(file.inputs().path()))
            .toList());
    if (!allowsMarkers) {
      resolutions.checkNoNewMarkers(edits, resolved);
    }
    if (pendingDrafts.isEmpty()) {
      if (!edits.isEmpty()) {
        throw Resolutions.createError(edits.getFirst().path(), "does not conflict");
      }
      return;
    }
    content.flushBatch();
    MergedTree topTree = new MergedTree(repository, result.getOurs(), result.getFiles());
    topTree.replaceFiles(resolved);
    ResolvedStack trees =
        new ResolvedStack(
            repository,
            content,
            pendingDrafts.stream().map(PendingDraft::merge).toList(),
            resolved);
    MergedTree parent = new MergedTree(repository, pendingDrafts.getFirst().merge.ours(), Map.of());
    for (int index = 0; index < pendingDrafts.size(); index++) {
      PendingDraft draft = pendingDrafts.get(index);
      ResolvedStack.ResolvedDraft next =
          index == pendingDrafts.size() - 1
              ? trees.resolveTopDraft(topTree)
              : trees.resolveLowerDraft(index, draft.source.id());
      // A shared resolution may take over a file that merged in this draft.
      draft
          .merge
          .cleanFiles()
          .forEach((path, file) -> {
            if (file.value() != null
                && !FileMerge.isSame(file.value(), next.tree().getFile(path))) {
              draft.reviewedPaths.add(file.inputs().theirPath());
            }
          });
      sink.recordMerge(draft.source, draft.reviewedPaths, false);
      sink.recreateDraft(
          draft.source,
          next.tree(),
          next.tree()
              .listEdits(parent, trees.findCopySources(draft.merge, draft.deferredSources, next)));
      parent = next.tree();
    }
  }
}
