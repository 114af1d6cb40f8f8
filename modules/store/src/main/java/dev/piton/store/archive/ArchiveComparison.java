package dev.piton.store.archive;

import dev.piton.api.Policy;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.store.entry.AdvanceCommand;
import dev.piton.store.entry.BeginHistoryCommand;
import dev.piton.store.entry.DraftCommand;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.entry.UploadCommand;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compares the end of an archived history with the leader's log and state. They differ after the
 * stores have lost committed entries: on an only store's old disk, or when main resumes from a
 * minority. Not thread-safe.
 */
final class ArchiveComparison {
  /** Bounds the time for which a new leader uploads nothing. */
  private static final int MAX_SEGMENT_COUNT = 256;

  enum Verdict {
    /** The leader's log has the bucket's last entries. */
    CONTINUED,
    /**
     * Nothing contradicts the leader, but its log has dropped those entries, or they are damaged.
     */
    UNPROVEN,
    /** The bucket has an entry, a tip or a policy that the leader lacks. */
    DIVERGED
  }

  private final ArchivedHistory history;
  private final ReplicatedLog log;
  private final Storage storage;
  private final List<ArchivedHistory.Segment> segments = new ArrayList<>();
  private final ArchivedHistory.Checkpoint checkpoint;
  private boolean isDiverged;
  private boolean isUnproven;
  private boolean hasMatchedEntry;
  private boolean hasSeenLand;
  private ArchivedHistory.@Nullable ForkPoint lastSharedLand;

  /**
   * @param awaitReadIndex runs after the listings, so that the entries of a successor do not count
   *     as lost
   */
  ArchiveComparison(
      ArchivedHistory history, ReplicatedLog log, Storage storage, Runnable awaitReadIndex)
      throws IOException {
    this.history = history;
    this.log = log;
    this.storage = storage;
    checkpoint = history.readLastCheckpoint();
    Optional<ChangesetId> checkpointTip = history.findCheckpointTip(checkpoint);
    Policy policy = readPolicy();
    long headIndex = history.readHead().lastIndex();
    history.visitSegments(segment -> segments.add(segment) && segments.size() < MAX_SEGMENT_COUNT);
    awaitReadIndex.run();

    long segmentIndex = segments.isEmpty() ? 0 : segments.getFirst().lastIndex();
    Policy ownPolicy = storage.getPolicies().readPolicy();
    isDiverged =
        Math.max(headIndex, Math.max(segmentIndex, checkpoint.index()))
                > storage.getMain().readAppliedIndex()
            || checkpoint.sequence() > storage.getMain().readTip().sequence()
            || checkpointTip.filter(tip -> !isOnMain(tip, checkpoint.sequence())).isPresent()
            || policy.version() > ownPolicy.version()
            || (policy.version() == ownPolicy.version() && !hasSameRules(policy, ownPolicy));
    isUnproven = checkpoint.index() > segmentIndex;
    for (ArchivedHistory.Segment segment : segments) {
      compareSegment(segment);
      if (lastSharedLand != null || (hasMatchedEntry && !isDiverged)) {
        break;
      }
    }
  }

  /** A leader of 0.7.0 uploads the policy again without its later fields. */
  private static boolean hasSameRules(Policy archived, Policy own) {
    return archived.revocations().equals(own.revocations())
        && archived.rules().equals(own.rules())
        && archived.redactions().equals(own.redactions());
  }

  private Policy readPolicy() throws IOException {
    try {
      return history.readLastPolicy();
    } catch (CorruptDataException _) {
      // Its key still has its version, and no policy of that version is known to equal it.
      Policy own = storage.getPolicies().readPolicy();
      long version = history.readLastPolicyVersion();
      return version > own.version()
          ? new Policy(version, own.revocations(), own.rules(), own.redactions())
          : Policy.EMPTY;
    }
  }

