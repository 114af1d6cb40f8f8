package dev.piton.server.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.HistoryId;
import dev.piton.api.Revision;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchPositionsTest {
  private static final long RESTORED_SEQUENCE = 10;
  private static final WatchPositions ORIGINAL =
      WatchPositions.of(new HistoryId(2, 0), Long.MAX_VALUE);
  private static final List<WatchPositions> RESTORED =
      List.of(createRestored(3), createRestored(899_999), createRestored(Long.MAX_VALUE - 1));

  private static WatchPositions createRestored(long value) {
    return WatchPositions.of(new HistoryId(value, 1), RESTORED_SEQUENCE);
  }

  private static Revision resume(WatchPositions positions, long id, boolean hasEpoch) {
    return positions.resolveStart(new Revision.Sequence(id), hasEpoch);
  }

  @Test
  void historyAcceptsItsOwnIdsAndThoseOfSharedChangesets() {
    for (long sequence = 0; sequence < 2 * RESTORED_SEQUENCE; sequence++) {
      assertThat(ORIGINAL.getEventId(sequence)).isEqualTo(sequence);
      for (WatchPositions positions : RESTORED) {
        long id = positions.getEventId(sequence);
        assertThat(id).isLessThan(1L << 53);
        assertThat(id == sequence).isEqualTo(sequence <= RESTORED_SEQUENCE);
        assertThat(resume(positions, id, false)).isEqualTo(new Revision.Sequence(sequence));
        assertThat(resume(positions, sequence, true)).isEqualTo(new Revision.Sequence(sequence));
      }
    }
  }

  @Test
  void restoredHistoryRejectsTheLaterIdsOfEveryOther() {
    for (WatchPositions positions : RESTORED) {
      assertThatThrownBy(() -> resume(positions, RESTORED_SEQUENCE + 1, false))
          .hasMessageContaining("a restore lost");
      for (WatchPositions other : RESTORED) {
        if (!other.equals(positions)) {
          assertThatThrownBy(() -> resume(positions, other.getEventId(RESTORED_SEQUENCE + 1), true))
              .hasMessageContaining("a restore lost");
        }
      }
    }
  }
}
