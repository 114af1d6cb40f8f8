package dev.piton.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.client.routing.FleetModel.Fault;
import dev.piton.client.routing.FleetModel.Host;
import dev.piton.client.routing.FleetModel.Result;
import dev.piton.client.routing.FleetModel.Strategy;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The selector in 300 modeled hosts. {@link #main} prints its comparison with the alternatives. */
class FleetRoutingTest {
  @ParameterizedTest
  @CsvSource({"2, 2.89", "6, 2.98"})
  void slowCacheLeavesTheTailFlatWithoutHerding(int cacheCount, double maxRequestsPerJob) {
    Result healthy = runModel(cacheCount, Fault.NONE, FleetStrategies.Selector::new);
    Result unrouted = runModel(cacheCount, Fault.DELAY, FleetStrategies::createFixed);
    Result routed = runModel(cacheCount, Fault.DELAY, FleetStrategies.Selector::new);

    assertThat(unrouted.p99Millis()).isGreaterThan(1.5 * healthy.p99Millis());
    assertThat(routed.p99Millis()).isLessThan(1.05 * healthy.p99Millis());
    for (Result result : new Result[] {healthy, routed}) {
      assertThat(result.maxShare()).isLessThan(1.5);
      assertThat(result.shareDeviation()).isLessThan(0.1);
      assertThat(result.requestsPerJob()).isLessThan(maxRequestsPerJob);
    }
  }

  @Test
  void hostsLeaveACacheThatStallsForHalfOfTheTime() {
    Result unrouted = runModel(2, Fault.STALLS, FleetStrategies::createFixed);
    Result routed = runModel(2, Fault.STALLS, FleetStrategies.Selector::new);

    assertThat(unrouted.p99Millis()).isGreaterThan(300);
    assertThat(routed.p99Millis()).isLessThan(150);
  }

  private static Result runModel(int cacheCount, Fault fault, Function<Host, Strategy> factory) {
    return new FleetModel(cacheCount, fault, 1).runJobs(factory);
  }

  static void main() {
    Map<String, Function<Host, Strategy>> factories = new LinkedHashMap<>();
    factories.put("fixed", FleetStrategies::createFixed);
    factories.put("selector", FleetStrategies.Selector::new);
    factories.put("choice-of-two", FleetStrategies.ChoiceOfTwo::new);
    factories.put("probe-pool", FleetStrategies.ProbePool::new);
    factories.put("duplication", FleetStrategies.Duplication::new);
    IO.println("caches fault strategy p50 p99 requests bytes cache_cpu max_share share_deviation");
    for (int cacheCount : new int[] {2, 6}) {
      for (Fault fault : Fault.values()) {
        factories.forEach((name, factory) -> {
          Result result = runModel(cacheCount, fault, factory);
          IO.println(
              "%d %-7s %-13s %5.0f %5.0f %5.2f %6.0f %5.2f %5.2f %5.3f"
                  .formatted(
                      cacheCount,
                      fault,
                      name,
                      result.p50Millis(),
                      result.p99Millis(),
                      result.requestsPerJob(),
                      result.bytesPerJob(),
                      result.cacheCpuMillisPerJob(),
                      result.maxShare(),
                      result.shareDeviation()));
        });
      }
    }
  }
}
