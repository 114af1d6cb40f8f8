package dev.piton.cli.framework;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressReporterTest {
  @Test
  void longWorkIsDrawnAtALimitedRateAndErased() {
    assertThat(reportProgress(true, 10, 600, 650, 700)).isEqualTo("\r\033[K600\r\033[K700\r\033[K");
  }

  @Test
  void shortWorkPrintsNothing() {
    assertThat(reportProgress(true, 10, 400)).isEmpty();
  }

  @Test
  void nothingIsPrintedOutsideATerminal() {
    assertThat(reportProgress(false, 600, 700)).isEmpty();
  }

  private static String reportProgress(boolean isTerminal, long... updateTimesMillis) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    AtomicLong nowNanos = new AtomicLong();
    try (ProgressReporter progress =
        new ProgressReporter(new Output(bytes, isTerminal), nowNanos::get)) {
      for (long timeMillis : updateTimesMillis) {
        nowNanos.set(Duration.ofMillis(timeMillis).toNanos());
        progress.updateStatus(() -> Long.toString(timeMillis));
      }
    }
    return bytes.toString(UTF_8);
  }
}
