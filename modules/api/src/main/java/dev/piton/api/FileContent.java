package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads one file by its path in a single fetch, holding one chunk in memory. */
public final class FileContent {
  /** Receives the changeset's header, then the file's entry, then its verified content in order. */
  public interface Visitor {
    default void visitHeader(StoredObject header) {}

    void visitFile(TreeValue.File file);

    void visitChunk(byte[] content);
  }

  private FileContent() {}

  /**
   * Reads the whole content. Throws NOT_FOUND for an absent path, and INVALID_REQUEST for one that
   * is not a file.
   */
  public static void visitFile(
      ObjectSource source,
      ChangesetId changeset,
      RepositoryPath path,
      Consumer<TreeValue.File> fileVisitor,
      Consumer<byte[]> chunkVisitor) {
    visitFile(
        source,
        changeset,
        path,
        Want.Depth.CONTENT,
        new Visitor() {
          @Override
          public void visitFile(TreeValue.File file) {
            fileVisitor.accept(file);
          }

          @Override
          public void visitChunk(byte[] content) {
            chunkVisitor.accept(content);
          }
        });
  }

  /** Returns the file's entry. With a {@code depth} of PATH, no content is read. */
  public static TreeValue.File visitFile(
      ObjectSource source,
      ChangesetId changeset,
      RepositoryPath path,
      Want.Depth depth,
      Visitor visitor) {
    if (path.isRoot()) {
      throw createNotFileError(path, FileMode.DIRECTORY);
    }
    List<TreeValue.File> found = new ArrayList<>(1);
    Walker.visitWalk(
        source,
        new Want.Walk(changeset, PathSelection.of(List.of(path)), depth),
        new Walker.Visitor() {
          @Override
          public void visitMetadata(StoredObject object) {
            if (object.id() instanceof ChangesetId) {
              visitor.visitHeader(object);
            }
          }

          @Override
          public void visitEntry(RepositoryPath entryPath, TreeValue value) {
            if (!entryPath.equals(path)) {
              return;
            }
            if (!(value instanceof TreeValue.File file)) {
              throw createNotFileError(path, value.mode());
            }
            found.add(file);
            visitor.visitFile(file);
          }

          @Override
          public void visitContent(StoredObject content) {
            visitor.visitChunk(source.decodeContent(content));
          }
        });
    if (found.isEmpty()) {
      throw PrefetchedTrees.createAbsentPathError(changeset, path);
    }
    return found.getFirst();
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
