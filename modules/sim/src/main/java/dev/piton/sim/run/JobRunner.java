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
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Watch;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ScriptedEdit;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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
  private final Queue<CreatedDraft> createdDrafts = new ConcurrentLinkedQueue<>();
  private volatile List<SimulatedHost> fleet = List.of();

  public JobRunner(HistoryWriter history, ReadExecutor reads, String token) {
    this.history = history;
    this.reads = reads;
    caller = Caller.ofToken(token);
  }

  /** Tells the hosts main's tip, which also opens their connections, and learns the recent ids. */
  public void prepareHosts(Collection<SimulatedHost> hosts, int maxLag)
      throws InterruptedException {
    fleet = List.copyOf(hosts);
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
  public Outcome runJob(SimulatedHost host, TraceEvent.Job job, Phase phase, long dueMicros) {
    Attempt attempt = new Attempt(host, job, phase, dueMicros);
    Repository repository = host.getRepository();
    Job record =
        repository == null
            ? attempt.toUnsentRecord("the host is down")
            : switch (job) {
              case TraceEvent.Read read -> runRead(attempt, repository, read);
              case TraceEvent.Merge merge -> runMerge(attempt, repository, merge);
              case TraceEvent.Watch watch -> runWatch(attempt, watch);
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
    List<Thread> draftReaders = new ArrayList<>();
    Call call;
    try {
      attempt.host.waitUntilResumed();
      ChangesetId baseId = knownChangesets.resolveId(repository, base);
      List<List<ScriptedEdit>> stack = merge.splitDrafts();
      LandResult result =
          stack.isEmpty()
              ? landing.landChange(baseId, merge.files())
              : landing.landStack(
                  baseId,
                  stack,
                  drafts ->
                      draftReaders.add(startDraftRead(attempt, CreatedDraft.of(key, drafts))));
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

  /**
   * Checks out a new draft on a host of another region, concurrently with the rest of its merge.
   */
  private Thread startDraftRead(Attempt creator, CreatedDraft draft) {
    createdDrafts.add(draft);
    List<SimulatedHost> hosts = listHostsFrom(creator.host);
    SimulatedHost reader =
        hosts.stream()
            .filter(host ->
                (host.getNumber() - creator.host.getNumber()) % TraceEvent.REGION_COUNT != 0)
            .skip(draft.draftIndex())
            .findFirst()
            .orElse(hosts.getLast());
    return Thread.ofVirtual().start(() -> readDraft(reader, draft, creator.phase));
  }

  /** Reads every acknowledged draft again through {@code repository}, after all faults. */
  public void auditDrafts(Repository repository) throws InterruptedException {
    SimulatedHost auditor = new SimulatedHost(-1, repository, null);
    Tasks.runAll(createdDrafts, draft -> readDraft(auditor, draft, Phase.AUDIT));
  }

  private void readDraft(SimulatedHost host, CreatedDraft draft, Phase phase) {
    Repository repository = host.getRepository();
    if (repository == null || draft.paths().isEmpty()) {
      return;
    }
    TraceEvent.Read read =
        new TraceEvent.Read(0, host.getNumber(), Operation.CHECKOUT, draft.paths(), null, null);
    Attempt attempt = new Attempt(host, read, phase, RunClock.readMicros());
    ReadExecutor.Answer answer = new ReadExecutor.Answer(null, 0, 0, 0, null);
    Call call;
    try {
      host.waitUntilResumed();
      answer = new SdkReadExecutor().runRead(host, repository, read, draft.id()).inspectAnswer();
      call = attempt.finishCall(Outcome.OK, null);
    } catch (IOException | InterruptedException | RuntimeException e) {
      call = attempt.failCall(repository, e, false);
    }
    history.writeRecord(
        new DraftRead(
            call,
            draft.key(),
            draft.draftIndex(),
            draft.paths(),
            answer.digest(),
            answer.fileCount()));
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

  private Watch runWatch(Attempt attempt, TraceEvent.Watch watch) {
    long afterSequence = attempt.subtractLag(watch.lag());
    WatchAttempt watcher = new WatchAttempt(listHostsFrom(attempt.host), watch, afterSequence);
    Call call;
    try {
      call =
          watcher.followMain()
              ? attempt.finishCall(watcher.getEvents().getFirst().atMicros(), Outcome.OK, null)
              : attempt.finishCall(Outcome.TIMEOUT, "the watch did not reach main's tip");
    } catch (InterruptedException | RuntimeException e) {
      call = attempt.classifyFailure(e);
    }
    return new Watch(
        call, watch.paths(), afterSequence, watcher.getEvents(), watcher.getConnectionCount());
  }

  /** Returns this process's hosts, rotated so that {@code first} has index 0. */
  private List<SimulatedHost> listHostsFrom(SimulatedHost first) {
    List<SimulatedHost> hosts = new ArrayList<>(fleet);
    Collections.rotate(hosts, -hosts.indexOf(first));
    return hosts;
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
      return finishCall(RunClock.readMicros(), outcome, error);
    }

    Call finishCall(long endMicros, Outcome outcome, @Nullable String error) {
      String shortError =
          error == null ? null : error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH));
      return new Call(
          host.getNumber(),
          phase,
          job.label(),
          cold,
          dueMicros,
          startMicros,
          endMicros,
          outcome,
          shortError);
    }

    Call failCall(Repository repository, Exception failure, boolean mayHaveLanded) {
      if (!repository.equals(host.getRepository())) {
        return finishCall(mayHaveLanded ? Outcome.UNKNOWN : Outcome.NOT_SENT, "the host went down");
      }
      return classifyFailure(failure);
    }

    Call classifyFailure(Exception failure) {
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
                List.of(),
                List.of(),
                0);
        case TraceEvent.Watch watch ->
            new Watch(call, watch.paths(), subtractLag(watch.lag()), List.of(), 0);
      };
    }
  }
}
