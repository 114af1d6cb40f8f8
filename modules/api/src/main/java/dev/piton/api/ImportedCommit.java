package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Description;
import dev.piton.model.Encoder;
import dev.piton.model.FileList;

/**
 * A Git commit as a changeset without its position. It may touch no file. Its blobs, file list
 * pages and long message are uploaded first, and the store replaces the description's subject with
 * the caller's.
 */
public record ImportedCommit(Description description, FileList files) {
  public void writeTo(Encoder encoder) {
    description.writeTo(encoder);
    files.writeTo(encoder);
  }

  public static ImportedCommit readFrom(Decoder decoder) {
    return new ImportedCommit(Description.readFrom(decoder), FileList.readFrom(decoder));
  }
}
