package dev.piton.mcp;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandReplays;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.RefName;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Resolution;
import dev.piton.client.PitonClient;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tools that create, rebase and land drafts. Thread-safe. */
record WriteTools(PitonClient client, String defaultAuthor) {
  private static final int MAX_LISTED_COUNT = 100;

  private record Draft(ChangesetId changeset) {}

  private record Landing(ChangesetId changeset, @Nullable Long sequence, boolean replayed) {}

  /**
   * The base is an id, since edits of what was read at an earlier main would overwrite later lands.
   */
  Object proposeChange(Arguments arguments) {
    Revision revision = Revision.parse(arguments.getText("base"));
    if (!(revision instanceof Revision.Id)
        && !(revision instanceof Revision.Branch && !revision.isMoving())) {
      throw PitonException.invalidRequest(
          "base=" + revision + " is not the changeset of an earlier result");
    }
    ChangesetId base = revision.resolveId(client);
    List<Arguments> edits = arguments.getObjects("files");
    FileEdits parser = new FileEdits(client, List.of(base), edits);
    List<FileEdit> files =
        edits.stream()
            .map(edit ->
                parser.parseEdit(
                    edit,
                    () -> ReadTools.findFile(client, base, FileEdits.getSourcePath(edit)).blob()))
            .toList();
    Change change =
        new Change(
            base,
            requireNonNullElse(arguments.findText("author"), defaultAuthor),
            arguments.getText("message"),
            files,
            arguments.getPaths("require_unchanged"));
    return new Draft(
        client.createDraft(client.getCaller(), change.withBranch(revision.findBranch())));
  }

  Object rebaseDraft(Arguments arguments) {
    ChangesetId draft = ChangesetId.parse(arguments.getText("draft"));
    Revision onto =
        arguments.findText("onto") != null
            ? arguments.getRevision("onto")
            : Revision.ofTip(client.readChangeset(draft).findBranch());
    List<Resolution> resolutions = parseResolutions(arguments, onto);
    try {
      return new Draft(
          client.rebaseDraft(client.getCaller(), draft, onto, resolutions, AuthorRights.DEFAULT));
    } catch (ConflictException e) {
      return Failure.of(
          "conflict",
          "read each conflict's merged blob, and call rebase again with this onto and one resolution for each path",
          Map.of(
              "onto",
              e.getOntoRevision().toString(),
              "draft",
              requireNonNull(e.getDraft()),
              "conflict_count",
              e.getConflicts().size(),
              "conflicts",
              e.getConflicts().stream().limit(MAX_LISTED_COUNT).toList()));
    }
  }

  /** A resolved file takes an omitted mode from either side. */
  private List<Resolution> parseResolutions(Arguments arguments, Revision onto) {
    List<Arguments> edits = arguments.getObjects("resolutions");
    if (edits.isEmpty()) {
      return List.of();
    }
    List<ChangesetId> sides =
        Stream.concat(
                Stream.concat(edits.stream(), Stream.of(arguments))
                    .map(WriteTools::findDraft)
                    .filter(Objects::nonNull),
                Stream.of(onto.resolveId(client)))
            .distinct()
            .toList();
    FileEdits parser = new FileEdits(client, sides, edits);
    return edits.stream()
        .map(edit ->
            new Resolution(
                findDraft(edit),
                parser.parseEdit(
                    edit, () -> client.findBlob(BlobId.parse(edit.getText("merged"))))))
        .toList();
  }

  private static @Nullable ChangesetId findDraft(Arguments arguments) {
    String draft = arguments.findText("draft");
    return draft == null ? null : ChangesetId.parse(draft);
  }

  /** The idempotency key follows from the arguments, so a repeated call lands nothing twice. */
  Object landDraft(Arguments arguments) {
    ChangesetId draft = ChangesetId.parse(arguments.getText("draft"));
    String squashMessage = arguments.findText("squash_message");
    String key =
        "mcp-"
            + draft
            + (squashMessage == null
                ? ""
                : "-" + Digest.compute(FileEdits.encodeText(squashMessage)));
    String branch = client.readChangeset(draft).findBranch();
    LandRequest request =
        new LandRequest.OfDraft(key, draft, List.of(), List.of(), squashMessage).withBranch(branch);
    return switch (LandReplays.sendLand(client, client.getCaller(), request, false)) {
      case LandResult.Landed landed ->
          new Landing(landed.changeset(), landed.findSequence(), landed.isReplayed());
      case LandResult.Conflict conflict ->
          Failure.of(
              "conflict",
              RefName.describeTarget(branch)
                  + " has changed these paths since the draft's base; call rebase, and land its result",
              Map.of("paths", conflict.paths().stream().limit(MAX_LISTED_COUNT).toList()));
      case LandResult.Unknown unknown ->
          Failure.of(
              "unavailable",
              "the outcome is unknown; repeat this call: " + unknown.reason(),
              Map.of("landed", "unknown"));
    };
  }
}
