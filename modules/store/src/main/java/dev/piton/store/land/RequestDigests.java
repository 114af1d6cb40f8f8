package dev.piton.store.land;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import java.security.MessageDigest;

/** The stored identity of a land. Both digests are part of the storage format. */
final class RequestDigests {
  private RequestDigests() {}

  /** Keys belong to a subject. */
  static Digest computeKey(Caller caller, LandRequest request) {
    return computeKey(caller, request.idempotencyKey());
  }

  static Digest computeKey(Caller caller, String idempotencyKey) {
    return Digest.compute(
        new Encoder().writeString(caller.subject()).writeString(idempotencyKey).toByteArray());
  }

  /** Equal for two requests that mean the same, whether their content is inline or uploaded. */
  static Digest computeFingerprint(LandRequest request) {
    MessageDigest hasher = Digest.createHasher();
    Encoder header = new Encoder();
    switch (request) {
      case LandRequest.OnBranch land ->
          header
              .writeByte(6)
              .writeString(land.branch())
              .writeDigest(computeFingerprint(land.request()));
      case LandRequest.OfChange(String _, Change change) -> {
        header
            .writeByte(1)
            .writeDigest(change.base().digest())
            .writeString(change.author())
            .writeString(change.message());
        header.writeList(change.requireUnchanged(), (path, output) -> output.writePath(path));
      }
      case LandRequest.OfDraft land -> {
        if (land.squashMessage() != null) {
          header.writeByte(5).writeString(land.squashMessage());
        }
        if (!land.requireOpen().isEmpty()) {
          header
              .writeByte(4)
              .writeList(land.requireOpen(), (id, output) -> output.writeDigest(id.digest()));
        }
        header.writeByte(2).writeDigest(land.draft().digest());
        land.requireUnchanged().forEach(header::writePath);
      }
      case LandRequest.OfImport land ->
          header
              .writeByte(3)
              .writeDigest(land.expectedTip().digest())
              .writeList(land.commits(), ImportedCommit::writeTo);
    }
    hasher.update(header.toByteArray());
    if (request instanceof LandRequest.OfChange land) {
      land.change().files().forEach(edit -> hasher.update(encodeEdit(edit)));
    }
    return Digest.fromBytes(hasher.digest(), 0);
  }

  private static byte[] encodeEdit(FileEdit edit) {
    Encoder encoder = new Encoder().writePath(edit.path());
    if (!(edit instanceof FileEdit.Write write)) {
      return encoder.writeByte(0).toByteArray();
    }
    switch (write.content()) {
      case FileEdit.Inline inline ->
          encoder.writeByte(1).writeDigest(Digest.compute(inline.bytes()));
      case FileEdit.Uploaded uploaded -> encoder.writeByte(1).writeDigest(uploaded.id().digest());
      case FileEdit.Submodule submodule -> submodule.commit().writeTo(encoder.writeByte(2));
    }
    return encoder
        .writeOptional(write.mode(), (mode, output) -> output.writeString(mode.getWireName()))
        .writeOptional(write.copyFrom(), (path, output) -> output.writePath(path))
        .toByteArray();
  }
}
