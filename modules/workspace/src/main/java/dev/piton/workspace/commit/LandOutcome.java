package dev.piton.workspace.commit;

import dev.piton.api.LandResult;
import org.jspecify.annotations.Nullable;

/**
 * What a workspace's land did.
 *
 * @param warning after a successful land, what remains to be done in the workspace
 */
public record LandOutcome(LandResult result, @Nullable String warning) {}
