package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;
import static dev.piton.api.visibility.VisibilityFixtures.createTip;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Horizon;
import dev.piton.api.Schedule;
import dev.piton.api.TimedTip;
import dev.piton.api.VisibilityPolicy;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class VisibilityEncodingTest {
  private static final VisibilityPolicy POLICY =
      new VisibilityPolicy(convertMillis(110), Map.of(1, convertMillis(80), 2, 0L));

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -1, Long.MAX_VALUE})
  void encodesTheScheduleOfAnyGeneratedId(long id) {
    VisibilityScheduler scheduler =
        new VisibilityScheduler(() -> 0, () -> id, PolicyRecord.INITIAL, createTip(1));
    scheduler.setConfiguredPolicy(POLICY);
    scheduler.onLeaderStart();
    scheduler.onPolicyApplied(requireNonNull(scheduler.findProposal()));
    Schedule schedule = requireNonNull(scheduler.finishRead(requireNonNull(scheduler.beginRead())));

    assertRoundTrip(schedule, Schedule::writeTo, Schedule::readFrom);
    assertRoundTrip(new Horizon(schedule.id(), 0), Horizon::writeTo, Horizon::readFrom);
  }

  /** A monotonic clock has an arbitrary origin. */
  @Test
  void preservesNegativeTimes() {
    assertRoundTrip(new Horizon(1, -1), Horizon::writeTo, Horizon::readFrom);
    assertRoundTrip(
        new Schedule(1, POLICY, -5, -4, createTip(1), List.of(new TimedTip(createTip(2), -3))),
        Schedule::writeTo,
        Schedule::readFrom);
  }

  @Test
  void preservesPolicies() {
    assertRoundTrip(PolicyRecord.INITIAL, PolicyRecord::writeTo, PolicyRecord::readFrom);
    assertRoundTrip(new PolicyRecord(3, POLICY), PolicyRecord::writeTo, PolicyRecord::readFrom);
  }

  private static <T> void assertRoundTrip(
      T value, BiConsumer<T, Encoder> writer, Function<Decoder, T> reader) {
    Encoder encoder = new Encoder();
    writer.accept(value, encoder);
    assertThat(Decoder.decodeAll(encoder.toByteArray(), reader)).isEqualTo(value);
  }
}
