package dev.piton.api.query;

import dev.piton.model.ChangesetId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changesets, newest first. */
public record LogPage(
    ChangesetId changeset,
    @Nullable Long sequence,
    List<LogEntry> changesets,
    @Nullable String next)
    implements Page {}
