package dev.piton.remote;

import static dev.piton.api.FileEdit.writeText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.model.ErrorCode;
import dev.piton.model.MemoryLimitException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A clone of a long history waits for the slot and the memory that other clones hold. */
class WaitingCloneTest extends RemoteFixture {
  private static final int COMMIT_COUNT = 3500;

  /** As admission on a busy node: each wait outlasts the deadline, so it needs a heartbeat. */
  private static final class BusyContext implements RequestContext {
    /** The charge at the start of each wait. */
    final List<Long> waitingBytes = new CopyOnWriteArrayList<>();

    private BooleanSupplier heartbeatSender = () -> false;
    private boolean isLarge;
    private boolean isMemoryInUse;
    private long heldBytes;

    @Override
    public Deadline getDeadline() {
      return Deadline.after(TIMEOUT);
    }

    @Override
    public void setHeartbeatSender(BooleanSupplier sender) {
      heartbeatSender = sender;
    }

    @Override
    public boolean isSmall() {
      return !isLarge;
    }

    @Override
    public void expectResponseBytes(long sizeBytes) {
      if (sizeBytes == Long.MAX_VALUE && !isLarge) {
        isLarge = true;
        awaitTurn();
      }
    }

    @Override
    public void holdMemory(long sizeBytes) {
      if (isLarge && isMemoryInUse) {
        throw createShortage();
      }
      heldBytes = Math.max(heldBytes, sizeBytes);
    }

    @Override
    public void releaseMemory() {
      heldBytes = 0;
    }

    @Override
    public <T> T computeWithMemory(Supplier<T> read) {
      isMemoryInUse = true;
      try {
        return read.get();
      } catch (MemoryLimitException _) {
        releaseMemory();
        awaitTurn();
        isMemoryInUse = false;
        return read.get();
      }
    }

    private void awaitTurn() {
      waitingBytes.add(heldBytes);
      if (!heartbeatSender.getAsBoolean()) {
        throw createShortage();
      }
    }

    private static MemoryLimitException createShortage() {
      return new MemoryLimitException(ErrorCode.OVERLOADED, "the plan memory is in use");
    }
  }

  @BeforeEach
  void landHistory() {
    for (int index = 0; index < COMMIT_COUNT; index++) {
      repository.landFiles(writeText("file", "" + index));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, --no-tags, 3500", "2, --no-tags, 3500", "2, --depth=3400, 3400"})
  void waitsInTurnWithoutHoldingMemory(int version, String option, String commitCount)
      throws Exception {
    protocolVersion = version;
    BusyContext context = new BusyContext();
    fetchContext = context;

    assertThat(runGit("clone -q --bare " + option + " " + getUrl() + " a")).isEmpty();

    // For the slot, for the memory of the commits, and for that of the objects.
    assertThat(context.waitingBytes).containsExactly(0L, 0L, 0L);
    assertThat(lastResponse.startsWith("0005\2")).as("an early keep-alive").isEqualTo(version == 2);
    assertThat(runGit("-C a rev-list --count HEAD")).isEqualTo(commitCount);
    assertComplete("a");
  }
}
