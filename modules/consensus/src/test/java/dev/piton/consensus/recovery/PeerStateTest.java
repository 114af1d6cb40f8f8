package dev.piton.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerStateTest {
  /** The synced position, a list's count, and the string "a". */
  private static final int EXTENSION_BYTES = 16 + 4 + 3;

  @Test
  void recognizesTheProbeResponseOfAnEarlierRelease() throws IOException {
    var position = new LogPosition(1, 2);
    List<String> ids = List.of("a");
    byte[] response =
        new PeerState(
                1,
                position,
                2,
                new RaftConfiguration(ids, List.of()),
                true,
                false,
                3,
                position,
                ids)
            .encode();

    assertThat(PeerState.decode(response).isOutdated()).isFalse();
    assertThat(
            PeerState.decode(Arrays.copyOf(response, response.length - EXTENSION_BYTES))
                .isOutdated())
        .isTrue();
  }
}
