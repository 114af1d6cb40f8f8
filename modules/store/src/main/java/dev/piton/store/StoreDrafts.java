package dev.piton.store;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftService;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.store.land.Admission;
import dev.piton.store.land.ChangeLocks;
import dev.piton.store.land.DraftAttribution;
import dev.piton.store.land.DraftUpdater;
import dev.piton.store.land.DraftWriter;
import dev.piton.store.land.Uploader;
import dev.piton.store.replication.LeaderRouter;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.ChangeTable;
import dev.piton.store.storage.DraftSearch;
import dev.piton.store.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A store's draft index: reads are local after a read index, and writes go to the leader.
 * Thread-safe.
 */
final class StoreDrafts implements DraftService {
  private final Storage storage;
  private final LogClient logClient;
  private final LeaderRouter router;

  private final DraftWriter writer;
  private final DraftUpdater updater;

  StoreDrafts(
      Storage storage,
      LogClient logClient,
      LeaderRouter router,
      Uploader uploader,
      Admission admission,
      ChangeLocks locks,
      DraftAttribution attribution) {
    this.storage = storage;
    this.logClient = logClient;
    this.router = router;

    writer = new DraftWriter(storage, logClient, uploader, admission, attribution);

    updater = new DraftUpdater(storage, logClient, admission, locks);
  }

  @Override
  public DraftPage listDrafts(DraftQuery query) {
    logClient.awaitReadIndex();
    return new DraftSearch(storage).listDrafts(query);
  }

  @Override
  public List<DraftStatus> readStatuses(List<ChangesetId> drafts) {
    Map<ChangesetId, ChangeRecord> records = ChangeRecord.indexByMember(readChanges(drafts));
    return drafts.stream()
        .flatMap(draft -> Stream.ofNullable(records.get(draft)).map(each -> each.getStatus(draft)))
        .toList();
  }

  /** Implements {@link ChangeRecord#READ}. */
  List<ChangeRecord> readChanges(List<ChangesetId> drafts) {
    Limits.checkLimit("drafts count", drafts.size(), MAX_STATUS_COUNT);
    logClient.awaitReadIndex();
    return new ChangeTable(storage).readRecords(drafts);
  }

  @Override
  public DraftEvents readEvents(DraftEvents.Query query) {
    Deadline deadline = Deadline.after(DraftEvents.Query.MAX_WAIT);
    query.holdMemory();
    logClient.awaitReadIndex();
    Future<Void> nextWrite = storage.getDrafts().getNextWrite();
    DraftEvents events = new DraftSearch(storage).readEvents(query);
    boolean isIdle = events.throughId() == query.afterId() && !events.hasMore();
    if (isIdle && query.mode() == DraftEvents.Mode.WAIT && deadline.awaitCompletion(nextWrite)) {
      events = new DraftSearch(storage).readEvents(query);
    }

    return events;
  }

  ChangesetId createDraft(Caller caller, Change change) {
    Caller keyed = caller.ensureDraftKey();
    return routeDraft(
        keyed, change, true, leader -> leader.createDraft(keyed, toForwarded(change)));
  }

  @Override
  public ChangesetId stageDraft(Caller caller, Change change) {
    return routeDraft(
        caller,
        change,
        false,
        leader -> leader.getDrafts().stageDraft(caller, toForwarded(change)));
  }

  private Change toForwarded(Change change) {
    return mayHaveEarlierLeader() ? change.withLineage(null) : change;
  }

  private DraftUpdate toForwarded(DraftUpdate update) {
    return update instanceof DraftUpdate.Publish publish && mayHaveEarlierLeader()
        ? publish.withExpectations(
            publish.expectations().stream()
                .map(each -> new DraftUpdate.Expectation(each.source(), each.openDraft()))
                .toList())
        : update;
  }

  /** A leader of release 0.6.0 cannot decode a lineage or a revision. */
  private boolean mayHaveEarlierLeader() {
    if (logClient.getClusterVersion() < ClusterVersion.V7) {
      logClient.awaitReadIndex();
    }
    return logClient.getClusterVersion() < ClusterVersion.V7;
  }

  private ChangesetId routeDraft(
      Caller caller,
      Change change,
      boolean isListed,
      Function<Repository, ChangesetId> remoteWrite) {
    caller.checkCanWrite();
    if (change.lineage() != null && change.lineage().kind() == Lineage.Kind.AMENDMENT) {
      // An amendment that is not recorded would leave its predecessor able to land.
      logClient.requireClusterVersion(ClusterVersion.V7, "an amendment");
    }
    return router.routeRepeatable(
        () -> writer.createDraft(caller, change, isListed),
        remoteWrite,
        Deadline.after(DraftWriter.computeTimeout(change)));
  }

  @Override
  public void updateDrafts(Caller caller, DraftUpdate update) {
    caller.checkCanWrite();
    if (update instanceof DraftUpdate.Publish publish
        && !publish.droppedDrafts().isEmpty()
        && publish.expectations().stream()
            .anyMatch(each -> each.revision() != null && each.openDraft() == null)) {
      logClient.requireClusterVersion(ClusterVersion.V7, "the drop of a draft that is not open");
    }
    if (update instanceof DraftUpdate.Publish publish
        && publish.replacements().stream().anyMatch(DraftUpdate.Replacement::startsChange)) {
      logClient.requireClusterVersion(ClusterVersion.V7, "the listing of a new stack");
    }
    router.routeRepeatable(
        () -> {
          updater.updateDrafts(caller, update);
          return update;
        },
        leader -> {
          leader.getDrafts().updateDrafts(caller, toForwarded(update));
          return update;
        },
        Deadline.after(LogClient.COMMIT_TIMEOUT));
  }
}
