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
import dev.piton.model.PitonException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Passes the draft index through. Watchers at the same event id with the same paths share one long
 * poll, so the upstream sees a watch once per cache. Thread-safe.
 */
public final class CacheDrafts implements DraftService {
  /** Half the streams of the connection, which also carries reads of main and lands. */
  static final int MAX_POLL_COUNT = 8192;

  static final int MAX_SUBJECT_POLL_COUNT = MAX_POLL_COUNT * 3 / 4;

  private final Map<String, Integer> pollCountsBySubject = new HashMap<>();

  private final Upstream upstream;
  private final Map<DraftEvents.Query, CompletableFuture<DraftEvents>> polls = new HashMap<>();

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
    String subject = RequestContext.getCurrent().getSubject();
    return Deadline.after(RequestContext.TIMEOUT)
        .awaitResult(joinOrStartPoll(query, subject), "draft events");
  }

  private synchronized CompletableFuture<DraftEvents> joinOrStartPoll(
      DraftEvents.Query query, String subject) {
    CompletableFuture<DraftEvents> running = polls.get(query);
    if (running != null) {
      return running;
    }
    if (polls.size() >= MAX_POLL_COUNT
        || pollCountsBySubject.getOrDefault(subject, 0) >= MAX_SUBJECT_POLL_COUNT) {
      throw PitonException.overloaded(
          "the cache already serves watch_count=" + polls.size() + " distinct watches of drafts");
    }
    CompletableFuture<DraftEvents> poll = new CompletableFuture<>();
    polls.put(query, poll);
    pollCountsBySubject.merge(subject, 1, Integer::sum);
    // On a thread of its own, so that the first watcher's disconnect does not fail the others.
    Thread.startVirtualThread(() -> runPoll(query, subject, poll));
    return poll;
  }

  private synchronized void removePoll(DraftEvents.Query query, String subject) {
    polls.remove(query);
    pollCountsBySubject.computeIfPresent(subject, (_, count) -> count == 1 ? null : count - 1);
  }

  private void runPoll(
      DraftEvents.Query query, String subject, CompletableFuture<DraftEvents> poll) {
    try {
      DraftEvents events = beginRequest().readEvents(query);
      removePoll(query, subject);
      poll.complete(events);
    } catch (RuntimeException e) {
      removePoll(query, subject);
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
