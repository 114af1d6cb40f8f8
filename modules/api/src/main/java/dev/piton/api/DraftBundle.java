package dev.piton.api;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.FileList;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.List;

/**
 * The id of a draft, with its changeset and the pages of its file list, which its author reads
 * next. The objects only save a fetch: any of them may be missing, and none is verified yet.
 */
public record DraftBundle(ChangesetId draft, List<StoredObject> objects) {
  /** A longer list is left out, since the caches do not charge a request for its response. */
  private static final int MAX_FILE_COUNT = 256;

  /** Throws no error of {@code source}, because an error would deny that the draft exists. */
  static DraftBundle readBundle(ObjectSource source, ChangesetId draft) {
    List<StoredObject> objects = new ArrayList<>();
    try {
      objects.add(source.readObject(draft));
      FileList files = Changeset.decode(objects.getFirst()).files();
      if (files.getFileCount() <= MAX_FILE_COUNT) {
        files.pages().forEach(page -> objects.add(source.readObject(page.id())));
      }
    } catch (PitonException _) {
      // The author's own read reports the error if it recurs.
    }
    return new DraftBundle(draft, objects);
  }

  public void writeTo(Encoder encoder) {
    encoder.writeDigest(draft.digest()).writeList(objects, StoredObject::writeTo);
  }

  public static DraftBundle readFrom(Decoder decoder) {
    return new DraftBundle(decoder.readChangesetId(), decoder.readList(StoredObject::readFrom));
  }
}
