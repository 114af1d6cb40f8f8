package dev.piton.api.query;

import dev.piton.model.ChangesetId;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/** A changeset in a log or a watch. {@code sequence} is null for a draft. */
public record LogEntry(
    ChangesetId changeset,
    @Nullable Long sequence,
    String author,
    OffsetDateTime time,
    String message) {}
