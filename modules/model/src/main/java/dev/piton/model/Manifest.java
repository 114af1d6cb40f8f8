package dev.piton.model;

import java.util.List;

/**
 * The chunks of a large blob. Every chunk is a blob object, and all but the last have {@link
 * #CHUNK_BYTES}.
 */
public record Manifest(BlobId blob, long sizeBytes, List<BlobId> chunks) {
  public static final int CHUNK_BYTES = Limits.MAX_OBJECT_BYTES;
  private static final int VERSION = 1;

  public Manifest {
    chunks = List.copyOf(chunks);
    if (sizeBytes <= CHUNK_BYTES || chunks.size() != Math.ceilDiv(sizeBytes, CHUNK_BYTES)) {
      throw new IllegalArgumentException(
          "sizeBytes=" + sizeBytes + " does not agree with chunkCount=" + chunks.size());
    }
  }

  public StoredObject toObject() {
    Encoder encoder =
        new Encoder().writeByte(VERSION).writeDigest(blob.digest()).writeVarint(sizeBytes);
    encoder.writeList(chunks, (chunk, output) -> output.writeDigest(chunk.digest()));
    return StoredObject.create(ObjectKind.MANIFEST, encoder.toByteArray());
  }

  public static Manifest decode(StoredObject object) {
    return Decoder.decodeAll(
        object.decode(),
        decoder -> {
          decoder.readVersion("manifest", VERSION);
          return new Manifest(
              new BlobId(decoder.readDigest()),
              decoder.readVarint(),
              decoder.readList(input -> new BlobId(input.readDigest())));
        });
  }
}
