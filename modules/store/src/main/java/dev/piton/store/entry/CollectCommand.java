package dev.piton.store.entry;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectId;
import dev.piton.store.storage.UploadTable;
import java.util.List;

/** Deletes uploads if the last applied entry is {@code expectedIndex}, and otherwise nothing. */
public record CollectCommand(long expectedIndex, List<ObjectId> uploads) implements StoreCommand {
  static CollectCommand readFrom(int type, Decoder decoder) {
    return new CollectCommand(decoder.readVarint(), decoder.readList(Decoder::readObjectId));
  }

  @Override
  public int getType() {
    return 0x04;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder.writeVarint(expectedIndex).writeList(uploads, (id, output) -> output.writeObjectId(id));
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    if (expectedIndex != context.getStorage().getMain().readAppliedIndex()) {
      return Outcome.REJECTED;
    }
    UploadTable table = context.getStorage().getUploads();
    uploads.forEach(id -> table.deleteUpload(context.getBuffer(), id));
    table.setCollectionCount(context.getBuffer(), context.getSummary().collectionCount() + 1);
    context.markSummaryChanged();
    return Outcome.APPLIED;
  }
}
