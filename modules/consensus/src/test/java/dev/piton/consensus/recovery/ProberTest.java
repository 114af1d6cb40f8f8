package dev.piton.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.consensus.StateHistory;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.transport.Incarnations;
import dev.piton.consensus.transport.TransportClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProberTest {
  private static final PeerState STATE_OF_RELEASE_6 =
      new PeerState(
          1,
          new LogPosition(1, 2),
          2,
          new RaftConfiguration(List.of("b"), List.of()),
          true,
          false,
          3,
          new LogPosition(1, 2),
          List.of("b"),
          4,
          StateHistory.Sample.EMPTY,
          false);

  /** Releases 0.4.0 to 0.6.0 all report 4. Only 0.6.0 sends the last two bytes. */
  @Test
  void acceptsRelease6AndRefusesEveryShorterResponse(@TempDir Path directory) throws IOException {
    // Decoding uses no connection and no sample.
    var client = new TransportClient("a", null, null, new Incarnations("a", null, _ -> {}));
    var declarations = new LossDeclarations(directory.resolve("lost-stores"), Set.of());
    var prober = new Prober("a", client, null, declarations, null);
    byte[] response = prober.encodeResponse(STATE_OF_RELEASE_6);

    assertThat(prober.receiveResponse("b", response).release()).isEqualTo(6);
    for (int length = 0; length <= response.length - 2; length++) {
      byte[] shorter = Arrays.copyOf(response, length);
      assertThatThrownBy(() -> prober.receiveResponse("b", shorter))
          .hasMessageEndingWith(
              "store=b runs a release before 0.6.0, which cannot run beside this one. Upgrade every store to 0.6.0 first");
    }
  }
}
