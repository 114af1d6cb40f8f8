package dev.piton.consensus.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IncarnationsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"REQUEST_VOTE", "APPEND_ENTRIES"})
  void rejectsEarlierProcessOnceItsNameIsRegistered(MessageType type) throws IOException {
    Path file = directory.resolve("incarnations");
    var incarnations = new Incarnations("a", file, _ -> {});
    incarnations.checkCurrent(type, "b", 5);

    incarnations.mergeTable(List.of(new Incarnations.Incarnation("b", 1, 7)));
    incarnations.confirmRegistration("b");

    var restarted = new Incarnations("a", file, _ -> {});
    assertThatThrownBy(() -> restarted.checkCurrent(type, "b", 5))
        .hasMessageContaining("another process has registered as peerId=b");
    restarted.checkCurrent(type, "b", 7);
    restarted.checkCurrent(type, "c", 5);
  }
}
