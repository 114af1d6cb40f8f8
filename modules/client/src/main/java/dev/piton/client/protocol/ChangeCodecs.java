package dev.piton.client.protocol;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.model.Codec;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import java.util.List;

/** The binary forms of changes and lands. */
final class ChangeCodecs {
  /** Of a draft. A sender before release 0.7.0 omits the lineage. */
  static final Codec<Change> CHANGE =
      new Codec<>(
          (change, encoder) -> {
            writeChange(change, encoder);
            if (change.lineage() != null) {
              change.lineage().writeTo(encoder);
            }
          },
          decoder ->
              readChange(decoder)
                  .withLineage(decoder.hasRemaining() ? Lineage.readFrom(decoder) : null));

  static final Codec<LandRequest> LAND_REQUEST =
      new Codec<>(ChangeCodecs::writeRequest, ChangeCodecs::readRequest);
  static final Codec<LandResult> LAND_RESULT =
      new Codec<>(ChangeCodecs::writeResult, ChangeCodecs::readResult);

  private ChangeCodecs() {}

  private static void writeChange(Change change, Encoder encoder) {
    encoder
        .writeDigest(change.base().digest())
        .writeString(change.author())
        .writeString(change.message());
    encoder
        .writeList(change.files(), FileEdit::writeTo)
        .writeList(change.requireUnchanged(), (path, output) -> output.writePath(path));
  }

  private static Change readChange(Decoder decoder) {
    return new Change(
        decoder.readChangesetId(),
        decoder.readString(),
        decoder.readString(),
        decoder.readList("files count", Limits.MAX_CHANGE_FILE_COUNT, FileEdit::readFrom),
        readRequiredPaths(decoder));
  }

  private static List<RepositoryPath> readRequiredPaths(Decoder decoder) {
    return decoder.readList(
        "require_unchanged count", Limits.MAX_CHANGE_FILE_COUNT, Decoder::readPath);
  }

  private static void writeRequest(LandRequest request, Encoder encoder) {
    writeContent(request, encoder.writeString(request.idempotencyKey()));
  }

  private static void writeContent(LandRequest request, Encoder encoder) {
    switch (request) {
      case LandRequest.OnBranch land ->
          writeContent(land.request(), encoder.writeByte(6).writeString(land.branch()));
      case LandRequest.OfChange land -> writeChange(land.change(), encoder.writeByte(0));
      case LandRequest.OfDraft land when land.squashMessage() != null ->
          writeConditions(land, encoder.writeByte(5)).writeString(land.squashMessage());
      case LandRequest.OfDraft land when !land.requireOpen().isEmpty() ->
          writeConditions(land, encoder.writeByte(4));
      case LandRequest.OfDraft land when land.requireUnchanged().isEmpty() ->
          encoder.writeByte(1).writeDigest(land.draft().digest());
      case LandRequest.OfDraft land ->
          encoder
              .writeByte(3)
              .writeDigest(land.draft().digest())
              .writeList(land.requireUnchanged(), (path, output) -> output.writePath(path));
      case LandRequest.OfImport land ->
          encoder
              .writeByte(2)
              .writeDigest(land.expectedTip().digest())
              .writeList(land.commits(), ImportedCommit::writeTo);
    }
  }

  private static Encoder writeConditions(LandRequest.OfDraft land, Encoder encoder) {
    return encoder
        .writeDigest(land.draft().digest())
        .writeList(land.requireUnchanged(), (path, output) -> output.writePath(path))
        .writeList(land.requireOpen(), (id, output) -> output.writeDigest(id.digest()));
  }

  private static LandRequest readRequest(Decoder decoder) {
    String key = decoder.readString();
    int type = decoder.readByte();
    return type == 6
        ? new LandRequest.OnBranch(
            decoder.readString(), readContent(key, decoder.readByte(), decoder))
        : readContent(key, type, decoder);
  }

  private static LandRequest readContent(String key, int type, Decoder decoder) {
    return switch (type) {
      case 0 -> new LandRequest.OfChange(key, readChange(decoder));
      case 1 -> new LandRequest.OfDraft(key, decoder.readChangesetId());
      case 2 ->
          new LandRequest.OfImport(
              key, decoder.readChangesetId(), decoder.readList(ImportedCommit::readFrom));
      case 3 -> new LandRequest.OfDraft(key, decoder.readChangesetId(), readRequiredPaths(decoder));
      case 4, 5 ->
          new LandRequest.OfDraft(
              key,
              decoder.readChangesetId(),
              readRequiredPaths(decoder),
              decoder.readList(
                  "require_open count", Limits.MAX_STACK_DRAFT_COUNT, Decoder::readChangesetId),
              type == 5 ? decoder.readString() : null);
      default -> throw new CorruptDataException("a land request has an unknown type");
    };
  }

  private static void writeResult(LandResult result, Encoder encoder) {
    switch (result) {
      case LandResult.Landed landed ->
          encoder
              .writeByte(landed.isReplayed() ? 3 : 0)
              .writeDigest(landed.changeset().digest())
              .writeVarint(landed.sequence());
      case LandResult.Conflict conflict ->
          encoder
              .writeByte(1)
              .writeList(conflict.paths(), (path, output) -> output.writePath(path));
      case LandResult.Unknown unknown -> encoder.writeByte(2).writeString(unknown.reason());
    }
  }

  private static LandResult readResult(Decoder decoder) {
    return switch (decoder.readByte()) {
      case 0 -> new LandResult.Landed(decoder.readChangesetId(), decoder.readVarint());
      case 1 -> new LandResult.Conflict(decoder.readList(Decoder::readPath));
      case 2 -> new LandResult.Unknown(decoder.readString());
      case 3 -> new LandResult.Landed(decoder.readChangesetId(), decoder.readVarint(), true);
      default -> throw new CorruptDataException("a land result has an unknown type");
    };
  }
}
