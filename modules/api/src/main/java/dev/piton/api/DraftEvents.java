package dev.piton.api;

import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.time.Duration;
import java.util.List;

/**
 * New drafts and changes of state, in order.
 *
 * @param throughId no other matching event has an id up to this one
 */
public record DraftEvents(List<Event> events, long throughId) {
  /** {@code draft} has the state that the event gave it. Ids ascend, with gaps. */
  public record Event(long id, DraftEntry draft) {}

  /**
   * Selects the events after {@code afterId}.
   *
   * @param paths as in {@link DraftQuery}
   * @param waits whether to wait up to {@link #MAX_WAIT} while there is no event
   */
  public record Query(long afterId, List<RepositoryPath> paths, boolean waits) {
    /** Well below a call's timeout. */
    public static final Duration MAX_WAIT = Duration.ofSeconds(2);

    public Query {
      if (afterId < 0) {
        throw PitonException.invalidRequest("after=" + afterId + " is negative");
      }
      paths = DraftQuery.normalizePaths(paths);
    }
  }
}
