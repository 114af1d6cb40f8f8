package dev.piton.store.entry;

import dev.piton.api.HistoryId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.store.storage.MainTable;
import dev.piton.store.storage.Storage;

/**
 * Gives the history a new id after a majority of the stores have lost their logs, so that caches
 * and watches treat the reused sequences and policy versions as after a restore.
 *
 * @param survivingIndex the last entry that outlasted the loss. An entry of this type after it has
 *     already covered that loss
 * @param sharedSequence main's tip at that entry
 */
public record ResumeHistoryCommand(long survivingIndex, long sharedSequence, HistoryId id)
    implements StoreCommand {
  static ResumeHistoryCommand readFrom(int type, Decoder decoder) {
    return new ResumeHistoryCommand(
        decoder.readVarint(), decoder.readVarint(), HistoryId.readFrom(decoder));
  }

  @Override
  public int getType() {
    return 0x50;
  }

  @Override
  public void writeFields(Encoder encoder) {
    id.writeTo(encoder.writeVarint(survivingIndex).writeVarint(sharedSequence));
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    Storage storage = context.getStorage();
    MainTable main = storage.getMain();
    if (main.readResumedIndex() > survivingIndex || !id.replacesHistory(main.readHistoryId())) {
      return Outcome.REJECTED;
    }
    main.recordResumption(context.getBuffer(), context.getIndex(), sharedSequence, id);
    storage.getDrafts().recordRestore(context.getBuffer(), context.getIndex(), id.toString());
    context.markSummaryChanged();
    return Outcome.APPLIED;
  }
}
