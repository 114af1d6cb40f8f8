package dev.piton.server.change;

import static dev.piton.server.change.JsonReader.requireField;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.RefName;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.Resolution;
import dev.piton.api.query.Rewrites;
import dev.piton.client.protocol.ContentUploader;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.HeapSizes;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Parses the JSON body of a land, a draft or a rebase. An instance parses one request. */
public final class ChangeParser {
  /** Longer than every id and mode, so that the error for a wrong one can quote it. */
  private static final int MAX_WORD_BYTES = 4096;

  private final JsonReader reader;
  private final ContentUploader uploader;
  private @Nullable ChangesetId base;
  private @Nullable ChangesetId draft;
  private @Nullable String idempotencyKey;
  private @Nullable String author;
  private @Nullable String message;
  private @Nullable List<FileEdit> files;
  private List<RepositoryPath> requireUnchanged = List.of();
  private List<ChangesetId> requireOpen = List.of();
  private @Nullable Revision onto;
  private @Nullable String branch;
  private AuthorRights rights = AuthorRights.DEFAULT;
  private boolean isSquash;
  private @Nullable List<Resolution> resolutions;

  /** The request of a rebase, or of a cherry-pick of the changeset {@code draft}. */
  public record Rebase(
      ChangesetId draft, Revision onto, List<Resolution> resolutions, AuthorRights rights) {}

  private ChangeParser(JsonReader reader, ContentUploader uploader) {
    this.reader = reader;
    this.uploader = uploader;
  }

  /** Uploads large contents to {@code repository}; the result refers to them by id. */
  public static LandRequest parseLand(InputStream body, Repository repository, Caller caller)
      throws IOException {
    ChangeParser parser =
        parseRequest(body, new ContentUploader(repository, caller), ChangeParser::readLandField);
    String key = requireField("idempotency_key", parser.idempotencyKey);
    if (parser.draft == null) {
      if (!parser.requireOpen.isEmpty() || parser.isSquash) {
        throw PitonException.invalidRequest(
            (parser.isSquash ? "squash" : "require_open") + " needs the field draft");
      }
      return new LandRequest.OfChange(key, parser.finishChange()).withBranch(parser.branch);
    }
    if (parser.base != null
        || parser.files != null
        || parser.author != null
        || (parser.message != null && !parser.isSquash)) {
      throw PitonException.invalidRequest(
          "draft="
              + parser.draft
              + " cannot be combined with base, files, author or message; only squash=true takes a message");
    }
    return new LandRequest.OfDraft(
            key,
            parser.draft,
            parser.requireUnchanged,
            parser.requireOpen,
            parser.isSquash ? requireField("message", parser.message) : null)
        .withBranch(parser.branch);
  }

  /** As {@link #parseLand}, for a change that needs no key. */
  public static Change parseDraft(InputStream body, Repository repository, Caller caller)
      throws IOException {
    ChangeParser parser =
        parseRequest(body, new ContentUploader(repository, caller), ChangeParser::readField);
    if (parser.draft != null) {
      throw JsonReader.createUnknownFieldError("draft");
    }
    return parser.finishChange().withBranch(parser.branch);
  }

  /** As {@link #parseLand}, for a rebase. */
  public static Rebase parseRebase(InputStream body, Repository repository, Caller caller)
      throws IOException {
    ChangeParser parser =
        parseRequest(body, new ContentUploader(repository, caller), ChangeParser::readRebaseField);
    ChangesetId draft = requireField("draft", parser.draft);
    return parser.finishRebase(
        draft,
        parser.onto != null
            ? parser.onto
            : Revision.ofTip(repository.readChangeset(draft).findBranch()));
  }

  /** As {@link #parseLand}, for a cherry-pick. */
  public static Rebase parseCherryPick(InputStream body, Repository repository, Caller caller)
      throws IOException {
    ChangeParser parser =
        parseRequest(
            body, new ContentUploader(repository, caller), ChangeParser::readCherryPickField);
    return parser.finishRebase(
        requireField("changeset", parser.draft), requireField("onto", parser.onto));
  }

