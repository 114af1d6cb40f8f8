package dev.piton.store.entry;

import dev.piton.api.RefService;
import dev.piton.api.git.GitRecords;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.git.GitTag;
import dev.piton.store.storage.RefTable;
import dev.piton.store.storage.WriteRetention;

/** Creates a tag or a branch, unless its name is taken. Its writer reads the result back. */
public record CreateRefCommand(RefService.Creation creation) implements StoreCommand {
  static CreateRefCommand readFrom(int type, Decoder decoder) {
    return new CreateRefCommand(RefService.Creation.readFrom(decoder));
  }

  @Override
  public int getType() {
    return 0x28;
  }

  @Override
  public void writeFields(Encoder encoder) {
    creation.writeTo(encoder);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    RefTable refs = context.getStorage().getRefs();
    if (refs.findRef(creation.name()) == null && refs.findObstacle(creation.name()) == null) {
      GitTag annotation = creation.findTag();
      refs.setRef(context.getBuffer(), creation.name(), creation.changeset(), annotation);
      if (annotation != null) {
        GitRecords.encodeAnnotation(
            annotation.id(),
            creation.annotation(),
            context.getStorage().getGit().createSink(context.getBuffer()));
      }
    }
    return Outcome.APPLIED;
  }

  @Override
  public boolean isInSnapshot(WriteRetention snapshot) {
    return snapshot.hasRef(creation.name());
  }
}
