package dev.piton.workspace.update;

import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.workspace.checkout.ContentFetcher;
import dev.piton.workspace.checkout.StagingSink;
import dev.piton.workspace.scan.IgnoreRules;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.WorkspaceScanner;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Returns local changes to the base's state, by the in-place protocol. */
public final class Discarder {
  private Discarder() {}

  /**
   * Returns {@code changes} without the new files that the rules ignore before or after they are
   * discarded. Such a file is removed only if the discard restores its name and content elsewhere.
   */
  public static List<LocalChange> excludeIgnoredFiles(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      List<LocalChange> changes) {
    if (changes.stream().allMatch(change -> change.base() != null)) {
      return changes;
    }
    Map<String, Set<BlobId>> deletedBlobsByName = new HashMap<>();
    for (LocalChange change : changes) {
      if (change.mode() == null && change.base() != null) {
        deletedBlobsByName
            .computeIfAbsent(change.path().getName(), _ -> new HashSet<>())
            .add(change.base().blob());
      }
    }
    try (IgnoreRules oldRules = new IgnoreRules(workspace, state, repository);
        IgnoreRules newRules = openRestoredRules(workspace, state, repository, changes);
        LocalFiles files = new LocalFiles(workspace.getRoot())) {
      return changes.stream()
          .filter(change -> {
            RepositoryPath path = change.path();
            if (change.base() != null
                || Stream.of(oldRules, newRules)
                    .noneMatch(rules -> rules.isIgnored(path.getParent(), path.getName(), false))) {
              return true;
            }
            Set<BlobId> blobs = deletedBlobsByName.get(path.getName());
            return blobs != null && blobs.contains(files.computeVersion(change).blob());
          })
          .toList();
    }
  }

  private static IgnoreRules openRestoredRules(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      List<LocalChange> changes) {
    Set<RepositoryPath> addedPaths = new HashSet<>();
    List<RepositoryPath> restoredPaths = new ArrayList<>();
    for (LocalChange change : changes) {
      if (IgnoreRules.isIgnoreFile(change.path())) {
        (change.base() == null ? addedPaths : restoredPaths).add(change.path());
      }
    }
    ChangesetId base = state.base().changeset();
    Map<RepositoryPath, @Nullable TreeValue> restoredFiles = new HashMap<>();
    if (!restoredPaths.isEmpty()) {
      listBaseFiles(repository.get(), base, restoredPaths)
          .forEach(file -> restoredFiles.put(file.path(), file.newValue()));
    }
    return new IgnoreRules(
        workspace, base, state.paths(), repository, restoredFiles, addedPaths::contains);
  }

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
        List<Difference> restoredFiles =
            restoredPaths.isEmpty()
                ? List.of()
                : listBaseFiles(repository.get(), state.base().changeset(), restoredPaths);
        sink.deriveIndex(index, restoredFiles, workspace.getRoot());
        if (!restoredFiles.isEmpty()) {
          ContentFetcher.fetchNewSides(repository.get(), restoredFiles, sink);
        }
        sink.writeState(
            WorkspaceState.of(state.base(), state.paths(), sink.getGeneration())
                .withPhase(state.operation().phase())
                .withUnresolvedPaths(state.unresolvedPaths())
                .withoutUnresolvedPaths(selection::contains));
      }
      if (changes.stream().map(LocalChange::path).anyMatch(IgnoreRules::isIgnoreFile)) {
        WorkspaceScanner.markIgnoredFiles(workspace, state, repository);
      }
      transaction.commit(true, writer -> outgoing.forEach(writer::appendEntry));
    }
  }

  private static List<Difference> listBaseFiles(
      Repository repository, ChangesetId base, List<RepositoryPath> paths) {
    PrefetchedTrees trees = PrefetchedTrees.fetchPaths(repository, base, paths);
    TreeId root = trees.readChangeset(base).root();
    return paths.stream()
        .map(path -> new Difference(path, null, trees.findValue(root, path)))
        .toList();
  }
}
