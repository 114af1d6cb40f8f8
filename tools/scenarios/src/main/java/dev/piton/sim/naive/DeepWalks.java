package dev.piton.sim.naive;

import dev.piton.api.Repository;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.HostCache;
import dev.piton.model.ChangesetId;
import dev.piton.sim.run.RunClock;
import dev.piton.sim.run.Tasks;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * An empty cache reads one file at a known changeset from the stores in another region. The cache
 * is a {@link NaiveCache} or that of a Piton host.
 */
final class DeepWalks implements Experiment {
  private static final List<Integer> DEPTHS = List.of(1, 5, 10, 15);
  private static final long CACHE_BYTES = 1 << 20;

  private final Repository remoteStores;
  private final Map<Integer, ExpectedFiles> filesByDepth = new TreeMap<>();
  private final ChangesetId changeset;

  DeepWalks(ExperimentClients clients) throws InterruptedException {
    remoteStores = clients.storeClients().getLast();
    for (int depth : DEPTHS) {
      ExpectedFiles files =
          new ExpectedFiles(clients.caller(), "depth" + depth + "/directory".repeat(depth - 1));
      files.landFiles(remoteStores, List.of("File.java"), List.of());
      filesByDepth.put(depth, files);
    }
    changeset = Tasks.retryTransient(remoteStores::readMain).changeset();
  }

  @Override
  public String getName() {
    return "Deep walks";
  }

  @Override
  public SequencedMap<String, Double> runRound(Design design) {
    SequencedMap<String, Double> measures = new LinkedHashMap<>();
    filesByDepth.forEach((depth, files) -> {
      long startMicros = RunClock.readMicros();
      measures.put("round trips at depth " + depth, (double) countRequests(design, files));
      if (depth.equals(DEPTHS.getLast())) {
        measures.put(
            "latency at depth " + depth + ", ms", (RunClock.readMicros() - startMicros) / 1000.0);
      }
    });
    return measures;
  }

  private long countRequests(Design design, ExpectedFiles files) {
    if (design == Design.NAIVE) {
      NaiveCache cache = new NaiveCache(remoteStores::readObject);
      files.checkContents(cache::fetch, changeset);
      return cache.getMissCount();
    }
    try (CacheRepository cache = HostCache.open(remoteStores, CacheOptions.ofMemory(CACHE_BYTES))) {
      files.checkContents(cache::fetch, changeset);
      return cache.getStatus().upstreamRequests();
    }
  }
}
