package dev.piton.workspace.state;

import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.MemoryCharge;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workspace's last stack of drafts, or its last land. If a restore loses {@code changeset},
 * nothing else shows that a rename or a deletion at {@code paths} was the user's.
 */
public record OwnChange(ChangesetId changeset, List<RepositoryPath> paths) {
  static final String FILE_NAME = "own-change";

  public static @Nullable OwnChange findChange(LockedWorkspace workspace) {
    byte[] bytes = Directories.findContent(workspace.getMetadata(), FILE_NAME);
    if (bytes == null) {
      return null;
    }
    MemoryCharge.addBytes(LockedWorkspace.STATE_SIZE_FACTOR * bytes.length);
    try {
      return Decoder.decodeAll(
          bytes,
          input -> new OwnChange(input.readChangesetId(), input.readList(Decoder::readPath)));
    } catch (CorruptDataException e) {
      throw workspace.createDamageError(FILE_NAME, e);
    }
  }

  /**
   * Precedes a move from {@code oldBase} to {@code target}, which adds the user's edits at {@code
   * newPaths}. A move from a draft continues its change: it stacks, rewrites or lands the draft.
   */
  public static void recordMove(
      LockedWorkspace workspace, Base oldBase, ChangesetId target, List<RepositoryPath> newPaths) {
    OwnChange earlier = oldBase.isDraft() ? findChange(workspace) : null;
    List<RepositoryPath> paths =
        earlier == null
            ? newPaths
            : Stream.concat(earlier.paths.stream(), newPaths.stream()).distinct().toList();
    if (!paths.isEmpty()) {
      Directories.replaceFile(
          workspace.getMetadata(),
          FILE_NAME,
          new Encoder()
              .writeDigest(target.digest())
              .writeList(paths, (path, output) -> output.writePath(path))
              .toByteArray());
    }
  }
}
