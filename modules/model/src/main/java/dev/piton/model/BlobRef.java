package dev.piton.model;

import org.jspecify.annotations.Nullable;

/**
 * Everything needed to read a blob.
 *
 * @param manifest present exactly if the blob exceeds one object, in which case no object has
 *     {@code id}
 */
public record BlobRef(BlobId id, long sizeBytes, @Nullable ManifestId manifest) {
  public BlobRef {
    Limits.checkLimit("blob size_bytes", sizeBytes, Limits.MAX_BLOB_BYTES);
    if (sizeBytes < 0 || (manifest != null) != (sizeBytes > Limits.MAX_OBJECT_BYTES)) {
      throw new IllegalArgumentException(
          "sizeBytes=" + sizeBytes + " does not agree with manifest=" + manifest);
    }
  }

  /** Returns the reference to a blob that is the single object {@code blob}. */
  public static BlobRef of(StoredObject blob) {
    return new BlobRef((BlobId) blob.id(), blob.getSizeBytes(), null);
  }

  /** Returns the object at which reading starts: the manifest, or else the blob itself. */
  public ObjectId getFirstObject() {
    return manifest == null ? id : manifest;
  }

  public void writeTo(Encoder encoder) {
    encoder.writeDigest(id.digest()).writeVarint(sizeBytes);
    if (manifest != null) {
      encoder.writeDigest(manifest.digest());
    }
  }

  public static BlobRef readFrom(Decoder decoder) {
    BlobId id = new BlobId(decoder.readDigest());
    long sizeBytes = decoder.readVarint();
    return new BlobRef(
        id,
        sizeBytes,
        sizeBytes > Limits.MAX_OBJECT_BYTES ? new ManifestId(decoder.readDigest()) : null);
  }
}
