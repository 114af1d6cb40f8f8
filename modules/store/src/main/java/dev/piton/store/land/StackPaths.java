package dev.piton.store.land;

import dev.piton.api.Caller;
import dev.piton.history.read.DraftStack;
import dev.piton.history.read.LogEntries.Header;
import dev.piton.model.Changeset;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.store.storage.ObjectTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The paths that landing a stack must find unchanged. */
final class StackPaths {
  private StackPaths() {}

  /**
   * Returns the sorted paths of the conflict rule, which together may be as long as one request.
   * Throws FORBIDDEN unless {@code caller} may land every file.
   */
  static List<RepositoryPath> collectPaths(DraftStack stack, ObjectTable objects, Caller caller) {
    Set<RepositoryPath> paths = new TreeSet<>();
    long sizeBytes = 0;
    for (Header header : stack.drafts()) {
      Changeset draft = header.changeset();
      List<RepositoryPath> draftPaths = new ArrayList<>();
      draft
          .files()
          .iterateFiles(objects::readObject)
          .forEachRemaining(file -> draftPaths.add(file.path()));
      draftPaths.forEach(caller::checkCanLand);
      draftPaths.addAll(Text.parsePaths(objects.readText(draft.description().requireUnchanged())));
      for (RepositoryPath path : draftPaths) {
        sizeBytes += paths.add(path) ? path.toBytes().length : 0;
      }
      Limits.checkLimit("stack paths size_bytes", sizeBytes, Limits.MAX_REQUEST_BYTES);
      Limits.checkLimit("stack paths count", paths.size(), 2L * Limits.MAX_CHANGE_FILE_COUNT);
    }
    return List.copyOf(paths);
  }
}
