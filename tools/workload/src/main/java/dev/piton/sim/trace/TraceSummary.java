package dev.piton.sim.trace;

import dev.piton.sim.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** What a replay must know before it starts. Computing it validates the whole trace. */
public final class TraceSummary {
  private final SortedSet<Integer> hosts = new TreeSet<>();
  private final List<TraceEvent.Fault> faults = new ArrayList<>();
  private long jobCount;
  private long readCount;
  private long replacementCount;
  private long durationMicros;
  private int maxLag;
  private int firstJobHost;

  private TraceSummary() {}

  public static TraceSummary of(Path trace) throws IOException {
    return of(trace, _ -> {});
  }

  /** Also passes each event to {@code observer}. */
  public static TraceSummary of(Path trace, Consumer<TraceEvent> observer) throws IOException {
    TraceSummary summary = new TraceSummary();
    try (TraceReader reader = new TraceReader(trace)) {
      for (TraceEvent event = reader.readEvent(); event != null; event = reader.readEvent()) {
        summary.addEvent(event);
        observer.accept(event);
      }
    }
    if (summary.jobCount == 0) {
      throw new InvalidInputException("trace=" + trace + " holds no job");
    }
    return summary;
  }

  private void addEvent(TraceEvent event) {
    durationMicros = event.atMicros();
    switch (event) {
      case TraceEvent.Read read -> addJob(read, read.lag() == null ? 0 : read.lag());
      case TraceEvent.Merge merge -> addJob(merge, merge.baseLag());
      case TraceEvent.Watch watch -> addJob(watch, watch.lag());
      case TraceEvent.Replacement replacement -> {
        hosts.add(replacement.host());
        replacementCount++;
      }
      case TraceEvent.Fault fault -> {
        faults.add(fault);
        if (fault.target().kind() == FaultTarget.Kind.HOST) {
          hosts.add(fault.target().index());
        }
      }
    }
  }

  private void addJob(TraceEvent.Job job, int lag) {
    firstJobHost = jobCount == 0 ? job.host() : firstJobHost;
    jobCount++;
    readCount += job instanceof TraceEvent.Read ? 1 : 0;
    hosts.add(job.host());
    maxLag = Math.max(maxLag, lag);
  }

  public SortedSet<Integer> getHosts() {
    return Collections.unmodifiableSortedSet(hosts);
  }

  public List<TraceEvent.Fault> getFaults() {
    return Collections.unmodifiableList(faults);
  }

  public int getFirstJobHost() {
    return firstJobHost;
  }

  public long getJobCount() {
    return jobCount;
  }

  public long getReplacementCount() {
    return replacementCount;
  }

  public long getReadCount() {
    return readCount;
  }

  public long getDurationMicros() {
    return durationMicros;
  }

  /** Returns the number of seconds that the trace reaches into, which is at least 1. */
  public long getDurationSeconds() {
    return durationMicros / 1_000_000 + 1;
  }

  /** Returns the largest {@code lag} or {@code base_lag}. */
  public int getMaxLag() {
    return maxLag;
  }
}
