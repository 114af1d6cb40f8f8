package dev.piton.client.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piton.api.FileEdit;
import dev.piton.api.query.Resolution;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.ManifestId;
import dev.piton.model.RepositoryPath;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON bodies that are not query results. */
public final class Bodies {
  /**
   * The comment of a server-sent heartbeat, followed by the sequence through which the watch is
   * complete.
   */
  public static final String WATCH_HEARTBEAT_PREFIX = ": through ";

  private Bodies() {}

  /** The response of {@code PUT /v1/blobs/{id}}. */
  public record Uploaded(BlobId blob, long size, @Nullable String manifest) {
    public static Uploaded of(BlobRef blob) {
      return new Uploaded(
          blob.id(), blob.sizeBytes(), blob.manifest() == null ? null : blob.manifest().toString());
    }

    public BlobRef toBlobRef() {
      return new BlobRef(blob, size, manifest == null ? null : ManifestId.parse(manifest));
    }
  }

  /** The response of {@code POST /v1/land}, which is the same for every repetition. */
  public record Landed(ChangesetId changeset, long sequence) {}

  /** The response of a request that creates a draft. */
  public record Created(ChangesetId changeset) {}

  /** The request of {@code POST /v1/rebase}. {@code onto} is a revision, by default main. */
  public record Rebase(
      ChangesetId draft,
      @Nullable String onto,
      @Nullable List<File> resolutions,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean asAuthor) {}

  /** An element of a rebase's {@code resolutions}. */
  public record File(
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ChangesetId draft,
      RepositoryPath path,
      @Nullable String contentBase64,
      @Nullable String blob,
      boolean delete,
      @Nullable FileMode mode,
      @Nullable RepositoryPath copyFrom) {
    /** Passes inline content through {@code uploader}. */
    public static File of(Resolution resolution, ContentUploader uploader) {
      FileEdit edit = resolution.edit();
      if (!(edit instanceof FileEdit.Write write)) {
        return new File(resolution.draft(), edit.path(), null, null, true, null, null);
      }
      FileEdit.Content content =
          write.content() instanceof FileEdit.Inline(byte[] bytes)
              ? uploader.addContent(bytes)
              : write.content();
      return new File(
          resolution.draft(),
          write.path(),
          content instanceof FileEdit.Inline(byte[] bytes)
              ? Base64.getEncoder().encodeToString(bytes)
              : null,
          switch (content) {
            case FileEdit.Inline _ -> null;
            case FileEdit.Uploaded uploaded -> uploaded.id().toString();
            case FileEdit.Submodule submodule -> submodule.commit().toString();
          },
          false,
          content instanceof FileEdit.Submodule ? FileMode.SUBMODULE : write.mode(),
          write.copyFrom());
    }
  }

  /** The request of {@code POST /v1/revert}. {@code onto} is a revision, by default main. */
  public record Revert(ChangesetId changeset, @Nullable String onto, @Nullable String author) {}
}
