package dev.piton.api.query;

import dev.piton.model.ChangesetId;
import org.jspecify.annotations.Nullable;

/** A result that was computed at one changeset. */
public interface QueryResult {
  ChangesetId changeset();

  /** Returns the changeset's position on main, or null for a draft. */
  @Nullable Long sequence();
}
