package dev.piton.workspace.checkout;

import dev.piton.api.Revision;
import dev.piton.model.RepositoryPath;
import java.nio.file.Path;
import java.util.List;

/**
 * What to check out, and where.
 *
 * @param directory absolute
 * @param paths empty selects everything
 * @param discardsLocalData whether local edits and untracked files may be removed
 * @param workingDirectory the caller's; a checkout of a directory that contains it works in place
 */
public record CheckoutRequest(
    Path directory,
    List<RepositoryPath> paths,
    Revision revision,
    boolean discardsLocalData,
    Path workingDirectory) {}
