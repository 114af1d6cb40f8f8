package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Watch;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts every violation, and keeps the first few of each promise. Not thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES_PER_PROMISE = 20;
  private static final int MAX_LISTED_PATH_COUNT = 5;

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
  private long totalCount;

  void add(Promise promise, String message) {
    totalCount++;
    if (counts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLES_PER_PROMISE) {
      examples.computeIfAbsent(promise, _ -> new ArrayList<>()).add(message);
    }
  }

  void add(Promise promise, Job job, String message) {
    String subject =
        switch (job) {
          case Read read -> "paths=" + read.paths().stream().limit(MAX_LISTED_PATH_COUNT).toList();
          case Merge merge -> "key=" + merge.key() + " base=" + merge.baseSequence();
          case Watch watch -> "paths=" + watch.paths() + " after=" + watch.afterSequence();
        };
    addForCall(promise, job.operation().getWireName() + " " + subject, job.call(), message);
  }

  void add(Promise promise, DraftRead read, String message) {
    addForCall(
        promise,
        "draft_read key=" + read.key() + " draft_index=" + read.draftIndex(),
        read.call(),
        message);
  }

  private void addForCall(Promise promise, String subject, Call call, String message) {
    add(
        promise,
        "%s host=%d start_micros=%d: %s"
            .formatted(subject, call.host(), call.startMicros(), message));
  }

  public long getCount(Promise promise) {
    return counts.getOrDefault(promise, 0L);
  }

  public long getTotalCount() {
    return totalCount;
  }

  public List<String> getExamples(Promise promise) {
    return List.copyOf(examples.getOrDefault(promise, List.of()));
  }
}