  private void compareSegment(ArchivedHistory.Segment segment) throws IOException {
    List<CommittedEntry> entries;
    try {
      entries = history.readSegment(segment);
    } catch (CorruptDataException _) {
      entries = List.of();
    }
    isUnproven |= entries.isEmpty();
    for (int position = entries.size() - 1; position >= 0; position--) {
      CommittedEntry entry = entries.get(position);
      StoreCommand command = StoreCommand.decode(entry.data());
      long afterIndex = position == 0 ? segment.afterIndex() : entries.get(position - 1).index();
      boolean isInLog = !isDiverged && compareEntry(afterIndex, entry);
      hasMatchedEntry |= isInLog && isUnique(command);
      isUnproven |= !hasMatchedEntry && !isInLog;
      if (command instanceof AdvanceCommand advance
          && !advance.lands().isEmpty()
          && lastSharedLand == null) {
        StoredObject top = advance.lands().getLast().changesets().getLast();
        long sequence = Changeset.decode(top).getLandedSequence();
        if (isOnMain(top.id(), sequence)) {
          lastSharedLand =
              new ArchivedHistory.ForkPoint(entry.index(), sequence, (ChangesetId) top.id());
        } else if (!hasMatchedEntry && !hasSeenLand) {
          isDiverged = true; // A rejected batch looks the same. A needless fork loses nothing.
        }
        hasSeenLand = true;
      }
    }
  }

  /** Returns whether {@code archived} is the log's first entry after {@code afterIndex}. */
  private boolean compareEntry(long afterIndex, CommittedEntry archived) throws IOException {
    Optional<List<CommittedEntry>> own = log.readAppliedEntries(afterIndex, archived.index(), 1);
    if (own.isEmpty()) {
      return false;
    }
    long appliedIndex = storage.getMain().readAppliedIndex();
    if (own.get().isEmpty()) {
      if (log.readAppliedEntries(appliedIndex - 1, appliedIndex, 1).equals(own)) {
        throw new IOException("the leader's disk does not have its last entries yet");
      }
      // The disk may have received the entry since the first read.
      own = log.readAppliedEntries(afterIndex, archived.index(), 1);
    }
    boolean isEqual =
        own.orElse(List.of()).stream()
            .limit(1)
            .anyMatch(entry ->
                entry.index() == archived.index() && Arrays.equals(entry.data(), archived.data()));
    isDiverged |= own.isPresent() && !isEqual;
    return isEqual;
  }

  /** Such an entry has a time or a random value, so two logs that share it share their prefix. */
  private static boolean isUnique(StoreCommand command) {
    return command instanceof AdvanceCommand
        || command instanceof DraftCommand
        || command instanceof BeginHistoryCommand
        || (command instanceof UploadCommand upload && !upload.objects().isEmpty());
  }

  private boolean isOnMain(ObjectId id, long sequence) {
    return sequence <= storage.getMain().readTip().sequence()
        && storage.getMain().readChangesetId(sequence).equals(id);
  }

  Verdict getVerdict() {
    return isDiverged ? Verdict.DIVERGED : isUnproven ? Verdict.UNPROVEN : Verdict.CONTINUED;
  }

  /** Returns the last land that the bucket is known to share with the leader's main. */
  ArchivedHistory.ForkPoint readForkPoint() throws IOException {
    if (lastSharedLand == null && segments.size() == MAX_SEGMENT_COUNT) {
      searchOlderSegments();
    }
    if (lastSharedLand != null) {
      return lastSharedLand;
    }
    ArchivedHistory.ForkPoint earlier = history.readForkPoint();
    return isOnMain(earlier.changeset(), earlier.sequence())
        ? earlier
        : ArchivedHistory.ForkPoint.NONE;
  }

  /** A binary search, since every shared land precedes every lost one. */
  private void searchOlderSegments() throws IOException {
    List<ArchivedHistory.Segment> newestFirst = new ArrayList<>();
    history.visitSegments(newestFirst::add);
    ArchivedHistory.ForkPoint newestShared = null;
    int low = MAX_SEGMENT_COUNT;
    int high = newestFirst.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      lastSharedLand = null;
      hasSeenLand = false;
      int end = middle;
      while (!hasSeenLand && end < Math.min(high, middle + MAX_SEGMENT_COUNT)) {
        compareSegment(newestFirst.get(end++));
      }
      if (lastSharedLand != null) {
        newestShared = lastSharedLand;
      }
      if (lastSharedLand != null || (!hasSeenLand && end == high)) {
        high = middle;
      } else {
        low = end;
      }
    }
    lastSharedLand = newestShared;
  }

  ArchivedHistory.Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Of those that end last, it returns the one of the latest run. */
  Optional<ArchivedHistory.Segment> findLastSegment() {
    return segments.stream()
        .max(
            Comparator.comparingLong(ArchivedHistory.Segment::lastIndex)
                .thenComparingLong(ArchivedHistory.Segment::runIndex));
  }
}
