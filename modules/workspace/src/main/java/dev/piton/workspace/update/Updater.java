package dev.piton.workspace.update;

import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.merge.PathValues;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.checkout.ContentFetcher;
import dev.piton.workspace.checkout.Differences;
import dev.piton.workspace.checkout.StagingSink;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.scan.IgnoreRules;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.MaskedPaths;
import dev.piton.workspace.scan.WorkspaceScanner;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.OwnChange;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves a workspace to another base in place, writing only what changed and keeping local edits.
 */
public final class Updater {
  /** The differences are held in memory. A checkout has no such limit. */
  static final int MAX_CHANGED_FILE_COUNT = 1_000_000;

  /**
   * @param changesInheritedRules whether a {@code .gitignore} above the checked-out paths differs
   */
  private record Comparison(List<TreeDiff.Difference> differences, boolean changesInheritedRules) {}

  private Updater() {}

  /**
   * Throws CONFLICT, having changed nothing, if a local edit does not merge and the request does
   * not keep conflicts. {@code finishState} completes the state that the update records. {@code
   * newFileListener} receives the new files if the ignore rules may change.
   */
  public static UpdateResult updateWorkspace(
      LockedWorkspace workspace,
      WorkspaceState state,
      Repository repository,
      UpdateRequest request,
      UnaryOperator<WorkspaceState> finishState,
      Consumer<List<RepositoryPath>> newFileListener) {
    ChangesetId target = request.revision().resolveId(repository);
    boolean keepsBranch =
        !(request.revision() instanceof Revision.Main || request.revision().findBranch() != null)
            || Objects.equals(request.revision().findBranch(), state.base().branch());
    if (target.equals(state.base().changeset()) && request.addedPaths().isEmpty() && keepsBranch) {
      return new UpdateResult(state.base(), 0, List.of(), List.of());
    }
    List<TreeDiff.Difference> differences = request.draftDifferences();
    Changeset changeset = differences == null ? repository.readChangeset(target) : null;
    Base base =
        changeset != null
            ? state.base().moveTo(target, changeset, request.revision())
            : new Base(target, null, true, state.base().branch());
    // The server makes some of the user's drafts, such as a revert.
    boolean isNewDraft =
        changeset != null
            && changeset.isDraft()
            && state.base().changeset().equals(changeset.parent());
    List<RepositoryPath> addedPaths = new ArrayList<>(request.addedPaths());
    boolean changesInheritedRules = false;
    if (differences == null) {
      Comparison comparison = compareBases(repository, state, target, addedPaths);
      differences = comparison.differences();
      changesInheritedRules = comparison.changesInheritedRules();
    }
    MaskedPaths.checkUnmasked(
        workspace,
        state,
        () -> repository,
        differences.stream()
            .map(TreeDiff.Difference::path)
            .filter(request.isCommitted().negate())
            .toList());
    try (Transaction transaction = new Transaction(workspace);
        LocalMerge merge = new LocalMerge(workspace, state, repository, transaction.getStaging())) {
      UpdatePlan plan = createPlan(workspace, request, differences, LocalMerge.Result.EMPTY);
      if (plan.needsMerge(
          repository,
          PathSelection.of(state.paths()),
          merge::getBase,
          () -> new PathValues(repository, repository.readChangeset(target).root()))) {
        LocalMerge.Result result =
            merge.mergeChanges(target, request.isCommitted(), plan.unexpectedFiles);
        // A local edit follows its file, and a conflict needs review, outside the paths too.
        PathSelection selection = PathSelection.of(joinPaths(state, addedPaths));
        if (addedPaths.addAll(
            result.files().keySet().stream().filter(path -> !selection.contains(path)).toList())) {
          differences = compareBases(repository, state, target, addedPaths).differences();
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
      if (request.isDryRun()) {
        return new UpdateResult(state.base(), 0, List.of(), List.of());
      }
      Map<RepositoryPath, RepositoryPath> moves = plan.collectMoves();
      Set<RepositoryPath> unresolvedPaths = applyMoves(state.unresolvedPaths(), moves);
      unresolvedPaths.addAll(plan.conflictPaths);
      unresolvedPaths.addAll(plan.listConflictSources());
      transaction.prepareParents(
          Stream.concat(plan.incoming.keySet().stream(), plan.merged.keySet().stream()));
      merge.stageFiles(plan.merged);
      try (StagingSink sink = new StagingSink(transaction.getStaging());
          IndexReader index = workspace.openIndex(state, () -> repository)) {
        sink.deriveIndex(index, differences, workspace.getRoot());
        ContentFetcher.fetchNewSides(repository, List.copyOf(plan.incoming.values()), sink);
        sink.writeState(
            finishState.apply(
                WorkspaceState.of(base, joinPaths(state, addedPaths), sink.getGeneration())
                    .withUnresolvedPaths(unresolvedPaths)));
      }
      // These marks precede the intent, and have no effect if the update fails.
      markSubmoduleFiles(workspace, differences);
      if (changesInheritedRules
          || addsFileToRepository(workspace, differences)
          || Stream.of(plan.outgoing, plan.incoming, plan.merged)
              .flatMap(files -> files.keySet().stream())
              .anyMatch(IgnoreRules::isIgnoreFile)) {
        newFileListener.accept(
            WorkspaceScanner.markIgnoredFiles(workspace, state, () -> repository));
      }
      Set<RepositoryPath> conflictPaths =
          applyMoves(PathMarks.readConflictPaths(workspace, state), moves);
      conflictPaths.addAll(plan.conflictPaths);
      markUntrackedConflicts(workspace, repository, target, plan, conflictPaths);
      OwnChange.recordMove(
          workspace,
          state.base(),
          target,
          differences.stream()
              .map(TreeDiff.Difference::path)
              .filter(path -> isNewDraft || request.isCommitted().test(path))
              .toList());
      commitPlan(transaction, plan);
      return new UpdateResult(
          base, differences.size(), List.copyOf(plan.mergedPaths), List.copyOf(plan.conflictPaths));
    }
  }

  /**
   * No scan shows the files in a submodule's directory, so its removal must not make them changes.
   */
  private static void markSubmoduleFiles(
      LockedWorkspace workspace, List<TreeDiff.Difference> differences) {
    List<RepositoryPath> paths = new ArrayList<>();
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      for (TreeDiff.Difference difference : differences) {
        Directory directory =
            difference.oldValue() instanceof TreeValue.Submodule
                    && !(difference.newValue() instanceof TreeValue.Submodule)
                ? cursor.findDirectory(difference.path())
                : null;
        if (directory != null) {
          directory.listNames().stream()
              .map(name -> Layout.resolveIfLegal(difference.path(), name))
              .filter(Objects::nonNull)
              .forEach(paths::add);
        }
      }
    }
    PathMarks.EXPOSED.addPaths(workspace, paths);
  }

  /** Returns whether a new file may make a nested repository an ordinary tracked directory. */
  private static boolean addsFileToRepository(
      LockedWorkspace workspace, List<TreeDiff.Difference> differences) {
    Set<RepositoryPath> visitedPaths = new HashSet<>();
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      for (TreeDiff.Difference difference : differences) {
        for (RepositoryPath path = difference.path().getParent();
            difference.oldValue() == null && !path.isRoot() && visitedPaths.add(path);
            path = path.getParent()) {
          Directory directory = cursor.findDirectory(path);
          if (directory != null && Layout.hasRepositoryMetadata(directory)) {
            return true;
          }
        }
      }
    }
    return false;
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

  private static Set<RepositoryPath> applyMoves(
      List<RepositoryPath> paths, Map<RepositoryPath, RepositoryPath> moves) {
    return paths.stream()
        .map(path -> moves.getOrDefault(path, path))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static void markUntrackedConflicts(
      LockedWorkspace workspace,
      Repository repository,
      ChangesetId target,
      UpdatePlan plan,
      Set<RepositoryPath> conflictPaths) {
    if (conflictPaths.isEmpty()) {
      return;
    }
    PathValues newBase = new PathValues(repository, repository.readChangeset(target).root());
    newBase.loadPaths(conflictPaths);
    try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
      PathMarks.UNTRACKED_CONFLICTS.addPaths(
          workspace,
          conflictPaths.stream()
              .filter(path -> newBase.getFile(path) == null)
              .filter(path ->
                  plan.merged.containsKey(path)
                      || (!plan.outgoing.containsKey(path) && files.hasFile(path)))
              .toList());
    }
  }

  private static void commitPlan(Transaction transaction, UpdatePlan plan) {
    transaction.recordMergedPaths(plan.merged.keySet());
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

  private static Comparison compareBases(
      Repository repository,
      WorkspaceState state,
      ChangesetId target,
      List<RepositoryPath> addedPaths) {
    PathSelection selection = PathSelection.of(state.paths());
    // The inherited files are in trees that the comparison reads anyway.
    List<RepositoryPath> comparedPaths =
        joinPaths(state, List.copyOf(IgnoreRules.listInheritedPaths(selection)));
    List<TreeDiff.Difference> differences =
        new ArrayList<>(
            Differences.listDifferences(
                repository,
                state.base().changeset(),
                target,
                comparedPaths,
                MAX_CHANGED_FILE_COUNT + 1));
    Limits.checkLimit("updated files count", differences.size(), MAX_CHANGED_FILE_COUNT);
    boolean changesInheritedRules =
        differences.removeIf(difference -> !selection.contains(difference.path()));
    if (!addedPaths.isEmpty()) {
      List<TreeDiff.Difference> added =
          Differences.listDifferences(
              repository, Changeset.GENESIS_ID, target, addedPaths, MAX_CHANGED_FILE_COUNT + 1);
      Limits.checkLimit("added files count", added.size(), MAX_CHANGED_FILE_COUNT);
      added.stream()
          .filter(difference -> !selection.contains(difference.path()))
          .forEach(differences::add);
      differences.sort(Comparator.comparing(TreeDiff.Difference::path));
    }
    Limits.checkLimit("updated files count", differences.size(), MAX_CHANGED_FILE_COUNT);
    return new Comparison(differences, changesInheritedRules);
  }
}
