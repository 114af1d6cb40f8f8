package dev.piton.store.entry;

import dev.piton.api.DraftUpdate;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.store.storage.ChangeRules;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteRetention;

/**
 * Abandons or publishes drafts. Its writer reads the result from the index.
 *
 * @param usesChangeRules false only in an entry of an earlier release
 * @param separatesTargets as in {@link ChangeRules}; needs cluster version 8
 */
public record UpdateDraftsCommand(
    DraftUpdate update, boolean usesChangeRules, boolean separatesTargets) implements StoreCommand {
  public UpdateDraftsCommand(DraftUpdate update, boolean usesChangeRules) {
    this(update, usesChangeRules, false);
  }

  static UpdateDraftsCommand readFrom(int type, Decoder decoder) {
    return new UpdateDraftsCommand(DraftUpdate.readFrom(decoder), type != 0x07, type == 0x59);
  }

  @Override
  public int getType() {
    return separatesTargets ? 0x59 : usesChangeRules ? 0x0c : 0x07;
  }

  @Override
  public void writeFields(Encoder encoder) {
    update.writeTo(encoder);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    Storage storage = context.getStorage();
    if (usesChangeRules) {
      storage.getMain().recordChangeRules(context.getBuffer());
      context.updateDrafts(
          writer -> new ChangeRules(storage, separatesTargets).applyUpdate(writer, update));
    } else {
      storage.getMain().recordDraftUpdate(context.getBuffer());
      context.updateDrafts(writer -> writer.applyUpdate(update, storage.getObjects()));
    }
    return Outcome.APPLIED;
  }

  @Override
  public boolean isInSnapshot(WriteRetention snapshot) {
    return switch (update) {
      case DraftUpdate.Abandon abandon -> snapshot.hasAbandonedDraft(abandon.draft());
      case DraftUpdate.Publish publish ->
          publish.replacements().stream().allMatch(item -> snapshot.hasListedDraft(item.draft()));
    };
  }
}
