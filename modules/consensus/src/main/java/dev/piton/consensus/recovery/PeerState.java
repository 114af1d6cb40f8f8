package dev.piton.consensus.recovery;

import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.StateHistory;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.RecordCodec;
import java.io.DataInputStream;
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
 * @param release the replica's {@link ReplicatedLog#CURRENT_RELEASE}
 * @param sample the state machine's latest state
 * @param passive whether the replica has diverged or has no state, so that it would serve nothing
 *     as the leader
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
    List<String> configuredIds,
    int release,
    StateHistory.Sample sample,
    boolean passive) {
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
      output.writeInt(release);
      output.writeLong(sample.index());
      output.writeUTF(sample.fingerprint());
      output.writeBoolean(passive);
    });
  }

  /** Peers read these fields by position, so a new one goes at the end of the whole response. */
  static PeerState readFrom(DataInputStream input) throws IOException {
    return new PeerState(
        input.readLong(),
        new LogPosition(input.readLong(), input.readLong()),
        input.readLong(),
        new RaftConfiguration(
            RecordCodec.readList(input, input::readUTF),
            RecordCodec.readList(input, input::readUTF)),
        input.readBoolean(),
        input.readBoolean(),
        input.readLong(),
        new LogPosition(input.readLong(), input.readLong()),
        RecordCodec.readList(input, input::readUTF),
        // Release 0.6.0 reports 4. The response of an earlier one is too short to be accepted.
        Math.max(input.readInt(), 6),
        new StateHistory.Sample(input.readLong(), input.readUTF()),
        input.readBoolean());
  }
}
