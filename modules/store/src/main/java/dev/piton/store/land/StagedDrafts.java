package dev.piton.store.land;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.store.storage.DraftIndex;
import java.time.Duration;

/**
 * Rejects a delayed publication that lacks an expectation, which a node of release 0.3.0 cannot
 * forward. Its change must have had no event since its draft was staged. Thread-safe.
 */
public final class StagedDrafts {
  private static final long REJECTED = -1;

  private final DraftIndex index;

  /** The timeout also bounds the events that a check reads. */
  private final Cache<ChangesetId, Long> eventIdsByDraft =
      Caffeine.newBuilder().maximumSize(20_000).expireAfterWrite(Duration.ofMinutes(1)).build();

  public StagedDrafts(DraftIndex index) {
    this.index = index;
  }

  public void recordStaging(ChangesetId draft) {
    eventIdsByDraft.put(draft, index.readLastEventId());
  }

  /**
   * Also throws CONFLICT if this store has no record of the draft, as after an election. A caller
   * that still runs then stages it again.
   */
  public void checkNotOutdated(DraftUpdate.Publish publish) {
    if (publish.replacements().isEmpty()) {
      return;
    }
    DraftUpdate.Replacement top = publish.replacements().getLast();
    DraftIndex.Row source = index.readRow(top.source());
    if (source.state() == DraftState.OPEN
        || publish.expectations().stream().anyMatch(each -> each.source().equals(top.source()))) {
      return;
    }
    Long eventId = eventIdsByDraft.getIfPresent(top.draft());
    // After a CONFLICT, the revert of releases 0.4.0 and 0.5.0 sends the same draft without end.
    boolean isRepeated = eventId != null && eventId == REJECTED;
    if (eventId == null || isRepeated || index.hasEventAfter(source.change(), eventId)) {
      eventIdsByDraft.put(top.draft(), REJECTED);
      throw new PitonException(
          isRepeated ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
          "the change of draft=%s may have been updated since draft=%s was staged"
              .formatted(top.source(), top.draft()));
    }
  }
}
