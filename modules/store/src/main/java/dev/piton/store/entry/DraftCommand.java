package dev.piton.store.entry;

import static java.util.Objects.requireNonNull;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.FileChange;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.DraftIndexWriter;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.StateSummary;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stores a draft and its remaining objects. Replicas derive its trees.
 *
 * @param collectionCount that of the state when the preparation began. If it has changed, an upload
 *     that the draft refers to may be gone, and the entry does nothing
 * @param hasStagedTrees whether its trees are among the uploads and {@code objects} instead
 * @param isListed false for a draft that waits for {@link DraftUpdate.Publish}
 * @param usesChangeRules false only in an entry of an earlier release
 */
public record DraftCommand(
    long collectionCount,
    StoredObject changeset,
    List<StoredObject> objects,
    boolean hasStagedTrees,
    boolean isListed,
    boolean usesChangeRules)
    implements StoreCommand {
  static DraftCommand readFrom(int type, Decoder decoder) {
    return new DraftCommand(
        decoder.readVarint(),
        StoredObject.readFrom(decoder),
        decoder.readList(StoredObject::readFrom),
        decoder.readBoolean(),
        type == 0x02 || type == 0x09,
        type >= 0x09);
  }

  @Override
  public int getType() {
    if (usesChangeRules) {
      return isListed ? 0x09 : 0x0a;
    }
    return isListed ? 0x02 : 0x05;
  }

  @Override
  public void writeFields(Encoder encoder) {
    changeset.writeTo(encoder.writeVarint(collectionCount));
    encoder.writeList(objects, StoredObject::writeTo).writeBoolean(hasStagedTrees);
  }

  public boolean isValid(StateSummary summary) {
    return collectionCount == summary.collectionCount();
  }

  /** The state machine applies a valid entry by {@link #deriveTrees} and {@link #addRecords}. */
  @Override
  public Outcome applyTo(ApplyContext context) {
    return Outcome.REJECTED;
  }

  /** Adds all but the trees of {@code draft}, the decoded changeset of the entry {@code index}. */
  public void addRecords(
      Storage storage, WriteBuffer buffer, long index, Changeset draft, DraftIndexWriter writer) {
    if (usesChangeRules) {
      storage.getMain().recordChangeRules(buffer);
    }
    ChangesetId id = (ChangesetId) changeset.id();
    objects.forEach(object -> storage.getObjects().addObject(buffer, object));
    storage.getObjects().addObject(buffer, changeset);
    storage.getReferences().addDraft(buffer, index, id);
    if (isListed && !(usesChangeRules && storage.getDrafts().findKeyHolder(draft) != null)) {
      writer.addDraft(id, draft, id, storage.getObjects().createReader(objects));
    }
  }

  public DerivedTrees deriveTrees(Storage storage, Changeset draft) {
    DerivedTrees trees = new DerivedTrees(storage);
    if (!hasStagedTrees) {
      ObjectTable table = storage.getObjects();
      TreeId parentRoot = table.readChangeset(requireNonNull(draft.parent())).root();
      Iterator<FileChange> files = draft.files().iterateFiles(table.createReader(objects));
      DerivedTrees.checkRoot(draft, trees.applyDraft(parentRoot, files));
    }
    return trees;
  }

  @Override
  public Stream<StoredObject> streamObjects() {
    return Stream.concat(Stream.of(changeset), objects.stream());
  }
}
