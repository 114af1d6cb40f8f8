package dev.piton.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.StateHistory;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerStateTest {
  /** The synced position, a list's count, and the string "a". */
  private static final int EXTENSION_BYTES = 16 + 4 + 3;

  /** Four longs, the lists ["a"] and [], two booleans and the time. */
  private static final int FIRST_RELEASE_BYTES = 32 + 7 + 4 + 2 + 8;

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
                ids,
                3,
                StateHistory.Sample.EMPTY,
                false)
            .encode();

    assertThat(PeerState.decode(response).release()).isEqualTo(3);
    assertThat(
            PeerState.decode(Arrays.copyOf(response, FIRST_RELEASE_BYTES + EXTENSION_BYTES))
                .release())
        .isEqualTo(2);
    assertThat(PeerState.decode(Arrays.copyOf(response, FIRST_RELEASE_BYTES)).release())
        .isEqualTo(1);
  }
}
