package dev.piton.workspace.update;

import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.workspace.checkout.ContentFetcher;
import dev.piton.workspace.checkout.StagingSink;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.WorkspaceState;
import java.util.List;
import java.util.function.Supplier;

/** Returns local changes to the base's state, by the in-place protocol. */
public final class Discarder {
  private Discarder() {}

  /** {@code changes} are those within {@code selection}, in path order. */
  public static void discardChanges(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      PathSelection selection,
      List<LocalChange> changes) {
    // Hashed first, so that a file that is edited during the download is saved.
    List<IndexEntry> outgoing;
    try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
      outgoing =
          changes.stream()
              .filter(change -> change.mode() != null)
              .map(change -> new IndexEntry(change.path(), files.computeVersion(change)))
              .toList();
    }
    List<RepositoryPath> restoredPaths =
        changes.stream().filter(change -> change.base() != null).map(LocalChange::path).toList();
    try (Transaction transaction = new Transaction(workspace)) {
      transaction.prepareParents(restoredPaths.stream());
      try (StagingSink sink = new StagingSink(transaction.getStaging());
          IndexReader index = workspace.openIndex(state, repository)) {
        sink.deriveIndex(index, List.of());
        if (!restoredPaths.isEmpty()) {
          fetchFiles(repository.get(), state.base().changeset(), restoredPaths, sink);
        }
        sink.writeState(
            WorkspaceState.of(state.base(), state.paths(), sink.getGeneration())
                .withLandedMessage(state.landedMessage())
                .withUnresolvedPaths(state.unresolvedPaths())
                .withoutUnresolvedPaths(selection::contains));
      }
      transaction.commit(true, writer -> outgoing.forEach(writer::appendEntry));
    }
  }

  private static void fetchFiles(
      Repository repository, ChangesetId base, List<RepositoryPath> paths, StagingSink sink) {
    PrefetchedTrees trees = PrefetchedTrees.fetchPaths(repository, base, paths);
    TreeId root = trees.readChangeset(base).root();
    ContentFetcher.fetchNewSides(
        repository,
        paths.stream()
            .map(path -> new Difference(path, null, trees.findValue(root, path)))
            .toList(),
        sink);
  }
}
