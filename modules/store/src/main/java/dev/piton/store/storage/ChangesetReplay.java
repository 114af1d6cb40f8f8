package dev.piton.store.storage;

import static dev.piton.store.storage.Findings.requireEqual;
import static java.util.Objects.requireNonNull;

import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.ObjectId;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Checks what each changeset adds to its parent. By induction, all of its checkout then exists. Not
 * thread-safe.
 */
final class ChangesetReplay {
  private static final long MAX_TREE_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private final ObjectTable objects;
  private final ReferenceIndex references;
  private final DraftIndex drafts;
  private final ContentChecks content;
  private final Consumer<ObjectId> treeCheck;
  private final Findings findings;

  /** The produced trees that no later changeset has replaced, oldest first. */
  private final SequencedMap<TreeId, Tree> recentTrees = new LinkedHashMap<>();

  private long treeHeapBytes;

  /** {@code treeCheck} gets each produced tree, whose presence it checks now or later. */
  ChangesetReplay(
      Storage actual, ContentChecks content, Consumer<ObjectId> treeCheck, Findings findings) {
    this.objects = actual.getObjects();
    this.references = actual.getReferences();
    this.drafts = actual.getDrafts();
    this.content = content;
    this.treeCheck = treeCheck;
    this.findings = findings;
  }

  /**
   * The draft of a changeset on main names its first land. Release 0.7.0 could land a draft again
   * after a squash that included it, and such a history is intact.
   */
  void verifyLandedDraft(ChangesetId id, Changeset changeset) {
    ChangesetId draft = changeset.description().draft();
    if (draft == null) {
      return;
    }
    findings.runCheck(
        draft::describe,
        () -> {
          ChangesetId landedAs = drafts.readRow(draft).landedAs();
          Long firstSequence =
              landedAs == null || landedAs.equals(id)
                  ? null
                  : objects.readChangeset(landedAs).sequence();
          if (firstSequence == null || firstSequence >= changeset.getLandedSequence()) {
            Findings.requireEqual("landed_as", landedAs, id);
          }
        });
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
                  content.verifyBlob(blob);
                  indexCheck.accept(blob.id());
                }),
        indexCheck);
    TreeId root =
        TreeEditor.applyChanges(
            this::takeTree,
            objects.readChangeset(requireNonNull(changeset.parent())).root(),
            changeset.files().iterateFiles(objects::readObject),
            (object, tree) -> {
              treeCheck.accept(object.id());
              if (changeset.isOnMain()) {
                cacheTree((TreeId) object.id(), tree);
              }
            });
    requireEqual("root", changeset.root(), root);
    if (changeset.isOnBranch()) {
      requireEqual(
          "branch link",
          BranchLink.of(changeset),
          BranchLink.ofChild(requireNonNull(changeset.parent()), objects::readChangeset));
    }
  }

  /** The editor reads a tree in order to replace it. */
  private Tree takeTree(TreeId id) {
    Tree tree = recentTrees.remove(id);
    if (tree == null) {
      return objects.readTree(id);
    }
    treeHeapBytes -= tree.estimateHeapBytes();
    return tree;
  }

  private void cacheTree(TreeId id, Tree tree) {
    if (recentTrees.putIfAbsent(id, tree) == null) {
      treeHeapBytes += tree.estimateHeapBytes();
    }
    while (treeHeapBytes > MAX_TREE_HEAP_BYTES) {
      treeHeapBytes -= recentTrees.pollFirstEntry().getValue().estimateHeapBytes();
    }
  }
}
