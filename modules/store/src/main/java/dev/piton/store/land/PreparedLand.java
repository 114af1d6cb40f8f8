package dev.piton.store.land;

import dev.piton.api.ImportedCommit;
import dev.piton.api.Tip;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import java.util.List;

/**
 * A valid land that lacks only its position on main.
 *
 * @param paths the paths of the conflict rule
 * @param checkedTip through this tip, nothing conflicts and the idempotency key is unused
 * @param commits the description and the files of each changeset, oldest first
 * @param objects the objects that the land's own entry must carry
 * @param requiresCheckedTip true for an import, which may only follow {@code checkedTip} itself
 */
record PreparedLand(
    List<RepositoryPath> paths,
    Tip checkedTip,
    List<ImportedCommit> commits,
    List<StoredObject> objects,
    boolean requiresCheckedTip) {
  /** The limit of {@code objects}. More are staged in entries of their own. */
  static final int MAX_OBJECT_BYTES = 128 << 10;

  long countFiles() {
    long fileCount = 0;
    for (ImportedCommit commit : commits) {
      fileCount += commit.files().getFileCount();
    }
    return fileCount;
  }
}
