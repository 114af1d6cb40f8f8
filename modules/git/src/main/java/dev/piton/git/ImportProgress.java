package dev.piton.git;

import dev.piton.model.ChangesetId;
import java.util.Map;

/**
 * How far an import is.
 *
 * @param commitCount the commits that main lacked at the start
 * @param unarchivedCount while the archive is being filled, the commits that remain
 * @param contentBytes the uncompressed file content read so far
 * @param tip the newest changeset that the import has seen or created
 * @param omissions what was not carried; no count is zero
 */
public record ImportProgress(
    long importedCount,
    long commitCount,
    long unarchivedCount,
    long contentBytes,
    ChangesetId tip,
    long sequence,
    Map<Omission, Long> omissions) {}
