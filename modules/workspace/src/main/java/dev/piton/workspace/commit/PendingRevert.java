package dev.piton.workspace.commit;

import dev.piton.api.DraftEvents;
import dev.piton.api.DraftService;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last draft event before the first run of a revert that has not reported its result. It
 * identifies a rerun even if an earlier command has reported the change; see {@link
 * RevertReceipts}. Without a writable file it covers one run. Not thread-safe.
 */
final class PendingRevert {
  private final DraftService drafts;
  private final @Nullable Path file;
  private @Nullable Long startEventId;
  private boolean isRerun;

  PendingRevert(DraftService drafts, @Nullable Path file) {
    this.drafts = drafts;
    this.file = file;
  }

  /** Precedes each request that can list a draft. Returns the event id. */
  long recordStart() {
    if (startEventId == null) {
      Long recordedId = readEventId();
      isRerun = recordedId != null;
      startEventId = recordedId != null ? recordedId : writeEventId(drafts.readLastEventId());
    }
    return startEventId;
  }

  boolean isRerun() {
    return isRerun;
  }

  /** Returns whether a draft of {@code change} was listed or changed state since the first run. */
  boolean hasEventSinceStart(ChangesetId change) {
    DraftEvents page = new DraftEvents(List.of(), recordStart(), true);
    while (page.hasMore()) {
      try {
        page =
            drafts.readEvents(
                new DraftEvents.Query(page.throughId(), List.of(), DraftEvents.Mode.BULK));
      } catch (PitonException e) {
        if (e.getCode() == ErrorCode.NOT_FOUND || e.getCode() == ErrorCode.INVALID_REQUEST) {
          return true; // A restore has lost the event, so nothing shows that the change is older.
        }
        throw e;
      }
      if (page.events().stream().anyMatch(event -> event.draft().change().equals(change))) {
        return true;
      }
    }
    return false;
  }

  void deleteRecord() {
    try {
      if (file != null && startEventId != null) {
        Files.deleteIfExists(file);
        startEventId = null;
      }
    } catch (IOException _) {
      // A stale record can cause a refusal, but never a draft.
    }
  }

  private @Nullable Long readEventId() {
    try {
      return file == null ? null : Long.valueOf(Files.readString(file).strip());
    } catch (IOException | NumberFormatException _) {
      return null; // No request follows an incomplete write.
    }
  }

  private long writeEventId(long eventId) {
    try {
      if (file != null) {
        Files.createDirectories(file.getParent());
        Files.writeString(
            file,
            eventId + "\n",
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.SYNC);
      }
    } catch (IOException _) {
      // A revert also works on a read-only file system.
    }
    return eventId;
  }
}
