package dev.piton.consensus.quorum;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.RecordCodec;
import dev.piton.consensus.transport.Incarnations;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The response to {@code READ_REPORT}. Only a replica whose recovery gate is open sends one.
 *
 * @param term the synced term, which covers every vote that the replica has cast
 * @param quorumRoundTripNanos the time in which a quorum responds to the replica
 * @param commitPoint null unless the replica leads and has committed in its term
 */
public record VoterReport(
    long processId,
    long term,
    LeaderPreference preference,
    long quorumRoundTripNanos,
    @Nullable CommitPoint commitPoint,
    LinkReport links) {
  /** A later release may add fields at the end. */
  public byte[] encode(Incarnations incarnations) {
    return RecordCodec.encode(output -> {
      incarnations.writeTo(output);
      output.writeLong(processId);
      output.writeLong(term);
      output.writeUTF(preference.name());
      output.writeLong(quorumRoundTripNanos);
      output.writeBoolean(commitPoint != null);
      if (commitPoint != null) {
        output.writeLong(commitPoint.term());
        output.writeLong(commitPoint.index());
        RecordCodec.writeList(output, commitPoint.membership().voterIds(), output::writeUTF);
        RecordCodec.writeList(output, commitPoint.membership().oldVoterIds(), output::writeUTF);
      }
      links.writeTo(output);
    });
  }

  /**
   * Merges the sender's table into {@code incarnations}. A replacement registers only with a
   * majority, so a reader may learn of it from no other message.
   */
  static VoterReport decode(byte[] bytes, Incarnations incarnations) throws IOException {
    var input = RecordCodec.openInput(bytes);
    incarnations.mergeFrom(input);
    return new VoterReport(
        input.readLong(),
        input.readLong(),
        LeaderPreference.valueOf(input.readUTF()),
        input.readLong(),
        input.readBoolean()
            ? new CommitPoint(
                input.readLong(),
                input.readLong(),
                new RaftConfiguration(
                    RecordCodec.readList(input, input::readUTF),
                    RecordCodec.readList(input, input::readUTF)))
            : null,
        input.available() > 0 ? LinkReport.readFrom(input) : LinkReport.UNKNOWN);
  }
}
