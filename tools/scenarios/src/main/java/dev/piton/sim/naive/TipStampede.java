package dev.piton.sim.naive;

import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.sim.run.LoadDriver;
import dev.piton.sim.run.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * A merge, and then jobs that read main and check out its directory, spread evenly over one second.
 * The naive design has one {@link NaiveCache} in each region, and asks the stores for main.
 */
final class TipStampede implements Experiment {
  private static final String DIRECTORY = "services/search/index/src/main/java/com/example";
  private static final int FILE_COUNT = 20;
  private static final int CHANGED_FILE_COUNT = 3;

  private final ExperimentClients clients;
  private final int jobCount;
  private final ExpectedFiles files;
  private final List<NaiveCache> naiveCaches;
  private final LongAdder naiveMainReadCount = new LongAdder();

  private record StoreLoad(double requestCount, double objectCount) {}

  TipStampede(ExperimentClients clients, int jobCount) throws InterruptedException {
    this.clients = clients;
    this.jobCount = jobCount;
    files = new ExpectedFiles(clients.caller(), DIRECTORY);
    naiveCaches =
        clients.storeClients().stream().map(stores -> new NaiveCache(stores::readObject)).toList();
    landFiles(FILE_COUNT);
  }

  @Override
  public String getName() {
    return "Tip stampede";
  }

  @Override
  public SequencedMap<String, Double> runRound(Design design)
      throws IOException, InterruptedException {
    // Every cache first loads the previous tip, so that only what the merge creates can miss.
    Tasks.runAll(listIndexes(clients.hosts().size()), index -> runJob(design, index));
    StoreLoad before = readStoreLoad(design);
    landFiles(CHANGED_FILE_COUNT);
    LoadDriver.Result jobs =
        LoadDriver.runOpenLoop(
            jobCount,
            jobCount,
            Duration.ofSeconds(1),
            (index, _) -> {
              runJob(design, index);
              return true;
            });
    StoreLoad after = readStoreLoad(design);
    SequencedMap<String, Double> measures = new LinkedHashMap<>();
    measures.put("store requests", after.requestCount() - before.requestCount());
    measures.put("objects sent by stores", after.objectCount() - before.objectCount());
    measures.put("job p99, ms", jobs.latencies().getPercentileMillis(99));
    return measures;
  }

  private void runJob(Design design, int index) throws InterruptedException {
    int region = index % naiveCaches.size();
    Repository host = clients.hosts().get(index % clients.hosts().size());
    Tasks.retryTransient(() -> {
      if (design == Design.NAIVE) {
        naiveMainReadCount.increment();
        files.checkContents(
            naiveCaches.get(region)::fetch,
            clients.storeClients().get(region).readMain().changeset());
      } else {
        MainRequest request =
            MainRequest.of(MainRequest.Kind.CONTENT, files.getSelection().toPaths());
        files.checkContents(host::fetch, host.readMain(request).tip().changeset());
      }
      return true;
    });
  }

  /**
   * The stores' counters include the feed, which runs in either design. The naive design is
   * therefore counted at its clients, and Piton is charged with all that the stores served.
   */
  private StoreLoad readStoreLoad(Design design) throws IOException {
    if (design == Design.NAIVE) {
      double missCount = naiveCaches.stream().mapToDouble(NaiveCache::getMissCount).sum();
      return new StoreLoad(naiveMainReadCount.doubleValue() + missCount, missCount);
    }
    Map<String, Double> counters = clients.fixture().readStoreCounters();
    return new StoreLoad(
        Objects.requireNonNull(counters.get("requests")),
        Objects.requireNonNull(counters.get("fetched_objects"))
            + Objects.requireNonNull(counters.get("feed_objects")));
  }

  private void landFiles(int fileCount) throws InterruptedException {
    files.landFiles(
        clients.storeClients().getFirst(),
        listIndexes(fileCount).stream().map(index -> "File" + index + ".java").toList(),
        List.of());
  }

  private static List<Integer> listIndexes(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
