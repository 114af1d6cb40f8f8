package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** A tree store that counts its reads and written bytes. */
final class MemoryTrees implements TreeSource {
  private final Map<TreeId, StoredObject> objects =
      new HashMap<>(Map.of(Tree.EMPTY_ID, Tree.EMPTY.toObject()));
  long readCount;
  long writtenBytes;

  static TreeValue createFile(String content) {
    return new TreeValue.File(
        FileMode.FILE, BlobWriter.writeBlob(content.getBytes(UTF_8), _ -> {}));
  }

  @Override
  public Tree readTree(TreeId id) {
    readCount++;
    return Tree.decode(objects.get(id));
  }

  /** A null value deletes its path. */
  TreeId applyEdits(TreeId root, SortedMap<RepositoryPath, TreeValue> edits) {
    return TreeEditor.applyChanges(
        this,
        root,
        edits.entrySet().stream()
            .map(edit -> new FileChange(edit.getKey(), edit.getValue(), null))
            .iterator(),
        (object, _) -> {
          writtenBytes += object.encoded().length;
          objects.put((TreeId) object.id(), object);
        });
  }

  List<TreeDiff.Difference> compareRoots(
      TreeId oldRoot, TreeId newRoot, PathSelection selection, RepositoryPath after) {
    List<TreeDiff.Difference> differences = new ArrayList<>();
    TreeDiff.visitDifferences(this, oldRoot, newRoot, selection, after, differences::add);
    return differences;
  }
}
