package dev.piton.cli.read;

import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Reads one file's verified content in a single fetch, holding one chunk in memory. */
final class FileContent {
  private FileContent() {}

  /** Calls {@code fileVisitor} once, and then {@code chunkVisitor} with the content in order. */
  static void visitFile(
      Repository repository,
      ChangesetId changeset,
      RepositoryPath path,
      Consumer<TreeValue.File> fileVisitor,
      Consumer<byte[]> chunkVisitor) {
    if (path.isRoot()) {
      throw createNotFileError(path, FileMode.DIRECTORY);
    }
    AtomicBoolean isFound = new AtomicBoolean();
    Walker.visitWalk(
        repository,
        new Want.Walk(changeset, PathSelection.of(List.of(path)), Want.Depth.CONTENT),
        new Walker.Visitor() {
          @Override
          public void visitEntry(RepositoryPath entryPath, TreeValue value) {
            if (!entryPath.equals(path)) {
              return;
            }
            if (!(value instanceof TreeValue.File file)) {
              throw createNotFileError(path, value.mode());
            }
            isFound.set(true);
            fileVisitor.accept(file);
          }

          @Override
          public void visitContent(StoredObject content) {
            chunkVisitor.accept(content.decode());
          }
        });
    if (!isFound.get()) {
      throw PrefetchedTrees.createAbsentPathError(changeset, path);
    }
  }

  private static PitonException createNotFileError(RepositoryPath path, FileMode mode) {
    return PitonException.invalidRequest(
        "path="
            + PitonException.quoteValue(path.toString())
            + " is a "
            + mode.getWireName()
            + ", not a file");
  }
}
