package dev.piton.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.RequestWaits;
import dev.piton.api.RequestWaits.Cause;
import dev.piton.model.PitonException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The timeout of a query starts again only after progress. */
class StallTimeTest {
  @AutoClose
  private final AdmissionController controller =
      AdmissionController.start(AdmissionLimits.of(2, 256 << 20));

  private final Ticket ticket = new Ticket(controller, new FakeRequest(RequestClass.QUERY, "ci"));
  private final RequestWaits waits = new RequestWaits();

  private Duration beginWait() {
    ScopedValue.where(RequestWaits.CURRENT, waits).run(ticket::beginUpstreamWork);
    return Duration.ofNanos(ticket.getDeadline().getRemainingNanos());
  }

  @Test
  void queueAndFailedWaitsShareOneTimeout() {
    waits.addNanos(Cause.ADMISSION, Duration.ofSeconds(2).toNanos());
    waits.addNanos(Cause.UPSTREAM, Duration.ofSeconds(5).toNanos());
    ticket.recordFailedWait(PitonException.unavailable("no response"));

    assertThat(beginWait()).isLessThanOrEqualTo(Duration.ofSeconds(1));

    waits.addNanos(Cause.UPSTREAM, Duration.ofMillis(500).toNanos());
    assertThat(beginWait()).as("after a response").isGreaterThan(Duration.ofSeconds(1));
  }
}
