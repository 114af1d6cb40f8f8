package dev.piton.consensus.recovery;

import dev.piton.consensus.storage.Binary;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.Membership;
import java.io.IOException;

/**
 * A replica's answer to a probe.
 *
 * @param lastPosition the last synced entry; on a leader, the last entry that it may have sent
 * @param recovered whether the replica's gate is open
 * @param leader whether the replica leads {@code term}
 * @param timeMillis the replica's wall clock
 */
public record PeerState(
    long term,
    LogPosition lastPosition,
    long appliedIndex,
    Membership membership,
    boolean recovered,
    boolean leader,
    long timeMillis) {
  public byte[] encode() {
    return Binary.encode(output -> {
      output.writeLong(term);
      output.writeLong(lastPosition.term());
      output.writeLong(lastPosition.index());
      output.writeLong(appliedIndex);
      Binary.writeList(output, membership.voterIds(), output::writeUTF);
      Binary.writeList(output, membership.oldVoterIds(), output::writeUTF);
      output.writeBoolean(recovered);
      output.writeBoolean(leader);
      output.writeLong(timeMillis);
    });
  }

  static PeerState decode(byte[] bytes) throws IOException {
    var input = Binary.openInput(bytes);
    return new PeerState(
        input.readLong(),
        new LogPosition(input.readLong(), input.readLong()),
        input.readLong(),
        new Membership(
            Binary.readList(input, input::readUTF), Binary.readList(input, input::readUTF)),
        input.readBoolean(),
        input.readBoolean(),
        input.readLong());
  }
}
