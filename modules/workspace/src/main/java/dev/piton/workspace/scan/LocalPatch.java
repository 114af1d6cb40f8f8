package dev.piton.workspace.scan;

import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.history.patch.PatchFile;
import dev.piton.history.patch.PatchWriter;
import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.model.TreeId;
import dev.piton.workspace.state.WorkspaceException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes local changes as a patch that {@code git apply} accepts. */
public final class LocalPatch {
  private LocalPatch() {}

  public static void writePatch(
      Repository repository,
      ChangesetId base,
      List<LocalChange> changes,
      LocalFiles files,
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
    for (LocalChange change : changes) {
      WorkspaceException.checkNotInterrupted();
      PatchFile oldFile =
          change.base() == null
              ? null
              : PatchFile.of(repository, trees.findValue(root, change.path()));
      PatchWriter.writeFile(change.path(), oldFile, getLocalFile(change, files), output);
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
