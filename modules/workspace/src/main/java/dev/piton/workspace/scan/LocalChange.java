package dev.piton.workspace.scan;

import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.FileVersion;
import org.jspecify.annotations.Nullable;

/**
 * A path at which the disk differs from the base.
 *
 * @param base null for a new file
 * @param mode the mode on disk; null for a deleted file
 * @param changedNanos the file's status change time; 0 for a deleted file
 */
public record LocalChange(
    RepositoryPath path,
    @Nullable FileVersion base,
    @Nullable FileMode mode,
    long sizeBytes,
    long changedNanos) {}
