package dev.piton.store.storage;

import static dev.piton.store.storage.Findings.requireEqual;
import static java.util.Objects.requireNonNull;

import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectId;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Checks what each changeset adds to its parent. By induction, all of its checkout then exists. The
 * trees that it produces are only listed, in {@link Column#REFERENCES} of the expected database,
 * and {@link StorageVerifier} checks their presence. Not thread-safe.
 */
final class ChangesetReplay {
  private static final long MAX_TREE_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 64;
  private static final byte[] NO_VALUE = {};

  private final ObjectTable objects;
  private final ReferenceIndex references;
  private final WriteBuffer expectedBuffer;
  private final Findings findings;

  /** The produced trees that no later changeset has replaced, oldest first. */
  private final SequencedMap<TreeId, Tree> recentTrees = new LinkedHashMap<>();

  private long treeHeapBytes;

  /** The caller writes {@code expectedBuffer} after the last changeset. */
  ChangesetReplay(Storage actual, WriteBuffer expectedBuffer, Findings findings) {
    this.objects = actual.getObjects();
    this.references = actual.getReferences();
    this.expectedBuffer = expectedBuffer;
    this.findings = findings;
  }

  /** Checks existence and size. The scan of the objects hashes each content, once. */
  static void verifyBlob(ObjectTable objects, BlobRef blob) {
    long sizeBytes =
        blob.manifest() == null
            ? objects.readUnverified(blob.id()).getSizeBytes()
            : Manifest.decode(objects.readObject(blob.manifest())).sizeBytes();
    requireEqual(blob.id().describe() + " has size_bytes", sizeBytes, blob.sizeBytes());
  }

  /** With {@code isIndexed}, the reference index must have the changeset's blobs and pages. */
  void verifyContent(ChangesetId id, Changeset changeset, boolean isIndexed) {
    Consumer<ObjectId> indexCheck =
        reference ->
            Decoder.check(
                !isIndexed || references.isReferenced(reference),
                "the reference index lacks " + reference.describe());
    ReferenceIndex.visitReferences(
        objects,
        changeset,
        blob ->
            findings.runCheck(
                id::describe,
                () -> {
                  verifyBlob(objects, blob);
                  indexCheck.accept(blob.id());
                }),
        indexCheck);
    TreeId root =
        TreeEditor.applyChanges(
            this::takeTree,
            objects.readChangeset(requireNonNull(changeset.parent())).root(),
            changeset.files().iterateFiles(objects::readObject),
            (object, tree) -> {
              requireObject(object.id());
              if (!changeset.isDraft()) {
                cacheTree((TreeId) object.id(), tree);
              }
            });
    requireEqual("root", changeset.root(), root);
  }

  void requireObject(ObjectId id) {
    expectedBuffer.addRecord(Column.REFERENCES, id.toKey(), NO_VALUE);
    expectedBuffer.spillIfLarge();
  }

  /** The editor reads a tree in order to replace it. */
  private Tree takeTree(TreeId id) {
    Tree tree = recentTrees.remove(id);
    if (tree == null) {
      return objects.readTree(id);
    }
    treeHeapBytes -= ObjectTable.estimateHeapBytes(tree);
    return tree;
  }

  private void cacheTree(TreeId id, Tree tree) {
    if (recentTrees.putIfAbsent(id, tree) == null) {
      treeHeapBytes += ObjectTable.estimateHeapBytes(tree);
    }
    while (treeHeapBytes > MAX_TREE_HEAP_BYTES) {
      treeHeapBytes -= ObjectTable.estimateHeapBytes(recentTrees.pollFirstEntry().getValue());
    }
  }
}
