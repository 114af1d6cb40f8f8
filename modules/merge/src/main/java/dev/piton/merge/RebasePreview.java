package dev.piton.merge;

import dev.piton.api.query.ConflictException;
import dev.piton.model.ChangesetId;
import org.jspecify.annotations.Nullable;

/**
 * A rebase as drafts that can be read, but are not listed and cannot land.
 *
 * @param parent the result below the draft that conflicts; without a conflict, {@code result}
 * @param result the last draft that was applied, in which each conflicting file has its merged
 *     version; or the rebase's {@code onto} if no draft changes anything there
 * @param conflict null if the whole stack was applied
 */
public record RebasePreview(
    ChangesetId parent, ChangesetId result, @Nullable ConflictException conflict) {}