  private Rebase finishRebase(ChangesetId source, Revision target) {
    if (resolutions == null) {
      return new Rebase(source, target, List.of(), rights);
    }
    Rewrites.checkPinned(target);
    uploader.flushBatch();
    return new Rebase(source, target, resolutions, rights);
  }

  private void readCherryPickField(String field) {
    switch (field) {
      case "changeset" -> draft = readChangesetId(field);
      case "onto", "resolutions" -> readRebaseField(field);
      default -> throw JsonReader.createUnknownFieldError(field);
    }
  }

  private static ChangeParser parseRequest(
      InputStream body, ContentUploader uploader, BiConsumer<ChangeParser, String> fieldReader)
      throws IOException {
    return JsonReader.readDocument(
        body,
        reader -> {
          ChangeParser parser = new ChangeParser(reader, uploader);
          reader.readObject("request", field -> fieldReader.accept(parser, field));
          return parser;
        });
  }

  /** Parses the id in {@code field}; the error names the field. */
  public static Digest parseId(String field, String text) {
    try {
      return Digest.parse(text);
    } catch (PitonException e) {
      throw new PitonException(e.getCode(), field + ": " + e.getMessage(), e);
    }
  }

  private void readLandField(String field) {
    if (field.equals("require_open")) {
      requireOpen =
          reader.readArray(field, Limits.MAX_STACK_DRAFT_COUNT, () -> readChangesetId(field));
    } else if (field.equals("squash")) {
      isSquash = reader.readBoolean(field);
    } else {
      readField(field);
    }
  }

  private ChangesetId readChangesetId(String field) {
    return new ChangesetId(parseId(field, reader.readText(field, MAX_WORD_BYTES)));
  }

  private void readRebaseField(String field) {
    switch (field) {
      case "draft" -> readField(field);
      case "onto" -> onto = Revision.parse(reader.readTextOrNumber(field));
      case "as_author" ->
          rights = reader.readBoolean(field) ? AuthorRights.RESTORE : AuthorRights.NONE;
      case "resolutions" ->
          resolutions =
              reader.readArray(
                  field, Limits.MAX_CHANGE_FILE_COUNT, () -> new FileParser().readResolution());
      default -> throw JsonReader.createUnknownFieldError(field);
    }
  }

  private List<FileEdit> readFiles(String field) {
    return reader.readArray(
        field, Limits.MAX_CHANGE_FILE_COUNT, () -> chargeEdit(new FileParser().readFile()));
  }

  private static RepositoryPath chargePath(RepositoryPath path) {
    RequestContext.getCurrent().addParsedPath(path);
    return path;
  }

  private static FileEdit chargeEdit(FileEdit edit) {
    chargePath(edit.path());
    if (edit instanceof FileEdit.Write write) {
      RequestContext.getCurrent()
          .addParsedBytes(
              write.content() instanceof FileEdit.Inline(byte[] bytes)
                  ? HeapSizes.ARRAY_OVERHEAD_BYTES + 2L * bytes.length
                  : HeapSizes.ID_BYTES + Digest.SIZE_BYTES);
      if (write.copyFrom() != null) {
        chargePath(write.copyFrom());
      }
    }
    return edit;
  }

  private void readField(String field) {
    switch (field) {
      case "base" -> base = readChangesetId(field);
      case "branch" -> branch = RefName.parseBranch(reader.readText(field, MAX_WORD_BYTES));
      case "draft" -> draft = readChangesetId(field);
      case "idempotency_key" ->
          idempotencyKey = reader.readText(field, Limits.MAX_IDEMPOTENCY_KEY_BYTES);
      case "author" -> author = reader.readText(field, Limits.MAX_AUTHOR_BYTES);
      case "message" -> message = reader.readText(field, Limits.MAX_MESSAGE_BYTES);
      case "files" -> files = readFiles(field);
      case "require_unchanged" ->
          requireUnchanged =
              reader.readArray(
                  field,
                  Limits.MAX_CHANGE_FILE_COUNT,
                  () ->
                      chargePath(
                          RepositoryPath.parseSelector(
                              reader.readText(field, Limits.MAX_PATH_BYTES + "./".length() + 1))));
      default -> throw JsonReader.createUnknownFieldError(field);
    }
  }

