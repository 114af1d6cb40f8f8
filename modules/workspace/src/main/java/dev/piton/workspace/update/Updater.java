package dev.piton.workspace.update;

import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.query.merge.PathValues;
import dev.piton.workspace.checkout.ContentFetcher;
import dev.piton.workspace.checkout.Differences;
import dev.piton.workspace.checkout.StagingSink;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.ForcedPaths;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Moves a workspace to another base in place, writing only what changed and keeping local edits.
 */
public final class Updater {
  /** The differences are held in memory. A checkout has no such limit. */
  private static final int MAX_CHANGED_FILE_COUNT = 1_000_000;

  private Updater() {}

  /**
   * Throws CONFLICT, having changed nothing, if a local edit does not merge and the request does
   * not keep conflicts. {@code finishState} completes the state that the update records.
   */
  public static UpdateResult updateWorkspace(
      LockedWorkspace workspace,
      WorkspaceState state,
      Repository repository,
      UpdateRequest request,
      UnaryOperator<WorkspaceState> finishState) {
    ChangesetId target = request.revision().resolveId(repository);
    if (target.equals(state.base().changeset()) && request.addedPaths().isEmpty()) {
      return new UpdateResult(state.base(), 0, List.of(), List.of());
    }
    List<TreeDiff.Difference> differences = request.draftDifferences();
    Base base =
        new Base(target, differences == null ? repository.readChangeset(target).sequence() : null);
    List<RepositoryPath> addedPaths = new ArrayList<>(request.addedPaths());
    if (differences == null) {
      differences = listDifferences(repository, state, target, addedPaths);
    }
    try (Transaction transaction = new Transaction(workspace);
        LocalMerge merge = new LocalMerge(workspace, state, repository, transaction.getStaging())) {
      UpdatePlan plan = createPlan(workspace, request, differences, LocalMerge.Result.EMPTY);
      if (plan.needsMerge(
          merge::getBase,
          () -> new PathValues(repository, repository.readChangeset(target).root()))) {
        LocalMerge.Result result =
            merge.mergeChanges(target, request.isCommitted(), plan.unexpectedFiles);
        // A local edit follows its file, and a conflict needs review, outside the paths too.
        PathSelection selection = PathSelection.of(joinPaths(state, addedPaths));
        if (addedPaths.addAll(
            result.files().keySet().stream().filter(path -> !selection.contains(path)).toList())) {
          differences = listDifferences(repository, state, target, addedPaths);
        }
        plan = createPlan(workspace, request, differences, result);
      }
      if (!plan.conflictPaths.isEmpty() && !request.keepsConflicts()) {
        throw new PitonException(
            ErrorCode.CONFLICT,
            "local edits conflict with changeset "
                + target
                + " at "
                + WorkspaceException.describePaths(plan.conflictPaths)
                + "; nothing was changed, and --merge writes conflict markers");
      }
      Set<RepositoryPath> unresolvedPaths = new TreeSet<>(state.unresolvedPaths());
      unresolvedPaths.addAll(plan.conflictPaths);
      transaction.prepareParents(
          Stream.concat(plan.incoming.keySet().stream(), plan.merged.keySet().stream()));
      merge.stageFiles(plan.merged);
      try (StagingSink sink = new StagingSink(transaction.getStaging());
          IndexReader index = workspace.openIndex(state, () -> repository)) {
        sink.deriveIndex(index, differences);
        ContentFetcher.fetchNewSides(repository, List.copyOf(plan.incoming.values()), sink);
        sink.writeState(
            finishState.apply(
                WorkspaceState.of(base, joinPaths(state, addedPaths), sink.getGeneration())
                    .withUnresolvedPaths(unresolvedPaths)));
      }
      commitPlan(workspace, transaction, plan);
      return new UpdateResult(
          base, differences.size(), List.copyOf(plan.mergedPaths), List.copyOf(plan.conflictPaths));
    }
  }

  /** A committed path is already as the target has it, or holds a later edit. */
  private static UpdatePlan createPlan(
      LockedWorkspace workspace,
      UpdateRequest request,
      List<TreeDiff.Difference> differences,
      LocalMerge.Result merge) {
    return new UpdatePlan(
        workspace,
        differences.stream()
            .map(difference ->
                request.isCommitted().test(difference.path())
                    ? new TreeDiff.Difference(
                        difference.path(), difference.newValue(), difference.newValue())
                    : difference)
            .toList(),
        merge);
  }

  private static void commitPlan(
      LockedWorkspace workspace, Transaction transaction, UpdatePlan plan) {
    if (!plan.conflictPaths.isEmpty()) {
      // The new base may lack a conflicting file, which an ignore rule must not then hide.
      ForcedPaths.addPaths(workspace, List.copyOf(plan.conflictPaths));
    }
    transaction.commit(
        true,
        writer ->
            plan.outgoing.forEach(
                (path, version) -> writer.appendEntry(new IndexEntry(path, version))));
  }

  private static List<RepositoryPath> joinPaths(
      WorkspaceState state, List<RepositoryPath> addedPaths) {
    return Stream.concat(state.paths().stream(), addedPaths.stream()).sorted().distinct().toList();
  }

  private static List<TreeDiff.Difference> listDifferences(
      Repository repository,
      WorkspaceState state,
      ChangesetId target,
      List<RepositoryPath> addedPaths) {
    List<TreeDiff.Difference> differences =
        new ArrayList<>(
            Differences.listDifferences(
                repository,
                state.base().changeset(),
                target,
                state.paths(),
                MAX_CHANGED_FILE_COUNT + 1));
    if (!addedPaths.isEmpty()) {
      List<TreeDiff.Difference> added =
          Differences.listDifferences(
              repository, Changeset.GENESIS_ID, target, addedPaths, MAX_CHANGED_FILE_COUNT + 1);
      Limits.checkLimit("added files count", added.size(), MAX_CHANGED_FILE_COUNT);
      PathSelection selection = PathSelection.of(state.paths());
      added.stream()
          .filter(difference -> !selection.contains(difference.path()))
          .forEach(differences::add);
      differences.sort(Comparator.comparing(TreeDiff.Difference::path));
    }
    Limits.checkLimit("updated files count", differences.size(), MAX_CHANGED_FILE_COUNT);
    return differences;
  }
}
