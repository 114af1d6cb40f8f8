package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;

/**
 * A bound that accompanies a read: no batch that any client had seen when the read began has a
 * visibility time after {@code leaderNanos}. Its receiver takes the later of this and its own
 * bound, so the read is correct if either node's clock has kept running.
 *
 * @param scheduleId that of the {@link Schedule}s from which the bound was derived
 */
public record Horizon(long scheduleId, long leaderNanos) {
  public void writeTo(Encoder encoder) {
    encoder.writeSignedVarint(scheduleId).writeSignedVarint(leaderNanos);
  }

  public static Horizon readFrom(Decoder decoder) {
    return new Horizon(decoder.readSignedVarint(), decoder.readSignedVarint());
  }
}
