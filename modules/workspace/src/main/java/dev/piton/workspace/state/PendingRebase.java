package dev.piton.workspace.state;

import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rebase whose conflicts are being resolved in the workspace. It is written before the workspace
 * moves, and counts only while the base is {@code preview}, so it begins and ends with that move.
 *
 * @param preview the rebased draft in which each conflicting file has its merged version
 * @param displacedPaths the files of {@code onto} that the preview lacks because a conflicting file
 *     is above or below them. Keeping that file deletes them
 */
public record PendingRebase(
    ChangesetId draft,
    ChangesetId onto,
    ChangesetId preview,
    List<RepositoryPath> conflictPaths,
    List<RepositoryPath> displacedPaths) {
  private static final String FILE_NAME = "rebase";

  public static @Nullable PendingRebase findRebase(LockedWorkspace workspace, Base base) {
    byte[] bytes = Directories.findContent(workspace.getMetadata(), FILE_NAME);
    if (bytes == null) {
      return null;
    }
    try {
      PendingRebase rebase =
          Decoder.decodeAll(
              bytes,
              decoder ->
                  new PendingRebase(
                      decoder.readChangesetId(),
                      decoder.readChangesetId(),
                      decoder.readChangesetId(),
                      decoder.readList(Decoder::readPath),
                      decoder.hasRemaining() ? decoder.readList(Decoder::readPath) : List.of()));
      return rebase.preview.equals(base.changeset()) ? rebase : null;
    } catch (CorruptDataException e) {
      throw workspace.createDamageError(FILE_NAME, e);
    }
  }

  /** Null removes the record. */
  public static void writeRebase(LockedWorkspace workspace, @Nullable PendingRebase rebase) {
    if (rebase == null) {
      workspace.getMetadata().removeFile(FILE_NAME);
      return;
    }
    Encoder encoder =
        new Encoder()
            .writeDigest(rebase.draft.digest())
            .writeDigest(rebase.onto.digest())
            .writeDigest(rebase.preview.digest())
            .writeList(rebase.conflictPaths, (path, output) -> output.writePath(path));
    // Releases before 0.6.0 read only a record without this list.
    if (!rebase.displacedPaths.isEmpty()) {
      encoder.writeList(rebase.displacedPaths, (path, output) -> output.writePath(path));
    }
    Directories.replaceFile(workspace.getMetadata(), FILE_NAME, encoder.toByteArray());
  }
}
