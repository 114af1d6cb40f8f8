package dev.piton.sim.run;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Replacement;
import dev.piton.sim.history.HistoryRecord.Watch;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Runs one job at a time on the calling thread, and records it. Thread-safe. */
public final class JobRunner {
  private final HistoryWriter history;
  private final ReadRunner reads;
  private final MergeRunner merges;
  private final DraftReader drafts;
  private final KnownChangesets knownChangesets = new KnownChangesets();
  private volatile List<SimulatedHost> fleet = List.of();

  public JobRunner(HistoryWriter history, ReadExecutor reads, String token) {
    this.history = history;
    this.reads = new ReadRunner(reads, knownChangesets);
    drafts = new DraftReader(history);
    merges = new MergeRunner(Caller.ofToken(token), knownChangesets, drafts);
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

  /**
   * Returns how the job ended. An interrupt ends it as a timeout. The history may get its record as
   * late as {@link #finishInspections}.
   */
  public Outcome runJob(SimulatedHost host, TraceEvent.Job job, Phase phase, long dueMicros) {
    JobAttempt attempt = new JobAttempt(host, job, phase, dueMicros);
    Repository repository = host.getRepository();
    Job record =
        repository == null
            ? recordJob(createUnsentRecord(attempt, job, "the host is down"))
            : switch (job) {
              case TraceEvent.Read read ->
                  reads.runRead(attempt, repository, read, history::writeRecord);
              case TraceEvent.Merge merge ->
                  recordJob(merges.runMerge(attempt, repository, merge, () -> listHostsFrom(host)));
              case TraceEvent.Watch watch -> recordJob(runWatch(attempt, watch));
            };
    Position position = record.position();
    if (position != null && position.changeset() != null) {
      host.observeSequence(position.sequence());
      knownChangesets.addId(position.sequence(), ChangesetId.parse(position.changeset()));
    }
    return record.call().outcome();
  }

  private Job recordJob(Job record) {
    history.writeRecord(record);
    return record;
  }

  /** Returns once the history has every job that has ended. No job may run. */
  public void finishInspections() throws IOException, InterruptedException {
    reads.reads().finishInspections();
  }

  /** Replaces the node of {@code host}, whose jobs have ended, and records that. */
  void replaceHost(
      SimulatedHost host,
      TraceEvent.Replacement event,
      long dueMicros,
      Replay.HostReplacer replacer) {
    long drainedMicros = RunClock.readMicros();
    String error = null;
    try {
      replacer.replaceHost(host);
    } catch (IOException | InterruptedException | RuntimeException e) {
      error = Objects.requireNonNullElse(e.getMessage(), e.toString());
    }
    long readyMicros = RunClock.readMicros();
    List<SimulatedHost> replaced =
        fleet.stream()
            .filter(other -> other.getMachineName().equals(host.getMachineName()))
            .toList();
    replaced.forEach(SimulatedHost::markCold);
    history.writeRecord(
        new Replacement(
            replaced.stream().map(SimulatedHost::getNumber).toList(),
            dueMicros,
            drainedMicros,
            readyMicros,
            Math.max(readyMicros, dueMicros + event.durationMillis() * 1000),
            error));
  }

  /** Records a job that the load generator could not start. */
  void skipJob(SimulatedHost host, TraceEvent.Job job, long dueMicros, String reason) {
    JobAttempt attempt = new JobAttempt(host, job, Phase.REPLAY, dueMicros);
    history.writeRecord(createUnsentRecord(attempt, job, reason));
  }

  private Job createUnsentRecord(JobAttempt attempt, TraceEvent.Job job, String reason) {
    Call call = attempt.finishCall(Outcome.NOT_SENT, reason);
    return switch (job) {
      case TraceEvent.Read read -> reads.skipRead(attempt, read, call);
      case TraceEvent.Merge merge -> merges.skipMerge(attempt, merge, call);
      case TraceEvent.Watch watch ->
          new Watch(
              call,
              watch.paths(),
              knownChangesets.subtractLag(attempt.getHost(), watch.lag()),
              List.of(),
              0);
    };
  }

  /** Reads every acknowledged draft again through {@code repository}, after all faults. */
  public void auditDrafts(Repository repository) throws InterruptedException {
    drafts.auditDrafts(repository);
  }

  private Watch runWatch(JobAttempt attempt, TraceEvent.Watch watch) {
    long afterSequence = knownChangesets.subtractLag(attempt.getHost(), watch.lag());
    WatchAttempt watcher = new WatchAttempt(listHostsFrom(attempt.getHost()), watch, afterSequence);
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
}
