package dev.piton.sim.run;

import dev.piton.api.Caller;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.ScriptedEdit;
import dev.piton.sim.trace.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Runs merges, directly or as stacks of drafts. Thread-safe. */
final class MergeRunner {
  private final Caller caller;
  private final KnownChangesets knownChangesets;
  private final DraftReader draftReader;
  private final String keyPrefix =
      "sim-" + Long.toString(ThreadLocalRandom.current().nextLong() >>> 1, 36) + "-";
  private final AtomicLong keyCounter = new AtomicLong();

  MergeRunner(Caller caller, KnownChangesets knownChangesets, DraftReader draftReader) {
    this.caller = caller;
    this.knownChangesets = knownChangesets;
    this.draftReader = draftReader;
  }

  /** {@code hosts} lists those that may read its drafts, beginning with its own. */
  Merge runMerge(
      JobAttempt attempt,
      Repository repository,
      TraceEvent.Merge merge,
      Supplier<List<SimulatedHost>> hosts) {
    long base = knownChangesets.subtractLag(attempt.getHost(), merge.baseLag());
    String key = createKey();
    MergeAttempt landing = new MergeAttempt(repository, caller, key);
    Position position = null;
    List<String> conflictPaths = List.of();
    List<Thread> draftReaders = new ArrayList<>();
    Call call;
    try {
      attempt.getHost().waitUntilResumed();
      ChangesetId baseId = knownChangesets.resolveId(repository, base);
      List<List<ScriptedEdit>> stack = merge.splitDrafts();
      LandResult result =
          stack.isEmpty()
              ? landing.landChange(baseId, merge.files())
              : landing.landStack(
                  baseId,
                  stack,
                  drafts ->
                      draftReaders.add(
                          draftReader.startDraftRead(
                              attempt.getPhase(), hosts.get(), CreatedDraft.of(key, drafts))));
      call =
          switch (result) {
            case LandResult.Landed landed -> {
              position = new Position(landed.sequence(), landed.changeset().toString());
              yield attempt.finishCall(Outcome.OK, null);
            }
            case LandResult.Conflict conflict -> {
              conflictPaths = conflict.paths().stream().map(RepositoryPath::toString).toList();
              yield attempt.finishCall(Outcome.CONFLICT, null);
            }
            case LandResult.Unknown unknown ->
                attempt.finishCall(Outcome.UNKNOWN, unknown.reason());
          };
    } catch (InterruptedException | RuntimeException e) {
      call = attempt.failCall(repository, e, landing.getAttemptCount() > 0);
    }
    joinThreads(draftReaders);
    return new Merge(
        call,
        key,
        base,
        merge.files(),
        landing.getContentDigest(),
        landing.getAttemptCount(),
        position,
        conflictPaths,
        landing.getDrafts(),
        landing.getRequestMicros());
  }

  Merge skipMerge(JobAttempt attempt, TraceEvent.Merge merge, Call call) {
    long base = knownChangesets.subtractLag(attempt.getHost(), merge.baseLag());
    return new Merge(call, createKey(), base, merge.files(), 0, 0, null, List.of(), List.of(), 0);
  }

  private String createKey() {
    return keyPrefix + keyCounter.incrementAndGet();
  }

  private static void joinThreads(List<Thread> threads) {
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException _) {
      threads.forEach(Thread::interrupt);
      Thread.currentThread().interrupt();
    }
  }
}
