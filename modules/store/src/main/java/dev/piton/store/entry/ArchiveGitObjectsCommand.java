package dev.piton.store.entry;

import dev.piton.api.git.GitArchive;
import dev.piton.api.git.GitRecords;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.store.storage.GitTable;
import java.util.List;

/** Archives the objects that are not archived yet, unless the content of one was collected. */
public record ArchiveGitObjectsCommand(List<GitArchive.Entry> entries) implements StoreCommand {
  static ArchiveGitObjectsCommand readFrom(int type, Decoder decoder) {
    return new ArchiveGitObjectsCommand(decoder.readList(GitArchive.Entry::readFrom));
  }

  @Override
  public int getType() {
    return 0x21;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder.writeList(entries, GitArchive.Entry::writeTo);
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    GitTable table = context.getStorage().getGit();
    GitRecords records = table.openRecords();
    for (GitArchive.Entry entry : entries) {
      if (!table.hasBlob(entry.content())) {
        return Outcome.REJECTED;
      }
      if (records.findArchived(entry.id()) == null) {
        GitRecords.encodeArchived(entry, table.createSink(context.getBuffer()));
      }
    }
    return Outcome.APPLIED;
  }
}
