package dev.piton.sim.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceReaderTest {
  private static final String TRACE =
      """
      {"at_ms":120,"host":17,"op":"checkout","paths":["a/b","c"]}
      {"at_ms":121.5,"host":3,"op":"cat","path":"a/b/F.java","lag":4}
      {"at_ms":130,"host":4,"op":"merge","base_lag":12,"files":[{"path":"a","action":"edit","size":300,"seed":7},{"path":"x","action":"delete"}]}
      {"at_ms":9000,"op":"fault","action":"partition","target":"region:1","duration_ms":5000,"direction":"inbound"}
      {"at_ms":9001,"host":4,"op":"merge","drafts":2,"files":[{"path":"y","action":"delete"}]}
      {"at_ms":9002,"host":5,"op":"watch","paths":["c"],"lag":3,"duration_ms":2000}
      """;

  @TempDir Path directory;

  @Test
  void readsBackWhatTheWriterWrote() throws IOException {
    List<TraceEvent> events = readEvents(TRACE);
    assertThat(events.get(1))
        .isEqualTo(new TraceEvent.Read(121_500, 3, Operation.CAT, List.of("a/b/F.java"), 4, null));
    Path copy = directory.resolve("copy");
    try (TraceWriter writer = new TraceWriter(copy)) {
      for (TraceEvent event : events) {
        writer.writeEvent(event);
      }
    }
    assertThat(readEvents(Files.readString(copy))).hasSize(6).isEqualTo(events);
  }

  @Test
  void ignoresByteOrderMarkLineEndingsBlankLinesAndLetterCase() throws IOException {
    String variant =
        "\uFEFF"
            + TRACE
                .replace("\n", "\r\n\r\n")
                .replace("\"lag\"", "\"Lag\"")
                .replace("\"cat\"", "\"CAT\"")
                .replace("\"c\"", "\"./c/\"");
    assertThat(readEvents(variant)).isEqualTo(readEvents(TRACE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"host\":3|\"host\":-3|line 2: host=-3",
        "\"at_ms\":130|\"at_ms\":1|line 3: at_ms=1",
        "\"size\":300,|''|line 3: files[0].size is missing",
        "\"cat\"|\"read\"|line 2: op=\"read\"",
        "\"drafts\":2|\"drafts\":101|line 5: drafts=101",
        ",\"duration_ms\":2000|''|line 6: duration_ms is missing",
        "region:1|region:3|line 4: target=\"region:3\"",
        "\"lag\":4}|\"lag\":4|line 2: expected one JSON object"
      })
  void namesLineAndFieldOfMalformedEvent(String original, String replacement, String expected) {
    assertThatThrownBy(() -> readEvents(TRACE.replace(original, replacement)))
        .hasMessageContaining(expected);
  }

  private List<TraceEvent> readEvents(String text) throws IOException {
    List<TraceEvent> events = new ArrayList<>();
    TraceSummary.of(Files.writeString(directory.resolve("trace"), text), events::add);
    return events;
  }
}
