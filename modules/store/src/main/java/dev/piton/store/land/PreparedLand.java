package dev.piton.store.land;

import dev.piton.api.ImportedCommit;
import dev.piton.api.Lineage;
import dev.piton.api.Redactions;
import dev.piton.api.Tip;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.store.storage.DerivedTrees.StagedEdit;
import dev.piton.store.storage.ObjectTable;
import java.util.List;
import java.util.function.Function;

/**
 * A valid land that lacks only its position on main.
 *
 * @param paths the paths of the conflict rule
 * @param directoryCount the directories above those paths, counted once for each changeset
 * @param checkedTip through this tip, nothing conflicts and the idempotency key is unused
 * @param commits the description and the files of each changeset, oldest first
 * @param objects the objects that the land's own entry must carry
 * @param requiresCheckedTip true for an import, which may only follow {@code checkedTip} itself
 * @param stagedEdits each commit applied on {@code checkedTip}, once a large land has been staged
 */
record PreparedLand(
    List<RepositoryPath> paths,
    long directoryCount,
    Tip checkedTip,
    List<ImportedCommit> commits,
    List<StoredObject> objects,
    boolean requiresCheckedTip,
    List<StagedEdit> stagedEdits) {
  /** The limit of {@code objects}. More are staged in entries of their own. */
  static final int MAX_OBJECT_BYTES = 128 << 10;

  /** So many files take the sequencer about as long as a full batch does. */
  static final int MAX_SMALL_FILE_COUNT = 256;

  /** The number of directories that the weight of one file includes. */
  private static final int TYPICAL_DEPTH = 16;

  /** Returns the number of files at a typical depth that take as long to apply. */
  long computeWeight() {
    return Math.max(countFiles(), directoryCount / TYPICAL_DEPTH);
  }

  /** An import is never large: nothing lands beside it. */
  boolean isLarge() {
    return !requiresCheckedTip && computeWeight() > (long) MAX_SMALL_FILE_COUNT * commits.size();
  }

  PreparedLand withStagedEdits(Tip tip, List<StagedEdit> edits) {
    return new PreparedLand(
        paths, directoryCount, tip, commits, objects, requiresCheckedTip, edits);
  }

  boolean isSquash() {
    return Lineage.isSquash(commits.getFirst().description());
  }

  long countFiles() {
    long fileCount = 0;
    for (ImportedCommit commit : commits) {
      fileCount += commit.files().getFileCount();
    }
    return fileCount;
  }

  /** Throws REDACTED, so that main never gains a file or a message that cannot be read. */
  void checkNotRedacted(Redactions redactions, ObjectTable table) {
    if (!redactions.isEmpty()) {
      Function<ObjectId, StoredObject> reader = table.createReader(objects);
      for (ImportedCommit commit : commits) {
        redactions.checkMessage(commit.description().message());
        commit
            .files()
            .iterateFiles(reader)
            .forEachRemaining(file -> redactions.checkChunks(file.path(), file.value(), reader));
      }
    }
  }
}
