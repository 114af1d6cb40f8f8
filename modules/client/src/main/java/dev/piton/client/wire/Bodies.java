package dev.piton.client.wire;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.ManifestId;
import org.jspecify.annotations.Nullable;

/** The JSON bodies that are not query results. */
public final class Bodies {
  /**
   * The comment of a server-sent heartbeat, followed by the sequence through which the watch is
   * complete.
   */
  public static final String WATCH_HEARTBEAT_PREFIX = ": through ";

  private Bodies() {}

  /** The answer of {@code PUT /v1/blobs/{id}}. */
  public record Uploaded(BlobId blob, long size, @Nullable String manifest) {
    public static Uploaded of(BlobRef blob) {
      return new Uploaded(
          blob.id(), blob.sizeBytes(), blob.manifest() == null ? null : blob.manifest().toString());
    }

    public BlobRef toBlobRef() {
      return new BlobRef(blob, size, manifest == null ? null : ManifestId.parse(manifest));
    }
  }

  /** The answer of {@code POST /v1/land}, which is the same for every repetition. */
  public record Landed(ChangesetId changeset, long sequence) {}

  /** The answer of a request that creates a draft. */
  public record Created(ChangesetId changeset) {}

  /** The request of {@code POST /v1/rebase}. {@code onto} is a revision, by default main. */
  public record Rebase(ChangesetId draft, @Nullable String onto) {}

  /** The request of {@code POST /v1/revert}. {@code onto} is a revision, by default main. */
  public record Revert(ChangesetId changeset, @Nullable String onto, @Nullable String author) {}
}
