package dev.piton.workspace.state;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code .piton/state}, whose presence marks a workspace as complete.
 *
 * @param generation identifies the index that lists {@code paths} at {@code base}
 * @param bootId the boot in which the files were written or last verified
 * @param unresolvedPaths local changes that need review before they are committed
 */
public record WorkspaceState(
    Base base,
    List<RepositoryPath> paths,
    long generation,
    BootId bootId,
    List<RepositoryPath> unresolvedPaths,
    PendingOperation operation) {
  private static final int VERSION = 1;

  /** Written only with a pending land, since a host also writes this file for older clients. */
  private static final int PENDING_LAND_VERSION = 2;

  /** Written only off main, so that an older client cannot land such a workspace on main. */
  private static final int BRANCH_VERSION = 3;

  public static WorkspaceState of(Base base, List<RepositoryPath> paths, long generation) {
    return new WorkspaceState(
        base, paths, generation, BootId.getCurrent(), List.of(), PendingOperation.NONE);
  }

  public static long createGeneration() {
    return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  }

  /** Returns a land that is not settled. */
  public @Nullable LandRecord pendingLand() {
    return operation.land();
  }

  public WorkspaceState withOperation(PendingOperation newOperation) {
    return new WorkspaceState(base, paths, generation, bootId, unresolvedPaths, newOperation);
  }

  public WorkspaceState withPendingLand(@Nullable LandRecord land) {
    return withOperation(new PendingOperation(land, operation.phase()));
  }

  public WorkspaceState withPhase(PendingOperation.Phase phase) {
    return withOperation(new PendingOperation(operation.land(), phase));
  }

  /** Also records that the files were verified in this boot. */
  public WorkspaceState withUnresolvedPaths(Collection<RepositoryPath> unresolved) {
    return new WorkspaceState(
        base, paths, generation, BootId.getCurrent(), List.copyOf(unresolved), operation);
  }

  public WorkspaceState withoutUnresolvedPaths(Predicate<RepositoryPath> isResolved) {
    return withUnresolvedPaths(unresolvedPaths.stream().filter(isResolved.negate()).toList());
  }

  public byte[] encode() {
    Encoder header = new Encoder();
    if (base.equals(new Base(base.changeset(), base.sequence()))) {
      header.writeByte(pendingLand() == null ? VERSION : PENDING_LAND_VERSION);
    } else {
      header
          .writeByte(BRANCH_VERSION)
          .writeBoolean(base.isDraft())
          .writeOptional(base.branch(), (name, output) -> output.writeString(name));
    }
    header
        .writeDigest(base.changeset().digest())
        .writeOptional(base.sequence(), (sequence, output) -> output.writeVarint(sequence))
        .writeList(paths, (path, output) -> output.writePath(path))
        .writeVarint(generation)
        .writeString(bootId.text())
        .writeList(unresolvedPaths, (path, output) -> output.writePath(path));
    operation.writeTo(header);
    byte[] payload = header.toByteArray();
    return new Encoder()
        .writeBytes(payload)
        .writeSignedVarint(IndexWriter.computeChecksum(payload))
        .toByteArray();
  }

  public static WorkspaceState decode(byte[] bytes) {
    byte[] payload =
        Decoder.decodeAll(
            bytes,
            decoder -> {
              byte[] checked = decoder.readBytes();
              Decoder.check(
                  decoder.readSignedVarint() == IndexWriter.computeChecksum(checked),
                  "the checksum is wrong");
              return checked;
            });
    return Decoder.decodeAll(
        payload,
        decoder -> {
          int version = Math.clamp(payload.length > 0 ? payload[0] : 0, VERSION, BRANCH_VERSION);
          decoder.readVersion("workspace state", version);
          return new WorkspaceState(
              readBase(decoder, version),
              decoder.readList(Decoder::readPath),
              decoder.readVarint(),
              new BootId(decoder.readString()),
              decoder.readList(Decoder::readPath),
              PendingOperation.readFrom(
                  decoder, version == VERSION ? LandRecord::readVersion1 : LandRecord::readFrom));
        });
  }

  private static Base readBase(Decoder decoder, int version) {
    if (version < BRANCH_VERSION) {
      return new Base(decoder.readChangesetId(), decoder.readOptional(Decoder::readVarint));
    }
    boolean isDraft = decoder.readBoolean();
    String branch = decoder.readOptional(Decoder::readString);
    return new Base(
        decoder.readChangesetId(), decoder.readOptional(Decoder::readVarint), isDraft, branch);
  }
}
