package dev.piton.store.entry;

import dev.piton.api.git.GitArchive;
import dev.piton.api.git.GitRecords;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.store.storage.GitTable;

/** Fixes the Git ids for ever, with or without an anchor. Only the first one has an effect. */
public record SealGitIdsCommand(GitRecords.Seal seal) implements StoreCommand {
  static SealGitIdsCommand readFrom(int type, Decoder decoder) {
    return new SealGitIdsCommand(
        new GitRecords.Seal(decoder.readOptional(GitArchive.Anchor::readFrom)));
  }

  @Override
  public int getType() {
    return 0x20;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder.writeOptional(seal.anchor(), GitArchive.Anchor::writeTo);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    GitTable table = context.getStorage().getGit();
    if (table.openRecords().findSeal() != null) {
      return Outcome.APPLIED;
    }
    if (seal.anchor() != null && !table.hasBlob(seal.anchor().ids())) {
      return Outcome.REJECTED;
    }
    GitRecords.encodeSeal(seal, table.createSink(context.getBuffer()));
    return Outcome.APPLIED;
  }
}
