package dev.piton.sim.run;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs one job at a time on the calling thread, and records it. Thread-safe. */
public final class JobRunner {
  private static final int MAX_ERROR_LENGTH = 300;

  private final HistoryWriter history;
  private final ReadExecutor reads;
  private final Caller caller;
  private final KnownChangesets knownChangesets = new KnownChangesets();
  private final String keyPrefix =
      "sim-" + Long.toString(ThreadLocalRandom.current().nextLong() >>> 1, 36) + "-";
  private final AtomicLong keyCounter = new AtomicLong();

  public JobRunner(HistoryWriter history, ReadExecutor reads, String token) {
    this.history = history;
    this.reads = reads;
    caller = Caller.ofToken(token);
  }

  /** Tells the hosts main's tip, which also opens their connections, and learns the recent ids. */
  public void prepareHosts(Collection<SimulatedHost> hosts, int maxLag)
      throws InterruptedException {
    Repository first = requireNonNull(hosts.iterator().next().getRepository());
    Tip tip = Tasks.retryTransient(first::readMain);
    knownChangesets.addId(tip.sequence(), tip.changeset());
    Tasks.retryTransient(() -> knownChangesets.findRecentIds(first, tip.sequence(), maxLag))
        .forEach(entry -> knownChangesets.addId(entry.sequence(), entry.changeset()));
    Tasks.runAll(
        hosts,
        host ->
            host.observeSequence(
                Tasks.retryTransient(requireNonNull(host.getRepository())::readMain).sequence()));
  }

  /** Makes lags pass over the changesets in the range, which leave the tree as it was. */
  public void skipChangesets(long afterSequence, long throughSequence) {
    knownChangesets.skipRange(afterSequence, throughSequence);
  }

  /** Returns how the job ended. An interrupt ends it as a timeout. */
  Outcome runJob(SimulatedHost host, TraceEvent.Job job, Phase phase, long dueMicros) {
    Attempt attempt = new Attempt(host, job, phase, dueMicros);
    Repository repository = host.getRepository();
    Job record =
        repository == null
            ? attempt.toUnsentRecord("the host is down")
            : switch (job) {
              case TraceEvent.Read read -> runRead(attempt, repository, read);
              case TraceEvent.Merge merge -> runMerge(attempt, repository, merge);
            };
    Position position = record.position();
    if (position != null && position.changeset() != null) {
      host.observeSequence(position.sequence());
      knownChangesets.addId(position.sequence(), ChangesetId.parse(position.changeset()));
    }
    history.writeRecord(record);
    return record.call().outcome();
  }

  /** Records a job that the load generator could not start. */
  void skipJob(SimulatedHost host, TraceEvent.Job job, long dueMicros) {
    history.writeRecord(
        new Attempt(host, job, Phase.REPLAY, dueMicros)
            .toUnsentRecord("the load generator has too many jobs in flight"));
  }

  private Read runRead(Attempt attempt, Repository repository, TraceEvent.Read read) {
    Long pinned = read.lag() == null ? null : attempt.subtractLag(read.lag());
    try {
      attempt.host.waitUntilResumed();
      ChangesetId pinnedId = pinned == null ? null : knownChangesets.resolveId(repository, pinned);
      ReadExecutor.Inspection inspection = reads.runRead(attempt.host, repository, read, pinnedId);
      Call call = attempt.finishCall(Outcome.OK, null);
      if (read.operation() == Operation.CHECKOUT) {
        attempt.host.markWarm();
      }
      ReadExecutor.Answer answer = inspection.inspectAnswer();
      Position position =
          pinned == null || answer.tip() != null
              ? answer.tip()
              : new Position(pinned, String.valueOf(pinnedId));
      return new Read(
          call,
          read.operation(),
          read.paths(),
          pinned,
          position,
          answer.digest(),
          answer.fileCount(),
          answer.sizeBytes(),
          answer.blameRanges());
    } catch (IOException | InterruptedException | RuntimeException e) {
      return new Read(
          attempt.failCall(repository, e, false),
          read.operation(),
          read.paths(),
          pinned,
          null,
          0,
          0,
          0,
          null);
    }
  }

  private Merge runMerge(Attempt attempt, Repository repository, TraceEvent.Merge merge) {
    long base = attempt.subtractLag(merge.baseLag());
    String key = keyPrefix + keyCounter.incrementAndGet();
    MergeAttempt landing = new MergeAttempt(repository, caller, key);
    Position position = null;
    List<String> conflictPaths = List.of();
    Call call;
    try {
      attempt.host.waitUntilResumed();
      call =
          switch (landing.landChange(knownChangesets.resolveId(repository, base), merge.files())) {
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
    return new Merge(
        call,
        key,
        base,
        merge.files(),
        landing.getContentDigest(),
        landing.getAttemptCount(),
        position,
        conflictPaths);
  }

  /** The start of one job. */
  private final class Attempt {
    private final SimulatedHost host;
    private final TraceEvent.Job job;
    private final Phase phase;
    private final long dueMicros;
    private final boolean cold;
    private final long startMicros = RunClock.readMicros();

    Attempt(SimulatedHost host, TraceEvent.Job job, Phase phase, long dueMicros) {
      this.host = host;
      this.job = job;
      this.phase = phase;
      this.dueMicros = dueMicros;
      cold = host.isCold();
    }

    long subtractLag(int lag) {
      return knownChangesets.subtractLag(host.getLastSeenSequence(), lag);
    }

    Call finishCall(Outcome outcome, @Nullable String error) {
      String shortError =
          error == null ? null : error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH));
      return new Call(
          host.getNumber(),
          phase,
          job.label(),
          cold,
          dueMicros,
          startMicros,
          RunClock.readMicros(),
          outcome,
          shortError);
    }

    Call failCall(Repository repository, Exception failure, boolean mayHaveLanded) {
      if (!repository.equals(host.getRepository())) {
        return finishCall(mayHaveLanded ? Outcome.UNKNOWN : Outcome.NOT_SENT, "the host went down");
      }
      if (failure instanceof InterruptedException || Thread.currentThread().isInterrupted()) {
        return finishCall(Outcome.TIMEOUT, "no answer and no error long after the load ended");
      }
      if (failure instanceof ProcessReadExecutor.RejectedException) {
        return finishCall(Outcome.REJECTED, failure.getMessage());
      }
      if (!(failure instanceof PitonException error)) {
        return finishCall(Outcome.FAILED, failure.toString());
      }
      Outcome outcome =
          switch (error.getCode()) {
            case NOT_FOUND -> Outcome.NOT_FOUND;
            case INVALID_REQUEST, TOO_LARGE -> Outcome.INVALID;
            case OVERLOADED, UNAVAILABLE -> Outcome.REFUSED;
            case UNAUTHENTICATED, FORBIDDEN, CONFLICT -> Outcome.FAILED;
          };
      return finishCall(outcome, error.getCode().getWireName() + ": " + error.getMessage());
    }

    Job toUnsentRecord(String reason) {
      Call call = finishCall(Outcome.NOT_SENT, reason);
      return switch (job) {
        case TraceEvent.Read read ->
            new Read(
                call,
                read.operation(),
                read.paths(),
                read.lag() == null ? null : subtractLag(read.lag()),
                null,
                0,
                0,
                0,
                null);
        case TraceEvent.Merge merge ->
            new Merge(
                call,
                keyPrefix + keyCounter.incrementAndGet(),
                subtractLag(merge.baseLag()),
                merge.files(),
                0,
                0,
                null,
                List.of());
      };
    }
  }
}
