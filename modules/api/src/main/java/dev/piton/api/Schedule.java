package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.util.List;

/**
 * The leader's response to a read of main under scheduled visibility. All times are on its clock.
 *
 * @param id identifies one leader's period under one policy. Times of different ids are unrelated
 * @param startNanos a time after the request was sent, at which no later leader was elected
 * @param sendNanos the time of the response
 * @param visibleTip the newest tip that was visible at {@code sendNanos}
 * @param pendingTips every later tip with its visibility time, oldest first
 */
public record Schedule(
    long id,
    VisibilityPolicy policy,
    long startNanos,
    long sendNanos,
    Tip visibleTip,
    List<TimedTip> pendingTips) {
  public Schedule {
    pendingTips = List.copyOf(pendingTips);
  }

  /** Returns the time through which the response lists every visibility time. */
  public long getCompleteNanos() {
    return startNanos + policy.delayNanos();
  }

  public void writeTo(Encoder encoder) {
    policy.writeTo(encoder.writeSignedVarint(id));
    visibleTip.writeTo(encoder.writeSignedVarint(startNanos).writeSignedVarint(sendNanos));
    encoder.writeList(pendingTips, TimedTip::writeTo);
  }

  public static Schedule readFrom(Decoder decoder) {
    return new Schedule(
        decoder.readSignedVarint(),
        VisibilityPolicy.readFrom(decoder),
        decoder.readSignedVarint(),
        decoder.readSignedVarint(),
        Tip.readFrom(decoder),
        decoder.readList(TimedTip::readFrom));
  }
}
