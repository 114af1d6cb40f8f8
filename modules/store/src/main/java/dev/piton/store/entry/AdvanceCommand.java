package dev.piton.store.entry;

import dev.piton.api.DraftState;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.store.storage.ChangeRules;
import dev.piton.store.storage.DerivedTrees.StagedEdit;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.StateSummary;
import dev.piton.store.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Appends to main if its tip is {@code expectedTip} and the entry {@link #isValid}, and otherwise
 * does nothing. Consecutive entries overlap, so {@code BatchPipeline} applies those that append.
 *
 * @param collectionCount as in {@link DraftCommand}; the lowest of the lands
 * @param indexesDrafts set if a land is that of a draft, unless an earlier release wrote the entry
 * @param usesChangeRules the same, for a later type of entry
 * @param hasSquash set if a changeset lands several drafts at once
 */
public record AdvanceCommand(
    ChangesetId expectedTip,
    long collectionCount,
    List<Land> lands,
    boolean indexesDrafts,
    boolean usesChangeRules,
    boolean hasSquash)
    implements StoreCommand {
  public AdvanceCommand(
      ChangesetId expectedTip,
      long collectionCount,
      List<Land> lands,
      boolean indexesDrafts,
      boolean usesChangeRules) {
    this(expectedTip, collectionCount, lands, indexesDrafts, usesChangeRules, false);
  }

  static AdvanceCommand readFrom(int type, Decoder decoder) {
    return new AdvanceCommand(
        decoder.readChangesetId(),
        decoder.readVarint(),
        decoder.readList(Land::readFrom),
        type != 0x03,
        type >= 0x0b,
        type == 0x19);
  }

  @Override
  public int getType() {
    return hasSquash ? 0x19 : usesChangeRules ? 0x0b : indexesDrafts ? 0x06 : 0x03;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder
        .writeDigest(expectedTip.digest())
        .writeVarint(collectionCount)
        .writeList(lands, Land::writeTo);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    if (!isValid(context.getStorage(), context.getSummary())) {
      return Outcome.REJECTED;
    }
    if (usesChangeRules) {
      context.getStorage().getMain().recordChangeRules(context.getBuffer());
    }
    return Outcome
        .UNKNOWN; // Its expected tip is stale: another leader may have landed its requests.
  }

  /**
   * Returns false after a collection, and if a land is that of a draft which was abandoned or has
   * landed on a branch. No batch in flight can change those, so the result does not depend on their
   * progress.
   */
  public boolean isValid(Storage storage, StateSummary summary) {
    return collectionCount == summary.collectionCount()
        && lands.stream()
            .flatMap(land -> land.changesets().stream())
            .flatMap(changeset -> listLandedDrafts(Changeset.decode(changeset), storage).stream())
            .map(storage.getDrafts()::findRow)
            .noneMatch(row -> row != null && isClosed(row, storage));
  }

  private static boolean isClosed(DraftIndex.Row draft, Storage storage) {
    return draft.state() == DraftState.ABANDONED
        || (draft.landedAs() != null
            && storage.getObjects().readChangeset(draft.landedAs()).isOnBranch());
  }

  /**
   * Returns the entry with only its first {@code maxCount} changesets, for a restore. A land that
   * loses some gets another key, since a retry must not be told that it succeeded.
   */
  public AdvanceCommand limitChangesets(long maxCount) {
    List<Land> keptLands = new ArrayList<>();
    long remainingCount = maxCount;
    for (Land land : lands) {
      int count = (int) Math.min(remainingCount, land.changesets().size());
      remainingCount -= count;
      if (count == land.changesets().size()) {
        keptLands.add(land);
      } else if (count > 0) {
        keptLands.add(
            new Land(
                Digest.compute(land.key().toBytes()),
                land.fingerprint(),
                land.changesets().subList(0, count),
                land.objects(),
                land.stagedEdits().stream().limit(count).toList()));
      }
    }
    return new AdvanceCommand(
        expectedTip, collectionCount, keptLands, indexesDrafts, usesChangeRules, hasSquash);
  }

  /** Returns the drafts that land as {@code changeset}, lowest first. */
  public List<ChangesetId> listLandedDrafts(Changeset changeset, Storage storage) {
    return new ChangeRules(storage).listLandedDrafts(changeset.description(), hasSquash);
  }

  @Override
  public Stream<StoredObject> streamObjects() {
    return lands.stream()
        .flatMap(land -> Stream.concat(land.changesets().stream(), land.objects().stream()));
  }

  /**
   * One request. Replicas derive its trees.
   *
   * @param key the digest of the subject and the idempotency key
   * @param objects the blobs and file list pages that no earlier entry stored
   * @param stagedEdits one for each changeset of a large land; otherwise empty
   */
  public record Land(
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
          decoder.readList(StoredObject::readFrom),
          decoder.readList(StoredObject::readFrom),
          decoder.readList(input ->
              new StagedEdit(new TreeId(input.readDigest()), new TreeId(input.readDigest()))));
    }
  }
}
