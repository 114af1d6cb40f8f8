package dev.piton.store.replication;

import dev.piton.api.DraftUpdate;
import dev.piton.api.HistoryId;
import dev.piton.api.visibility.PolicyRecord;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.store.storage.DerivedTrees.StagedEdit;
import java.util.List;

/** The content of a Raft entry. docs/storage.md specifies the encoding. */
public sealed interface StoreCommand {
  int VERSION = 1;

  /**
   * Returns whether the entry has a type that follows {@code ChangeRules}. The earlier types keep
   * their effects, for replay and for replicas of earlier releases.
   */
  default boolean usesChangeRules() {
    return false;
  }

  /**
   * Stores objects that nothing refers to yet. {@code timeMillis} is {@link LogClient#readTime}.
   */
  record Upload(long timeMillis, List<StoredObject> objects) implements StoreCommand {}

  /**
   * Stores a draft and its remaining objects. Replicas derive its trees.
   *
   * @param collectionCount that of the state when the preparation began. If it has changed, an
   *     upload that the draft refers to may be gone, and the entry does nothing
   * @param hasStagedTrees whether its trees are among the uploads and {@code objects} instead
   * @param isListed false for a draft that waits for {@link DraftUpdate.Publish}
   */
  record Draft(
      long collectionCount,
      StoredObject changeset,
      List<StoredObject> objects,
      boolean hasStagedTrees,
      boolean isListed,
      boolean usesChangeRules)
      implements StoreCommand {}

  /**
   * Appends to main if its tip is {@code expectedTip} and no land is that of an abandoned draft,
   * and otherwise does nothing.
   *
   * @param collectionCount as in {@link Draft}; the lowest of the lands
   * @param indexesDrafts set if a land is that of a draft, unless release 0.1.0 wrote the entry or
   *     must apply it
   */
  record Advance(
      ChangesetId expectedTip,
      long collectionCount,
      List<Land> lands,
      boolean indexesDrafts,
      boolean usesChangeRules)
      implements StoreCommand {}

  /** Abandons or publishes drafts. */
  record UpdateDrafts(DraftUpdate update, boolean usesChangeRules) implements StoreCommand {}

  /** Supersedes those of {@code drafts} that are open: entries of earlier types left them so. */
  record SupersedeDrafts(List<ChangesetId> drafts) implements StoreCommand {
    @Override
    public boolean usesChangeRules() {
      return true;
    }
  }

  /** Replaces the policy of local reads if {@code policy} has the next version. */
  record SetVisibility(PolicyRecord policy) implements StoreCommand {}

  /** Sets the history's id if the last applied entry is {@code expectedIndex}. */
  record BeginHistory(long expectedIndex, HistoryId id) implements StoreCommand {}

  /** Deletes uploads if the last applied entry is {@code expectedIndex}, and otherwise nothing. */
  record Collect(long expectedIndex, List<ObjectId> uploads) implements StoreCommand {}

  /**
   * One request in an {@link Advance}. Replicas derive its trees.
   *
   * @param key the digest of the subject and the idempotency key
   * @param objects the blobs and file list pages that no earlier entry stored
   * @param stagedEdits one for each changeset of a large land; otherwise empty
   */
  record Land(
      Digest key,
      Digest fingerprint,
      List<StoredObject> changesets,
      List<StoredObject> objects,
      List<StagedEdit> stagedEdits) {
    private void writeTo(Encoder encoder) {
      encoder.writeDigest(key).writeDigest(fingerprint);
      encoder
          .writeList(changesets, StoredObject::writeTo)
          .writeList(objects, StoredObject::writeTo)
          .writeList(
              stagedEdits,
              (edit, output) ->
                  output.writeDigest(edit.base().digest()).writeDigest(edit.root().digest()));
    }

    private static Land readFrom(Decoder decoder) {
      return new Land(
          decoder.readDigest(),
          decoder.readDigest(),
          readObjects(decoder),
          readObjects(decoder),
          decoder.readList(input ->
              new StagedEdit(new TreeId(input.readDigest()), new TreeId(input.readDigest()))));
    }
  }

  default byte[] encode() {
    Encoder encoder = new Encoder(4096).writeByte(VERSION);
    switch (this) {
      case Upload upload ->
          encoder
              .writeByte(1)
              .writeVarint(upload.timeMillis())
              .writeList(upload.objects(), StoredObject::writeTo);
      case Draft draft -> {
        if (draft.usesChangeRules()) {
          encoder.writeByte(draft.isListed() ? 9 : 10);
        } else {
          encoder.writeByte(draft.isListed() ? 2 : 5);
        }
        draft.changeset().writeTo(encoder.writeVarint(draft.collectionCount()));
        encoder
            .writeList(draft.objects(), StoredObject::writeTo)
            .writeBoolean(draft.hasStagedTrees());
      }
      case Advance advance ->
          encoder
              .writeByte(advance.usesChangeRules() ? 11 : advance.indexesDrafts() ? 6 : 3)
              .writeDigest(advance.expectedTip().digest())
              .writeVarint(advance.collectionCount())
              .writeList(advance.lands(), Land::writeTo);
      case UpdateDrafts(DraftUpdate update, boolean usesChangeRules) ->
          update.writeTo(encoder.writeByte(usesChangeRules ? 12 : 7));
      case SupersedeDrafts(List<ChangesetId> drafts) ->
          encoder.writeByte(13).writeList(drafts, (id, output) -> output.writeDigest(id.digest()));
      case SetVisibility(PolicyRecord policy) -> policy.writeTo(encoder.writeByte(8));
      case BeginHistory(long expectedIndex, HistoryId id) ->
          id.writeTo(encoder.writeByte(16).writeVarint(expectedIndex));
      case Collect collect ->
          encoder
              .writeByte(4)
              .writeVarint(collect.expectedIndex())
              .writeList(collect.uploads(), (id, output) -> output.writeObjectId(id));
    }
    return encoder.toByteArray();
  }

  static StoreCommand decode(byte[] data) {
    return Decoder.decodeAll(
        data,
        decoder -> {
          decoder.readVersion("log entry", VERSION);
          int type = decoder.readByte();
          return switch (type) {
            case 1 -> new Upload(decoder.readVarint(), readObjects(decoder));
            case 2, 5, 9, 10 ->
                new Draft(
                    decoder.readVarint(),
                    StoredObject.readFrom(decoder),
                    readObjects(decoder),
                    decoder.readBoolean(),
                    type == 2 || type == 9,
                    type >= 9);
            case 3, 6, 11 ->
                new Advance(
                    decoder.readChangesetId(),
                    decoder.readVarint(),
                    decoder.readList(Land::readFrom),
                    type != 3,
                    type == 11);
            case 4 -> new Collect(decoder.readVarint(), decoder.readList(Decoder::readObjectId));
            case 7, 12 -> new UpdateDrafts(DraftUpdate.readFrom(decoder), type == 12);
            case 8 -> new SetVisibility(PolicyRecord.readFrom(decoder));
            case 13 -> new SupersedeDrafts(decoder.readList(Decoder::readChangesetId));
            case 16 -> new BeginHistory(decoder.readVarint(), HistoryId.readFrom(decoder));
            default -> throw new CorruptDataException("log entry type=" + type + " is unknown");
          };
        });
  }

  private static List<StoredObject> readObjects(Decoder decoder) {
    return decoder.readList(StoredObject::readFrom);
  }
}
