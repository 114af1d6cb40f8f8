package dev.piton.store.entry;

import dev.piton.api.DraftState;
import dev.piton.api.LandResult;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.StoredObject;
import dev.piton.store.storage.ChangeRules;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.MainTable;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores changesets off main, and moves a branch to the last by compare-and-swap. Their trees are
 * among the uploads and {@code objects}.
 *
 * @param branch must be at the first changeset's parent; null for imported commits that a later
 *     entry names
 * @param collectionCount as in {@link DraftCommand}
 * @param key null for an import, whose repetition gives the same changesets
 */
public record AdvanceBranchCommand(
    @Nullable String branch,
    long collectionCount,
    @Nullable Key key,
    List<StoredObject> changesets,
    List<StoredObject> objects)
    implements StoreCommand {
  /** The identity of a request, as in {@link AdvanceCommand.Land}. */
  public record Key(Digest digest, Digest fingerprint) {}

  static AdvanceBranchCommand readFrom(int type, Decoder decoder) {
    return new AdvanceBranchCommand(
        decoder.readOptional(Decoder::readString),
        decoder.readVarint(),
        decoder.readOptional(input -> new Key(input.readDigest(), input.readDigest())),
        decoder.readList(StoredObject::readFrom),
        decoder.readList(StoredObject::readFrom));
  }

  @Override
  public int getType() {
    return 0x29;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder
        .writeOptional(branch, (name, output) -> output.writeString(name))
        .writeVarint(collectionCount)
        .writeOptional(
            key, (value, output) -> output.writeDigest(value.digest).writeDigest(value.fingerprint))
        .writeList(changesets, StoredObject::writeTo)
        .writeList(objects, StoredObject::writeTo);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    Storage storage = context.getStorage();
    Map<ChangesetId, ChangesetId> landings = collectLandings(storage);
    if (collectionCount != context.getSummary().collectionCount()
        || (key != null && storage.getMain().findKeyRecord(key.digest) != null)
        || !hasExpectedTip(storage)
        || !landings.keySet().stream()
            .allMatch(draft -> canLand(storage.getDrafts().findRow(draft)))) {
      return Outcome.REJECTED;
    }
    WriteBuffer buffer = context.getBuffer();
    List<ChangesetId> ids = listIds();
    streamObjects().forEach(object -> storage.getObjects().addObject(buffer, object));
    storage.getReferences().addBranchChangesets(buffer, context.getIndex(), ids);
    if (branch != null) {
      storage.getRefs().setRef(buffer, RefName.ofBranch(branch), ids.getLast(), null);
    }
    if (key != null) {
      storage
          .getMain()
          .addKeyRecord(
              buffer,
              key.digest,
              new MainTable.KeyRecord(key.fingerprint, LandResult.Landed.ON_BRANCH, ids.getLast()));
    }
    context.updateDrafts(writer -> {
      landings.forEach((draft, landedAs) -> writer.setState(draft, DraftState.LANDED, landedAs));
      writer.supersedeLandedChanges();
    });
    return Outcome.APPLIED;
  }

  public List<ChangesetId> listIds() {
    return changesets.stream().map(object -> (ChangesetId) object.id()).toList();
  }

  private boolean hasExpectedTip(Storage storage) {
    if (branch == null) {
      return true;
    }
    Ref ref = storage.getRefs().findRef(RefName.ofBranch(branch));
    return ref != null && ref.changeset().equals(Changeset.decode(changesets.getFirst()).parent());
  }

  private static boolean canLand(DraftIndex.@Nullable Row draft) {
    return draft != null
        && (draft.state() == DraftState.OPEN || draft.state() == DraftState.SUPERSEDED);
  }

  /** Returns the changeset of each draft that lands, lowest first. */
  private Map<ChangesetId, ChangesetId> collectLandings(Storage storage) {
    Map<ChangesetId, ChangesetId> landings = new LinkedHashMap<>();
    for (StoredObject object : changesets) {
      new ChangeRules(storage)
          .listLandedDrafts(Changeset.decode(object).description(), true)
          .forEach(draft -> landings.put(draft, (ChangesetId) object.id()));
    }
    return landings;
  }

  @Override
  public Stream<StoredObject> streamObjects() {
    return Stream.concat(changesets.stream(), objects.stream());
  }
}
