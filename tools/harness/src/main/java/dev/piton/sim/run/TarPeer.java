package dev.piton.sim.run;

import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Large;
import dev.piton.sim.history.HistoryRecord.Peer;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * The peer of large jobs. After the replay, when the machine is idle, it repeats some of them with
 * {@code tar x} of exactly their selection, from an archive in the page cache. Thread-safe.
 */
public final class TarPeer {
  private final List<Read> jobs = new ArrayList<>();

  public synchronized void addRecord(HistoryRecord record) {
    if (record instanceof Read read
        && read.operation() == Operation.LARGE
        && read.call().outcome() != Outcome.REJECTED) {
      jobs.add(read);
    }
  }

  /** Repeats up to {@code count} jobs, which are evenly spaced in time, and include errors. */
  public void repeatJobs(
      int count,
      ProcessReadExecutor processes,
      IntFunction<SimulatedHost> hosts,
      HistoryWriter history)
      throws InterruptedException {
    List<Read> sorted;
    synchronized (this) {
      sorted =
          jobs.stream().sorted(Comparator.comparingLong(job -> job.call().dueMicros())).toList();
    }
    int sampleCount = Math.min(count, sorted.size());
    // A random offset lets many machines with one sample each cover the whole trace.
    double offset = Math.random();
    for (int index = 0; index < sampleCount; index++) {
      Read job = sorted.get((int) ((index + offset) * sorted.size() / sampleCount));
      history.writeRecord(repeatJob(job, processes, hosts.apply(job.call().host())));
    }
  }

  private static Peer repeatJob(Read job, ProcessReadExecutor processes, SimulatedHost host)
      throws InterruptedException {
    Large large = Objects.requireNonNull(job.large());
    Call call = job.call();
    String revision = job.position() == null ? null : job.position().changeset();
    try {
      ProcessReadExecutor.TarRun run =
          processes.runTar(
              host, large.plan(), job.paths(), Objects.requireNonNullElse(revision, "main"));
      boolean differs = revision != null && run.digest() != job.digest();
      return new Peer(
          call, large.plan(), run.durationMicros(), differs ? "tar x gave other files" : null);
    } catch (IOException e) {
      return new Peer(call, large.plan(), 0, String.valueOf(e.getMessage()));
    }
  }
}
