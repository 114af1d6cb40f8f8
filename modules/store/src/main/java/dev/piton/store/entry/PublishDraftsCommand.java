package dev.piton.store.entry;

import dev.piton.api.DraftUpdate;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.store.storage.ChangeRules;
import dev.piton.store.storage.ChangeTable;
import dev.piton.store.storage.WriteRetention;

/**
 * Lists and drops the drafts of a rewrite by compare-and-swap: it is rejected unless each change
 * has its expected revision.
 *
 * @param separatesTargets as in {@link ChangeRules}; needs cluster version 8
 */
public record PublishDraftsCommand(DraftUpdate.Publish publish, boolean separatesTargets)
    implements StoreCommand {
  static PublishDraftsCommand readFrom(int type, Decoder decoder) {
    if (!(DraftUpdate.readFrom(decoder) instanceof DraftUpdate.Publish publish)) {
      throw new CorruptDataException("log entry type=" + type + " holds no publication");
    }
    return new PublishDraftsCommand(publish, type == 0x58);
  }

  @Override
  public int getType() {
    return separatesTargets ? 0x58 : 0x18;
  }

  @Override
  public void writeFields(Encoder encoder) {
    publish.writeTo(encoder);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    ChangeTable changes = new ChangeTable(context.getStorage());
    ChangeRules rules = new ChangeRules(context.getStorage(), separatesTargets);
    if (!changes.hasExpectedRevisions(publish) || rules.findRejection(publish) != null) {
      return Outcome.REJECTED;
    }
    context.updateDrafts(writer -> {
      rules.applyUpdate(writer, publish);
      changes.recordDrops(context.getBuffer(), writer, rules, publish);
    });
    return Outcome.APPLIED;
  }

  @Override
  public boolean isInSnapshot(WriteRetention snapshot) {
    return publish.replacements().stream().allMatch(each -> snapshot.hasListedDraft(each.draft()));
  }
}
