package dev.piton.consensus.recovery;

import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.RecordCodec;
import java.io.IOException;
import java.util.List;

/**
 * A replica's response to a probe.
 *
 * @param lastPosition the last synced entry; on a leader, the last entry that it may have sent
 * @param membership the last synced configuration, read after {@code syncedPosition}
 * @param recovered whether the replica's gate is open
 * @param leader whether the replica leads {@code term}
 * @param timeMillis the replica's wall clock
 * @param configuredIds the stores in the replica's configuration
 */
public record PeerState(
    long term,
    LogPosition lastPosition,
    long appliedIndex,
    RaftConfiguration membership,
    boolean recovered,
    boolean leader,
    long timeMillis,
    LogPosition syncedPosition,
    List<String> configuredIds) {
  /** Returns whether the replica runs release 0.1.0: any later one lists at least itself. */
  boolean isOutdated() {
    return configuredIds.isEmpty();
  }

  public byte[] encode() {
    return RecordCodec.encode(output -> {
      output.writeLong(term);
      output.writeLong(lastPosition.term());
      output.writeLong(lastPosition.index());
      output.writeLong(appliedIndex);
      RecordCodec.writeList(output, membership.voterIds(), output::writeUTF);
      RecordCodec.writeList(output, membership.oldVoterIds(), output::writeUTF);
      output.writeBoolean(recovered);
      output.writeBoolean(leader);
      output.writeLong(timeMillis);
      output.writeLong(syncedPosition.term());
      output.writeLong(syncedPosition.index());
      RecordCodec.writeList(output, configuredIds, output::writeUTF);
    });
  }

  /** The fields after {@code timeMillis} are optional, so that stores can upgrade one at a time. */
  static PeerState decode(byte[] bytes) throws IOException {
    var input = RecordCodec.openInput(bytes);
    long term = input.readLong();
    var lastPosition = new LogPosition(input.readLong(), input.readLong());
    long appliedIndex = input.readLong();
    var membership =
        new RaftConfiguration(
            RecordCodec.readList(input, input::readUTF),
            RecordCodec.readList(input, input::readUTF));
    boolean recovered = input.readBoolean();
    boolean leader = input.readBoolean();
    long timeMillis = input.readLong();
    boolean extended = input.available() > 0;
    return new PeerState(
        term,
        lastPosition,
        appliedIndex,
        membership,
        recovered,
        leader,
        timeMillis,
        extended ? new LogPosition(input.readLong(), input.readLong()) : lastPosition,
        extended ? RecordCodec.readList(input, input::readUTF) : List.of());
  }
}
