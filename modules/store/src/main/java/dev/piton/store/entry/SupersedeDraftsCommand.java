package dev.piton.store.entry;

import dev.piton.api.DraftState;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.util.List;

/** Supersedes those of {@code drafts} that are open: entries of earlier types left them so. */
public record SupersedeDraftsCommand(List<ChangesetId> drafts) implements StoreCommand {
  static SupersedeDraftsCommand readFrom(int type, Decoder decoder) {
    return new SupersedeDraftsCommand(decoder.readList(Decoder::readChangesetId));
  }

  @Override
  public int getType() {
    return 0x0d;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder.writeList(drafts, (id, output) -> output.writeDigest(id.digest()));
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    context.getStorage().getMain().recordChangeRules(context.getBuffer());
    context.updateDrafts(
        writer -> drafts.forEach(id -> writer.setState(id, DraftState.SUPERSEDED, null)));
    return Outcome.APPLIED;
  }
}
