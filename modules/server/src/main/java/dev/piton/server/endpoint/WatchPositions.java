package dev.piton.server.endpoint;

import dev.piton.api.HistoryId;
import dev.piton.api.Revision;
import dev.piton.model.PitonException;

/**
 * The event ids of a watch of main. A restore gives the sequences after its backup to other
 * changesets, so their ids also name the history.
 *
 * @param lastSharedSequence the last sequence that no restore has reused
 * @param idOffset what the ids of later sequences add to them; a multiple of {@link #TAG_UNIT}
 */
record WatchPositions(long lastSharedSequence, long idOffset) {
  /** The last ten digits of an id are its sequence. */
  private static final long TAG_UNIT = 10_000_000_000L;

  /** Keeps every id below 2^53, so that it is exact as a number of JavaScript. */
  private static final long TAG_COUNT = 900_000;

  static WatchPositions of(HistoryId history, long lastSharedSequence) {
    return new WatchPositions(lastSharedSequence, (1 + history.value() % TAG_COUNT) * TAG_UNIT);
  }

  long getEventId(long sequence) {
    return sequence <= lastSharedSequence ? sequence : idOffset + sequence;
  }

  /**
   * Replaces an event id by its sequence. Throws INVALID_REQUEST if it may be of another history.
   *
   * @param hasEpoch whether the request has proved its history by {@code Piton-Epoch}
   */
  Revision resolveStart(Revision after, boolean hasEpoch) {
    if (!(after instanceof Revision.Sequence(long id)) || id <= lastSharedSequence) {
      return after;
    }
    if (id - id % TAG_UNIT == idOffset) {
      return new Revision.Sequence(id - idOffset);
    }
    if (hasEpoch && id < TAG_UNIT) {
      return after;
    }
    throw PitonException.invalidRequest(
        ("after=%d may name a changeset that a restore lost: sequences above %d were reused. Pass"
                + " the id of a changeset on main, or that of an event since the restore")
            .formatted(id, lastSharedSequence));
  }
}
