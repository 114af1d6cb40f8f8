package dev.piton.model;

import org.jspecify.annotations.Nullable;

/**
 * One file that a changeset touched.
 *
 * @param value the new file or submodule; null for a deletion
 */
public record FileChange(
    RepositoryPath path, @Nullable TreeValue value, @Nullable CopySource copySource) {
  /**
   * The file from which the new content was copied or renamed.
   *
   * @param changeset the changeset that holds the source; null for the parent
   */
  public record CopySource(RepositoryPath path, @Nullable ChangesetId changeset) {
    private void writeTo(Encoder encoder) {
      encoder
          .writePath(path)
          .writeOptional(changeset, (id, output) -> output.writeDigest(id.digest()));
    }

    private static CopySource readFrom(Decoder decoder) {
      return new CopySource(decoder.readPath(), decoder.readOptional(Decoder::readChangesetId));
    }
  }

  public FileChange {
    if (path.isRoot()) {
      throw PitonException.invalidRequest("path=\"\" does not name a file");
    }
    if (value instanceof TreeValue.Directory || (value == null && copySource != null)) {
      throw PitonException.invalidRequest(
          "path="
              + PitonException.quoteValue(path.toString())
              + " is a directory, or a deletion with a copy source");
    }
  }

  public boolean isDeletion() {
    return value == null;
  }

  public void writeTo(Encoder encoder) {
    encoder
        .writePath(path)
        .writeOptional(value, TreeValue::writeTo)
        .writeOptional(copySource, CopySource::writeTo);
  }

  /** Skips what {@link #readFrom} would read, without the cost of validating the path. */
  static void skip(Decoder decoder) {
    decoder.skipBytes();
    var _ = decoder.readOptional(TreeValue::readFrom);
    var _ = decoder.readOptional(CopySource::readFrom);
  }

  public static FileChange readFrom(Decoder decoder) {
    return new FileChange(
        decoder.readPath(),
        decoder.readOptional(TreeValue::readFrom),
        decoder.readOptional(CopySource::readFrom));
  }
}
