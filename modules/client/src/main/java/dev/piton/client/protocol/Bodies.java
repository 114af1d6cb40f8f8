package dev.piton.client.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piton.api.FileEdit;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.query.Continuable;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Resolution;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.FileMode;
import dev.piton.model.ManifestId;
import dev.piton.model.PitonException;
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
  public record Landed(ChangesetId changeset, @Nullable Long sequence) {}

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

  /** The request of {@code POST /v1/cherry-pick}. {@code onto} is a revision. */
  public record CherryPick(ChangesetId changeset, String onto, @Nullable List<File> resolutions) {}

  /** A tag or a branch in {@code /v1/refs}. */
  public record ListedRef(String name, String kind, ChangesetId changeset) {
    public static ListedRef of(Ref ref) {
      return new ListedRef(ref.name().name(), ref.name().kind().getWireName(), ref.changeset());
    }
  }

  /** The response of {@code GET /v1/refs}. */
  public record RefPage(List<ListedRef> refs, @Nullable String next) implements Continuable {
    /** Reads a page of the refs of {@code kind}, or of both for null. */
    public static RefPage read(
        Repository repository, RefName.@Nullable Kind kind, PageRequest page) {
      int limit = Math.min(page.limit(), RefService.MAX_PAGE_SIZE - 1);
      RefName after = page.cursor() == null ? null : decodeCursor(page.cursor());
      List<Ref> refs =
          RefService.LIST.call(
              repository,
              new RefService.Query(kind == null ? "" : kind.getGitPrefix(), after, limit + 1));
      return new RefPage(
          refs.stream().limit(limit).map(ListedRef::of).toList(),
          refs.size() > limit
              ? Base64.getUrlEncoder()
                  .withoutPadding()
                  .encodeToString(Encoder.encodeAll(refs.get(limit - 1).name()::writeTo))
              : null);
    }

    private static RefName decodeCursor(String cursor) {
      try {
        return Decoder.decodeAll(Base64.getUrlDecoder().decode(cursor), RefName::readFrom);
      } catch (IllegalArgumentException | CorruptDataException _) {
        throw PitonException.invalidRequest(
            "cursor=" + PitonException.quoteValue(cursor) + " does not continue a list of refs");
      }
    }
  }
}
