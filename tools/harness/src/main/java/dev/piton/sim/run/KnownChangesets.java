package dev.piton.sim.run;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.util.List;

/**
 * The ids of main that this process has seen, from which jobs with a lag take theirs, as a CI
 * scheduler would hand them out. Thread-safe.
 */
final class KnownChangesets {
  private static final int MAX_ID_COUNT = 200_000;

  private final Cache<Long, ChangesetId> ids =
      Caffeine.newBuilder().maximumSize(MAX_ID_COUNT).build();
  private volatile long skippedAfter;
  private volatile long skippedThrough;

  /** Makes lags pass over the warm-up's changesets, which leave the tree as it was. */
  void skipRange(long afterSequence, long throughSequence) {
    skippedAfter = afterSequence;
    skippedThrough = throughSequence;
  }

  /** Returns the sequence that is {@code lag} behind the last that {@code host} saw. */
  long subtractLag(SimulatedHost host, long lag) {
    return subtractLag(host.getLastSeenSequence(), lag);
  }

  private long subtractLag(long sequence, long lag) {
    boolean crossesSkipped = sequence >= skippedThrough && sequence - lag <= skippedThrough;
    return Math.max(0, sequence - lag - (crossesSkipped ? skippedThrough - skippedAfter : 0));
  }

  void addId(long sequence, ChangesetId id) {
    if (ids.getIfPresent(sequence) == null) {
      ids.put(sequence, id);
    }
  }

  /** Returns the ids that the first jobs with a lag up to {@code maxLag} need. */
  List<HistoryEntry> findRecentIds(Repository repository, long tipSequence, int maxLag) {
    int limit = (int) Math.min(maxLag + 1L, HistoryQuery.MAX_LIMIT);
    HistoryQuery query =
        new HistoryQuery(List.of(RepositoryPath.ROOT), 0, subtractLag(tipSequence, 0), true, limit);
    return repository.readHistory(query);
  }

  ChangesetId resolveId(Repository repository, long sequence) {
    ChangesetId id = ids.getIfPresent(sequence);
    return id == null ? repository.resolveSequence(sequence) : id;
  }
}
