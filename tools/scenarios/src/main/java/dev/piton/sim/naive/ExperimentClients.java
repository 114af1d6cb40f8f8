package dev.piton.sim.naive;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.client.PitonClient;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The clients of a cluster that starts with an empty repository.
 *
 * @param hosts host N is in region N mod 3
 * @param storeClients for each region, a client that bypasses every cache
 */
record ExperimentClients(
    ClusterFixture fixture, List<Repository> hosts, List<Repository> storeClients, Caller caller) {
  private static final long HOST_CACHE_BYTES = 1 << 20;

  static ExperimentClients open(ClusterFixture fixture, int hostCount) throws IOException {
    List<PitonClient> stores =
        IntStream.range(0, TraceEvent.REGION_COUNT).mapToObj(fixture::openStoreClient).toList();
    return new ExperimentClients(
        fixture,
        fixture.openPackedHosts(hostCount, HOST_CACHE_BYTES),
        List.copyOf(stores),
        stores.getFirst().getCaller());
  }
}
