package dev.piton.api;

import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.time.Duration;
import java.util.List;

/**
 * New drafts and changes of state, in order.
 *
 * @param throughId no other matching event has an id up to this one
 * @param hasMore whether further events exist that did not fit
 */
public record DraftEvents(List<Event> events, long throughId, boolean hasMore) {
  /** {@code draft} has the state that the event gave it. Ids ascend, with gaps. */
  public record Event(long id, DraftEntry draft) {}

  /** How long a read may wait, and how large its response may be. */
  public enum Mode {
    /** A small response, at once. */
    IMMEDIATE,
    /** A small response, after up to {@link Query#MAX_WAIT} while there is no event. */
    WAIT,
    /** At least one event, whatever its size. Only this mode is charged to a node's memory. */
    BULK
  }

  /** Selects the events after {@code afterId}. {@code paths} is as in {@link DraftQuery}. */
  public record Query(long afterId, List<RepositoryPath> paths, Mode mode) {
    /** Well below a call's timeout. */
    public static final Duration MAX_WAIT = Duration.ofSeconds(2);

    /** The heap size of a bulk response with the longest message, encoded and decoded. */
    private static final long MAX_BULK_HEAP_BYTES = 5L * Limits.MAX_MESSAGE_BYTES;

    /** Charges the current request before the read, since one event wakes every watcher. */
    public void holdMemory() {
      if (mode == Mode.BULK) {
        RequestContext.getCurrent().holdMemory(MAX_BULK_HEAP_BYTES);
      }
    }

    public Query {
      if (afterId < 0) {
        throw PitonException.invalidRequest("after=" + afterId + " is negative");
      }
      paths = DraftQuery.normalizePaths(paths);
    }
  }
}
