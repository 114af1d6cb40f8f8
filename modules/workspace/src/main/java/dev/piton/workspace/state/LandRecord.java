package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.model.BlobId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import java.util.List;

/**
 * A land that a workspace sent. It is durable before it is sent, so that a later command can send
 * exactly the same request again.
 *
 * @param command the digest of the command's arguments; before release 0.3.0, its message
 * @param claims the digest of the token's claims in every attempt so far; empty if they differed or
 *     are unknown
 */
public record LandRecord(LandRequest request, String message, String command, String claims) {
  private static final int STACK = 0;
  private static final int CHANGE = 1;
  private static final int SQUASHED_STACK = 2;
  private static final int ON_BRANCH = 3;

  public LandRecord(LandRequest request, String message) {
    this(request, message, message, "");
  }

  public LandRecord withoutClaims() {
    return new LandRecord(request, message, command, "");
  }

  void writeTo(Encoder encoder) {
    encoder.writeString(message).writeString(request.idempotencyKey());
    if (request instanceof LandRequest.OnBranch land) {
      encoder.writeByte(ON_BRANCH).writeString(land.branch());
    }
    switch (request.withoutBranch()) {
      case LandRequest.OfDraft draft ->
          encoder
              .writeByte(draft.squashMessage() == null ? STACK : SQUASHED_STACK)
              .writeDigest(draft.draft().digest());
      case LandRequest.OfChange(String _, Change change) ->
          encoder
              .writeByte(CHANGE)
              .writeDigest(change.base().digest())
              .writeString(change.author())
              .writeList(change.files(), LandRecord::writeEdit)
              .writeList(change.requireUnchanged(), (path, output) -> output.writePath(path));
      case LandRequest.OfImport _, LandRequest.OnBranch _ ->
          throw new IllegalArgumentException("a workspace does not import");
    }
    encoder.writeString(command).writeString(claims);
  }

  static LandRecord readFrom(Decoder decoder) {
    LandRecord record = readVersion1(decoder);
    return new LandRecord(
        record.request, record.message, decoder.readString(), decoder.readString());
  }

  static LandRecord readVersion1(Decoder decoder) {
    String message = decoder.readString();
    String key = decoder.readString();
    int type = decoder.readByte();
    String branch = type == ON_BRANCH ? decoder.readString() : null;
    type = branch == null ? type : decoder.readByte();
    Decoder.check(type <= SQUASHED_STACK, "a land record has an unknown type");
    LandRequest request =
        type == CHANGE
            ? new LandRequest.OfChange(
                key,
                new Change(
                    decoder.readChangesetId(),
                    decoder.readString(),
                    message,
                    decoder.readList(LandRecord::readEdit),
                    decoder.readList(Decoder::readPath)))
            : new LandRequest.OfDraft(
                key,
                decoder.readChangesetId(),
                List.of(),
                List.of(),
                type == SQUASHED_STACK ? message : null);
    return new LandRecord(request.withBranch(branch), message);
  }

  private static void writeEdit(FileEdit edit, Encoder encoder) {
    encoder.writePath(edit.path()).writeBoolean(edit instanceof FileEdit.Write);
    if (edit instanceof FileEdit.Write write) {
      switch (write.content()) {
        case FileEdit.Inline inline -> encoder.writeBoolean(true).writeBytes(inline.bytes());
        case FileEdit.Uploaded uploaded ->
            encoder.writeBoolean(false).writeDigest(uploaded.id().digest());
        case FileEdit.Submodule _ ->
            throw new IllegalArgumentException("a workspace does not write submodules");
      }
      encoder
          .writeString(requireNonNull(write.mode()).getWireName())
          .writeOptional(write.copyFrom(), (path, output) -> output.writePath(path));
    }
  }

  private static FileEdit readEdit(Decoder decoder) {
    RepositoryPath path = decoder.readPath();
    return decoder.readBoolean()
        ? new FileEdit.Write(
            path,
            decoder.readBoolean()
                ? new FileEdit.Inline(decoder.readBytes())
                : new FileEdit.Uploaded(new BlobId(decoder.readDigest())),
            FileMode.parse(decoder.readString()),
            decoder.readOptional(Decoder::readPath))
        : new FileEdit.Delete(path);
  }
}
