package dev.piton.workspace.commit;

import dev.piton.api.Caller;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes the changeset to make of a workspace's local changes.
 *
 * @param message null only to land a draft with no further changes
 * @param isResolved confirms that the unresolved paths were reviewed
 */
public record CommitRequest(
    Caller caller,
    String author,
    @Nullable String message,
    List<RepositoryPath> requireUnchanged,
    boolean isResolved) {}