  private Change finishChange() {
    Change change =
        new Change(
            requireField("base", base),
            requireField("author", author),
            requireField("message", message),
            requireField("files", files),
            requireUnchanged);
    uploader.flushBatch();
    return change;
  }

  /** One element of {@code files}. */
  private final class FileParser {
    private @Nullable RepositoryPath path;
    private @Nullable RepositoryPath copyFrom;
    private @Nullable FileMode mode;
    private @Nullable ContentBuffer content;
    private @Nullable String blob;
    private boolean isDelete;
    private int sourceCount;
    private @Nullable ChangesetId resolvedDraft;

    FileEdit readFile() {
      reader.readObject("an element of files", this::readFileField);
      return finishFile();
    }

    Resolution readResolution() {
      reader.readObject(
          "an element of resolutions",
          field -> {
            if (field.equals("draft")) {
              resolvedDraft = readChangesetId(field);
              RequestContext.getCurrent().addParsedBytes(HeapSizes.ID_BYTES + Digest.SIZE_BYTES);
            } else {
              readFileField(field);
            }
          });
      return new Resolution(resolvedDraft, chargeEdit(finishFile()));
    }

    private FileEdit finishFile() {
      RepositoryPath filePath = requireField("path", path);
      if (sourceCount != 1) {
        throw createError(
            filePath, "needs exactly one of content, content_base64, blob and delete");
      }
      if (isDelete) {
        if (copyFrom != null) {
          throw createError(filePath, "has both delete and copy_from");
        }
        return new FileEdit.Delete(filePath);
      }
      if (mode == FileMode.DIRECTORY || (mode == FileMode.SUBMODULE && blob == null)) {
        throw createError(filePath, "cannot have content with mode=" + mode.getWireName());
      }
      return new FileEdit.Write(filePath, createContent(), mode, copyFrom);
    }

    private FileEdit.Content createContent() {
      if (blob == null) {
        return requireNonNull(content).getSizeBytes() > Limits.MAX_OBJECT_BYTES
            ? uploader.uploadStream(content.computeId(), content::openStream)
            : uploader.addContent(content.toByteArray());
      }
      return mode == FileMode.SUBMODULE
          ? new FileEdit.Submodule(new GitCommitId(blob))
          : new FileEdit.Uploaded(new BlobId(parseId("blob", blob)));
    }

    private void readFileField(String field) {
      switch (field) {
        case "path" -> path = RepositoryPath.of(reader.readText(field, Limits.MAX_PATH_BYTES));
        case "copy_from" ->
            copyFrom = RepositoryPath.of(reader.readText(field, Limits.MAX_PATH_BYTES));
        case "mode" -> mode = FileMode.parse(reader.readText(field, MAX_WORD_BYTES));
        case "content", "content_base64" -> {
          content = field.equals("content") ? reader.readUtf8(field) : reader.readBase64(field);
          sourceCount++;
        }
        case "blob" -> {
          blob = reader.readText(field, MAX_WORD_BYTES);
          sourceCount++;
        }
        case "delete" -> {
          isDelete = reader.readBoolean(field);
          sourceCount += isDelete ? 1 : 0;
        }
        default -> throw JsonReader.createUnknownFieldError(field);
      }
    }

    private static PitonException createError(RepositoryPath path, String problem) {
      return PitonException.invalidRequest(
          "path=" + PitonException.quoteValue(path.toString()) + " " + problem);
    }
  }
}
