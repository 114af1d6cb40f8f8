package dev.piton.sim.run;

import dev.piton.api.Repository;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Checks out acknowledged drafts, and records each read. Thread-safe. */
final class DraftReader {
  private final HistoryWriter history;
  private final Queue<CreatedDraft> createdDrafts = new ConcurrentLinkedQueue<>();

  DraftReader(HistoryWriter history) {
    this.history = history;
  }

  /**
   * Checks out a new draft on a host of another region, concurrently with the rest of its merge.
   * The first of {@code hosts} created it.
   */
  Thread startDraftRead(Phase phase, List<SimulatedHost> hosts, CreatedDraft draft) {
    createdDrafts.add(draft);
    SimulatedHost reader =
        hosts.stream()
            .filter(host ->
                (host.getNumber() - hosts.getFirst().getNumber()) % TraceEvent.REGION_COUNT != 0)
            .skip(draft.draftIndex())
            .findFirst()
            .orElse(hosts.getLast());
    return Thread.ofVirtual().start(() -> readDraft(reader, draft, phase));
  }

  /** Reads every acknowledged draft again through {@code repository}, after all faults. */
  void auditDrafts(Repository repository) throws InterruptedException {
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
    JobAttempt attempt = new JobAttempt(host, read, phase, RunClock.readMicros());
    ReadExecutor.Response response = new ReadExecutor.Response(null, 0, 0, 0, null);
    Call call;
    try {
      host.waitUntilResumed();
      response =
          new SdkReadExecutor().runRead(host, repository, read, draft.id()).inspectResponse();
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
            response.digest(),
            response.fileCount()));
  }
}
