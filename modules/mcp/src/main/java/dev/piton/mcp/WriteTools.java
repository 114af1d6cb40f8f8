package dev.piton.mcp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Blobs;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandReplays;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Resolution;
import dev.piton.client.PitonClient;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The tools that create, rebase and land drafts. Thread-safe. */
record WriteTools(PitonClient client, String defaultAuthor) {
  private static final int MAX_LISTED_COUNT = 100;

  private record Draft(ChangesetId changeset) {}

  private record Landing(ChangesetId changeset, long sequence, boolean replayed) {}

  /**
   * The base is an id, since edits of what was read at an earlier main would overwrite later lands.
   */
  Object proposeChange(Arguments arguments) {
    ChangesetId base = ChangesetId.parse(arguments.getText("base"));
    List<FileEdit> files =
        arguments.getObjects("files").stream()
            .map(file -> parseEdit(file, () -> ReadTools.findFile(client, base, file.getPath())))
            .toList();
    Change change =
        new Change(
            base,
            requireNonNullElse(arguments.findText("author"), defaultAuthor),
            arguments.getText("message"),
            files,
            arguments.getPaths("require_unchanged"));
    return new Draft(client.createDraft(client.getCaller(), change));
  }

  private FileEdit parseEdit(Arguments file, Supplier<BlobRef> original) {
    RepositoryPath path = file.getPath();
    String content = file.findText("content");
    List<Arguments> replacements = file.getObjects("replace");
    if (Stream.of(content != null, file.getFlag("delete"), !replacements.isEmpty())
            .filter(isSet -> isSet)
            .count()
        != 1) {
      throw createEditError(path, "needs exactly one of content, replace and delete");
    }
    if (file.getFlag("delete")) {
      return new FileEdit.Delete(path);
    }
    String source = file.findText("copy_from");
    return new FileEdit.Write(
        path,
        new FileEdit.Inline(
            content != null
                ? encodeText(content)
                : replaceTexts(path, original.get(), replacements)),
        file.findText("executable") == null
            ? null
            : file.getFlag("executable") ? FileMode.EXECUTABLE : FileMode.FILE,
        source == null ? null : RepositoryPath.parseSelector(source));
  }

  private static byte[] encodeText(String text) {
    Utf8.countBytes("text", text); // Rejects an unpaired surrogate.
    return text.getBytes(UTF_8);
  }

  /** Works on bytes, so that the rest of a file in any encoding stays as it is. */
  private byte[] replaceTexts(RepositoryPath path, BlobRef blob, List<Arguments> replacements) {
    Limits.checkLimit("edited file size_bytes", blob.sizeBytes(), Limits.MAX_BLAME_BYTES);
    String bytes = new String(Blobs.readBytes(client, blob), ISO_8859_1);
    for (Arguments replacement : replacements) {
      String oldBytes = new String(encodeText(replacement.getText("old")), ISO_8859_1);
      int index = bytes.indexOf(oldBytes);
      if (index < 0 || bytes.indexOf(oldBytes, index + 1) >= 0) {
        throw createEditError(
            path,
            (index >= 0 ? "has more than one " : "has no ")
                + PitonException.quoteValue(replacement.getText("old"))
                + (bytes.contains("\r\n") ? "; its lines end with CRLF" : ""));
      }
      bytes =
          bytes.substring(0, index)
              + new String(encodeText(replacement.getText("new")), ISO_8859_1)
              + bytes.substring(index + oldBytes.length());
    }
    return bytes.getBytes(ISO_8859_1);
  }

  private static PitonException createEditError(RepositoryPath path, String reason) {
    return PitonException.invalidRequest(
        "path=" + PitonException.quoteValue(path.toString()) + " " + reason);
  }

  Object rebaseDraft(Arguments arguments) {
    List<Resolution> resolutions = new ArrayList<>();
    for (Arguments file : arguments.getObjects("resolutions")) {
      String draft = file.findText("draft");
      resolutions.add(
          new Resolution(
              draft == null ? null : ChangesetId.parse(draft),
              parseEdit(file, () -> client.findBlob(BlobId.parse(file.getText("merged"))))));
    }
    try {
      return new Draft(
          client.rebaseDraft(
              client.getCaller(),
              ChangesetId.parse(arguments.getText("draft")),
              arguments.getRevision("onto"),
              resolutions,
              AuthorRights.DEFAULT));
    } catch (ConflictException e) {
      return Failure.of(
          "conflict",
          "read each conflict's merged blob, and call rebase again with this onto and one resolution for each path",
          Map.of(
              "onto",
              e.getOnto(),
              "draft",
              requireNonNull(e.getDraft()),
              "conflict_count",
              e.getConflicts().size(),
              "conflicts",
              e.getConflicts().stream().limit(MAX_LISTED_COUNT).toList()));
    }
  }

  /** The idempotency key follows from the arguments, so a repeated call lands nothing twice. */
  Object landDraft(Arguments arguments) {
    ChangesetId draft = ChangesetId.parse(arguments.getText("draft"));
    String squashMessage = arguments.findText("squash_message");
    String key =
        "mcp-"
            + draft
            + (squashMessage == null ? "" : "-" + Digest.compute(encodeText(squashMessage)));
    LandRequest request = new LandRequest.OfDraft(key, draft, List.of(), List.of(), squashMessage);
    return switch (LandReplays.sendLand(client, client.getCaller(), request, false)) {
      case LandResult.Landed landed ->
          new Landing(landed.changeset(), landed.sequence(), landed.isReplayed());
      case LandResult.Conflict conflict ->
          Failure.of(
              "conflict",
              "main has changed these paths since the draft's base; call rebase, and land its result",
              Map.of("paths", conflict.paths().stream().limit(MAX_LISTED_COUNT).toList()));
      case LandResult.Unknown unknown ->
          Failure.of(
              "unavailable",
              "the outcome is unknown; repeat this call: " + unknown.reason(),
              Map.of("landed", "unknown"));
    };
  }
}
