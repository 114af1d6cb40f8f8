package dev.piton.sim.naive;

import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.local.EmptyCluster;
import dev.piton.sim.run.RunClock;
import dev.piton.sim.run.Tasks;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writers in every region that each read main and land an edit of their own file, in a closed loop.
 * A naive writer requires the root to be unchanged since its base, which is a compare-and-swap on
 * the tip, and retries at once if it lost.
 */
final class MergeContention implements Experiment {
  private final EmptyCluster cluster;
  private final int writerCount;
  private final Duration duration;
  private final ExpectedFiles files;

  MergeContention(EmptyCluster cluster, int writerCount, Duration duration) {
    this.duration = duration;
    this.cluster = cluster;
    this.writerCount = writerCount;
    files = new ExpectedFiles(cluster.caller(), "writers");
  }

  @Override
  public String getName() {
    return "Merge contention";
  }

  @Override
  public SequencedMap<String, Double> runRound(Design design) throws InterruptedException {
    Repository stores = cluster.storeClients().getFirst();
    long firstSequence = Tasks.retryTransient(stores::readMain).sequence();
    List<RepositoryPath> requireUnchanged =
        design == Design.NAIVE ? List.of(RepositoryPath.ROOT) : List.of();
    LongAdder attemptCount = new LongAdder();
    long[] landCounts = new long[writerCount];
    long startMicros = RunClock.readMicros();
    Tasks.runAll(
        IntStream.range(0, writerCount).boxed().toList(),
        writerCount,
        writer -> {
          Repository host = cluster.hosts().get(writer % cluster.hosts().size());
          do {
            attemptCount.increment();
            if (files.landFiles(host, List.of("writer" + writer), requireUnchanged)) {
              landCounts[writer]++;
            }
          } while (RunClock.readMicros() - startMicros < duration.toNanos() / 1000);
        });
    double elapsedSeconds = (RunClock.readMicros() - startMicros) / 1e6;
    long landCount = LongStream.of(landCounts).sum();
    Tip tip = Tasks.retryTransient(stores::readMain);
    if (landCount == 0 || tip.sequence() != firstSequence + landCount) {
      throw new IllegalStateException(
          "main went from sequence=%d to sequence=%d with land_count=%d"
              .formatted(firstSequence, tip.sequence(), landCount));
    }
    files.checkContents(stores::fetch, tip.changeset());
    SequencedMap<String, Double> measures = new LinkedHashMap<>();
    measures.put("lands/s", landCount / elapsedSeconds);
    measures.put("attempts per land", attemptCount.doubleValue() / landCount);
    measures.put(
        "writers with no land",
        (double) LongStream.of(landCounts).filter(count -> count == 0).count());
    return measures;
  }
}
