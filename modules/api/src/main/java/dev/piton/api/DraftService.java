package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * The draft index of a {@link Repository}, under the same contract. Every read includes each write
 * that was acknowledged before it began.
 */
public interface DraftService {
  /** The most ids in one {@link #readStatuses}: those of two stacks. */
  int MAX_STATUS_COUNT = 2 * Limits.MAX_STACK_DRAFT_COUNT;

  DraftPage listDrafts(DraftQuery query);

  /**
   * Returns the status of each of {@code drafts} that is listed, in the order of {@code drafts}.
   */
  List<DraftStatus> readStatuses(List<ChangesetId> drafts);

  /** NOT_FOUND if the index has not reached the query's {@code afterId}. */
  DraftEvents readEvents(DraftEvents.Query query);

  /**
   * As {@link Repository#createDraft}, but the draft is neither listed nor landable before {@link
   * DraftUpdate.Publish}. A rebase that fails halfway therefore changes nothing.
   */
  ChangesetId stageDraft(Caller caller, Change change);

  void updateDrafts(Caller caller, DraftUpdate update);

  /** Returns false if {@code publish} is a CONFLICT. */
  default boolean tryPublishDrafts(Caller caller, DraftUpdate.Publish publish) {
    try {
      updateDrafts(caller, publish);
      return true;
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.CONFLICT) {
        return false;
      }
      throw e;
    }
  }

  /** Returns the id of the latest event, or 0. */
  default long readLastEventId() {
    return listDrafts(new DraftQuery(DraftState.OPEN, null, null, List.of(), 1, null)).after();
  }

  /**
   * Passes the events after {@code afterId} to {@code sink}, in order and with none skipped: at
   * once, and then at least every few seconds, even if there are none. It outlasts a failover, and
   * returns only by throwing: when the thread is interrupted, the sink throws or the source stays
   * unavailable.
   */
  default void watchDrafts(long afterId, List<RepositoryPath> paths, Consumer<DraftEvents> sink) {
    DraftEvents.Query query = new DraftEvents.Query(afterId, paths, DraftEvents.Mode.IMMEDIATE);
    while (true) {
      query = deliverEvents(query, sink);
      RequestContext.getCurrent().releaseMemory();
    }
  }

  /** Returns the next query. The events are unreachable afterwards, so an idle watch holds none. */
  private DraftEvents.Query deliverEvents(DraftEvents.Query query, Consumer<DraftEvents> sink) {
    DraftEvents events = readEventsWithRetries(query);
    sink.accept(events);
    return new DraftEvents.Query(
        events.throughId(),
        query.paths(),
        events.hasMore() ? DraftEvents.Mode.BULK : DraftEvents.Mode.WAIT);
  }

  private DraftEvents readEventsWithRetries(DraftEvents.Query query) {
    Deadline deadline = Deadline.after(RequestContext.TIMEOUT);
    while (true) {
      try {
        return RequestContext.getCurrent().computeWithMemory(() -> readEvents(query));
      } catch (PitonException e) {
        // Only the first read is immediate, and its caller has no response yet.
        if (!e.getCode().isTransient()
            || query.mode() == DraftEvents.Mode.IMMEDIATE
            || deadline.isExpired()) {
          throw e;
        }
        Deadline.after(Duration.ofMillis(100)).sleepUntilExpired();
      }
    }
  }
}
