package dev.piton.store.entry;

import dev.piton.api.MergeSources;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.util.List;

/** Links the sources of conflicts to their merged blobs. */
public record RecordMergesCommand(List<MergeSources> merges) implements StoreCommand {
  static RecordMergesCommand readFrom(int type, Decoder decoder) {
    return new RecordMergesCommand(decoder.readList(MergeSources::readFrom));
  }

  @Override
  public int getType() {
    return 0x60;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder.writeList(merges, MergeSources::writeTo);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    merges.forEach(
        merge -> context.getStorage().getPolicies().addMergeLinks(context.getBuffer(), merge));
    return Outcome.APPLIED;
  }
}
