package dev.piton.cache.upstream;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftService;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.RequestContext;
import dev.piton.model.ChangesetId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Passes the draft index through. Watchers at the same event id with the same paths share one long
 * poll, so the upstream sees a watch once per cache. Thread-safe.
 */
public final class CacheDrafts implements DraftService {
  private final Upstream upstream;
  private final Map<DraftEvents.Query, CompletableFuture<DraftEvents>> polls =
      new ConcurrentHashMap<>();

  public CacheDrafts(Upstream upstream) {
    this.upstream = upstream;
  }

  @Override
  public DraftPage listDrafts(DraftQuery query) {
    return beginRequest().listDrafts(query);
  }

  @Override
  public List<DraftStatus> readStatuses(List<ChangesetId> drafts) {
    return beginRequest().readStatuses(drafts);
  }

  @Override
  public DraftEvents readEvents(DraftEvents.Query query) {
    if (query.mode() != DraftEvents.Mode.WAIT) {
      query.holdMemory();
      return beginRequest().readEvents(query);
    }
    CompletableFuture<DraftEvents> own = new CompletableFuture<>();
    CompletableFuture<DraftEvents> running = polls.putIfAbsent(query, own);
    if (running == null) {
      // On a thread of its own, so that the first watcher's disconnect does not fail the others.
      Thread.startVirtualThread(() -> runPoll(query, own));
    }
    return Deadline.after(RequestContext.TIMEOUT)
        .awaitResult(running == null ? own : running, "draft events");
  }

  private void runPoll(DraftEvents.Query query, CompletableFuture<DraftEvents> poll) {
    try {
      DraftEvents events = beginRequest().readEvents(query);
      polls.remove(query);
      poll.complete(events);
    } catch (RuntimeException e) {
      polls.remove(query);
      poll.completeExceptionally(e);
    }
  }

  @Override
  public ChangesetId stageDraft(Caller caller, Change change) {
    return beginRequest().stageDraft(caller, change);
  }

  @Override
  public void updateDrafts(Caller caller, DraftUpdate update) {
    beginRequest().updateDrafts(caller, update);
  }

  private DraftService beginRequest() {
    return upstream.beginRequest().getDrafts();
  }
}
