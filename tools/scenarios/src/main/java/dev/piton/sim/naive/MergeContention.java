package dev.piton.sim.naive;

import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.run.LoadDriver;
import dev.piton.sim.run.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.LongStream;

/**
 * Writers in every region that each read main and land an edit of their own file, in a closed loop.
 * A naive writer requires the root to be unchanged since its base, which is a compare-and-swap on
 * the tip, and retries at once if it lost.
 */
final class MergeContention implements Experiment {
  private final ExperimentClients clients;
  private final int writerCount;
  private final Duration duration;
  private final ExpectedFiles files;

  MergeContention(ExperimentClients clients, int writerCount, Duration duration) {
    this.duration = duration;
    this.clients = clients;
    this.writerCount = writerCount;
    files = new ExpectedFiles(clients.caller(), "writers");
  }

  @Override
  public String getName() {
    return "Merge contention";
  }

  @Override
  public SequencedMap<String, Double> runRound(Design design)
      throws IOException, InterruptedException {
    Repository stores = clients.storeClients().getFirst();
    long firstSequence = Tasks.retryTransient(stores::readMain).sequence();
    List<RepositoryPath> requireUnchanged =
        design == Design.NAIVE ? List.of(RepositoryPath.ROOT) : List.of();
    long[] landCounts = new long[writerCount];
    LoadDriver.Result attempts =
        LoadDriver.runClosedLoop(
            writerCount,
            duration,
            (writer, _) -> {
              Repository host = clients.hosts().get(writer % clients.hosts().size());
              if (files.landFiles(host, List.of("writer" + writer), requireUnchanged)) {
                landCounts[writer]++;
              }
              return true;
            });
    long landCount = LongStream.of(landCounts).sum();
    Tip tip = Tasks.retryTransient(stores::readMain);
    if (landCount == 0 || tip.sequence() != firstSequence + landCount) {
      throw new IllegalStateException(
          "main went from sequence=%d to sequence=%d with land_count=%d"
              .formatted(firstSequence, tip.sequence(), landCount));
    }
    files.checkContents(stores::fetch, tip.changeset());
    SequencedMap<String, Double> measures = new LinkedHashMap<>();
    measures.put("lands/s", landCount / attempts.seconds());
    measures.put("attempts per land", (double) attempts.latencies().getCount() / landCount);
    measures.put(
        "writers with no land",
        (double) LongStream.of(landCounts).filter(count -> count == 0).count());
    return measures;
  }
}
