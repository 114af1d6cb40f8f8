package dev.piton.sim.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.report.Report.FaultResult;
import dev.piton.sim.trace.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** 1,000 hosts each read once a second, in 100 ms, from a fault's mark at time 0. */
class FaultImpactTest {
  private final FaultImpact impact =
      new FaultImpact(new Fault(0, 10_000_000, "kill", "store-leader", List.of(), null));

  @Test
  void ignoresOneSlowHost() {
    for (int dueMillis = 0; dueMillis < 15_000; dueMillis++) {
      addRead(dueMillis, dueMillis % 1000 == 7 ? 19_000 : 100, Outcome.OK);
    }

    FaultResult result = impact.toResult(0);
    assertThat(result.readStallMs()).isEqualTo(100);
    assertThat(result.landStallMs()).isNull();
    assertThat(result.recoveryMs()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"OK", "REFUSED"})
  void measuresLateOutageOfOneRegionDespiteLuckyReads(Outcome outcome) {
    for (int dueMillis = 0; dueMillis < 15_000; dueMillis++) {
      boolean isHit =
          dueMillis >= 4000 && dueMillis < 7000 && dueMillis % 1000 % 3 == 2 && dueMillis % 10 > 0;
      int latencyMillis = isHit && outcome == Outcome.OK ? 7100 - dueMillis : 100;
      addRead(dueMillis, latencyMillis, isHit ? outcome : Outcome.OK);
    }

    FaultResult result = impact.toResult(0);
    assertThat(result.readStallMs()).isBetween(2900.0, 3100.0);
    assertThat(result.recoveryMs()).isBetween(6500.0, 7100.0);
  }

  private void addRead(int dueMillis, int latencyMillis, Outcome outcome) {
    long dueMicros = dueMillis * 1000L;
    long endMicros = dueMicros + latencyMillis * 1000L;
    Call call =
        new Call(
            dueMillis % 1000,
            Phase.REPLAY,
            null,
            false,
            dueMicros,
            dueMicros,
            endMicros,
            outcome,
            null);
    impact.addJob(new Read(call, Operation.CAT, List.of("a"), null, null, 0, 0, 0, null));
  }
}
