package dev.piton.sim.bench;

import dev.piton.api.Repository;
import dev.piton.model.PitonException;
import dev.piton.sim.report.LatencyRecorder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Reads main on each of some nodes until it is closed, and records how far they lag. */
final class ReplicaSampler implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final LatencyRecorder reads = new LatencyRecorder();
  private final LongAdder failedReadCount = new LongAdder();
  private final AtomicLong highestSequence = new AtomicLong();
  private final AtomicLong maxStoreLag = new AtomicLong();
  private final AtomicLong maxFeedLag = new AtomicLong();
  private final boolean hasCaches;

  /** The recent tip of each of {@code caches} shows how far its feed has come. */
  ReplicaSampler(List<? extends Repository> stores, List<? extends Repository> caches) {
    hasCaches = !caches.isEmpty();
    caches.forEach(cache -> startSampling(() -> sampleLag(cache, maxFeedLag)));
    stores.forEach(store ->
        startSampling(() -> {
          sampleLag(store, maxStoreLag);
          long startNanos = System.nanoTime();
          highestSequence.accumulateAndGet(store.readMain().sequence(), Math::max);
          reads.addNanos(System.nanoTime() - startNanos);
        }));
  }

  private void sampleLag(Repository node, AtomicLong maxLag) {
    long knownSequence = highestSequence.get();
    maxLag.accumulateAndGet(knownSequence - node.readRecentTip().sequence(), Math::max);
  }

  private void startSampling(Runnable sample) {
    var _ =
        threads.submit(() -> {
          while (true) {
            try {
              sample.run();
            } catch (PitonException _) {
              failedReadCount.increment();
            }
            Thread.sleep(INTERVAL);
          }
        });
  }

  void addDetails(Map<String, Double> details) {
    details.put("read_main_p50_ms", reads.getPercentileMillis(50));
    details.put("read_main_p99_ms", reads.getPercentileMillis(99));
    details.put("failed_reads", (double) failedReadCount.sum());
    details.put("max_store_lag", (double) maxStoreLag.get());
    if (hasCaches) {
      details.put("max_feed_lag", (double) maxFeedLag.get());
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
