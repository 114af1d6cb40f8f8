package dev.piton.workspace.scan;

import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.query.patch.PatchFile;
import dev.piton.query.patch.PatchWriter;
import dev.piton.workspace.state.WorkspaceException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes local changes as a patch that {@code git apply} accepts. */
public final class LocalPatch {
  private LocalPatch() {}

  /** {@code renameSources} has deletions by new path; one counts if both are in {@code changes}. */
  public static void writePatch(
      Repository repository,
      ChangesetId base,
      List<LocalChange> changes,
      Map<RepositoryPath, LocalChange> renameSources,
      LocalFiles files,
      int contextLineCount,
      OutputStream output)
      throws IOException {
    PrefetchedTrees trees =
        PrefetchedTrees.fetchPaths(
            repository,
            base,
            changes.stream()
                .filter(change -> change.base() != null)
                .map(LocalChange::path)
                .toList());
    TreeId root = trees.readChangeset(base).root();
    Set<LocalChange> unpaired = new HashSet<>(changes);
    Map<LocalChange, LocalChange> sources = new HashMap<>();
    for (LocalChange change : changes) {
      LocalChange source = renameSources.get(change.path());
      if (source != null && unpaired.remove(source)) {
        sources.put(change, source);
      }
    }
    for (LocalChange change : changes) {
      WorkspaceException.checkNotInterrupted();
      if (unpaired.contains(change)) {
        LocalChange source = sources.getOrDefault(change, change);
        PatchFile oldFile =
            source.base() == null
                ? null
                : PatchFile.of(repository, trees.findValue(root, source.path()));
        PatchWriter.writeFile(
            source.path(),
            oldFile,
            change.path(),
            getLocalFile(change, files),
            contextLineCount,
            output);
      }
    }
  }

  private static @Nullable PatchFile getLocalFile(LocalChange change, LocalFiles files) {
    if (change.mode() == null) {
      return null;
    }
    if (change.sizeBytes() <= Limits.MAX_OBJECT_BYTES) {
      return PatchFile.of(change.mode(), files.readContent(change));
    }
    return new PatchFile(
        change.mode(), change.sizeBytes(), output -> files.copyContent(change, output));
  }
}
