package dev.piton.sim.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultFormatTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "action":"freeze","target":"region-cache:1" | freeze
          "action":"step-clock","target":"store-leader","offset_ms":-5000 | step-clock -5000 ms
          """)
  void readsAndWritesFault(String fields, String description) throws IOException {
    TraceEvent.Fault fault = parseFault(fields);
    assertThat(fault.describeAction()).isEqualTo(description);
    Path copy = directory.resolve("copy");
    try (TraceWriter writer = new TraceWriter(copy)) {
      writer.writeEvent(fault);
    }
    assertThat(readFault(copy)).isEqualTo(fault);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "action":"wipe","target":"stores" | target=
          "action":"step-clock","target":"store-leader" | offset_ms is missing
          """)
  void rejectsInvalidFault(String fields, String message) {
    assertThatThrownBy(() -> parseFault(fields)).hasMessageContaining(message);
  }

  private TraceEvent.Fault parseFault(String fields) throws IOException {
    return readFault(
        Files.writeString(
            directory.resolve("trace"), "{\"at_ms\":1,\"op\":\"fault\"," + fields + "}"));
  }

  private static TraceEvent.Fault readFault(Path trace) throws IOException {
    try (TraceReader reader = new TraceReader(trace)) {
      return (TraceEvent.Fault) reader.readEvent();
    }
  }
}
