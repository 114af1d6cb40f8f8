package dev.piton.git;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import java.util.List;

/** Reads a page of main's changesets in two round trips. */
final class Changesets {
  private Changesets() {}

  /** {@code query} must select at least one changeset. */
  static List<Changeset> readHistory(Repository repository, HistoryQuery query) {
    List<ChangesetId> ids =
        repository.readHistory(query).stream().map(HistoryEntry::changeset).toList();
    if (ids.isEmpty()) {
      throw new IllegalStateException("main has no changeset for " + query);
    }
    return repository.readObjects(ids).stream().map(Changeset::decode).toList();
  }
}
