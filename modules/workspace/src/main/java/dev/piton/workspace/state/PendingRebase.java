package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.api.FileEdit;
import dev.piton.api.query.Resolution;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rebase whose conflicts are being resolved in the workspace. It is written before the workspace
 * moves, and counts only while the base is {@code preview}, so it begins and ends with that move.
 *
 * @param preview the rebase up to the conflicting draft, in which each conflicting file has its
 *     merged version
 * @param displacedPaths the files of {@code onto} that the preview lacks because a conflicting file
 *     is above or below them. Keeping that file deletes them
 * @param progress null in a record of a release before 0.7.0, whose preview has the whole stack
 */
public record PendingRebase(
    ChangesetId draft,
    ChangesetId onto,
    ChangesetId preview,
    List<RepositoryPath> conflictPaths,
    List<RepositoryPath> displacedPaths,
    @Nullable Progress progress) {
  private static final String FILE_NAME = "rebase";

  /**
   * How far the rebase has come.
   *
   * @param resolutions those of the drafts so far. Their content is in the repository
   * @param restores whether the command had {@code --as-author}
   */
  public record Progress(
      ChangesetId conflictingDraft, List<Resolution> resolutions, boolean restores) {}

  /** A cherry-pick of {@code source} has no conflicting draft, so its preview stands for one. */
  public static PendingRebase ofCherryPick(
      ChangesetId source,
      ChangesetId onto,
      ChangesetId preview,
      List<RepositoryPath> conflictPaths) {
    return new PendingRebase(
        source, onto, preview, conflictPaths, List.of(), new Progress(preview, List.of(), false));
  }

  public boolean isCherryPick() {
    return progress != null && progress.conflictingDraft.equals(preview);
  }

  public static @Nullable PendingRebase findRebase(LockedWorkspace workspace, Base base) {
    byte[] bytes = Directories.findContent(workspace.getMetadata(), FILE_NAME);
    if (bytes == null) {
      return null;
    }
    List<PendingRebase> records = new ArrayList<>();
    try {
      Decoder decoder = new Decoder(bytes);
      do {
        records.add(readFrom(decoder));
      } while (decoder.hasRemaining());
    } catch (CorruptDataException e) {
      throw workspace.createDamageError(FILE_NAME, e);
    }
    return records.stream()
        .filter(rebase -> rebase.preview.equals(base.changeset()))
        .findFirst()
        .orElse(null);
  }

  /** Null removes the record. That of {@code base} stays valid until the workspace has moved. */
  public static void writeRebase(
      LockedWorkspace workspace, Base base, @Nullable PendingRebase rebase) {
    if (rebase == null) {
      workspace.getMetadata().removeFile(FILE_NAME);
      return;
    }
    Encoder encoder = new Encoder();
    rebase.writeTo(encoder);
    PendingRebase current = findRebase(workspace, base);
    if (current != null && !current.preview.equals(rebase.preview)) {
      current.writeTo(encoder);
    }
    Directories.replaceFile(workspace.getMetadata(), FILE_NAME, encoder.toByteArray());
  }

  private static PendingRebase readFrom(Decoder decoder) {
    return new PendingRebase(
        decoder.readChangesetId(),
        decoder.readChangesetId(),
        decoder.readChangesetId(),
        decoder.readList(Decoder::readPath),
        decoder.hasRemaining() ? decoder.readList(Decoder::readPath) : List.of(),
        decoder.hasRemaining() ? decoder.readOptional(PendingRebase::readProgress) : null);
  }

  private static Progress readProgress(Decoder decoder) {
    return new Progress(
        decoder.readChangesetId(),
        decoder.readList(
            input -> new Resolution(input.readChangesetId(), FileEdit.readFrom(input))),
        decoder.readBoolean());
  }

  private void writeTo(Encoder encoder) {
    encoder
        .writeDigest(draft.digest())
        .writeDigest(onto.digest())
        .writeDigest(preview.digest())
        .writeList(conflictPaths, (path, output) -> output.writePath(path))
        .writeList(displacedPaths, (path, output) -> output.writePath(path))
        .writeOptional(progress, PendingRebase::writeProgress);
  }

  private static void writeProgress(Progress progress, Encoder encoder) {
    encoder
        .writeDigest(progress.conflictingDraft.digest())
        .writeList(
            progress.resolutions,
            (each, output) ->
                each.edit().writeTo(output.writeDigest(requireNonNull(each.draft()).digest())))
        .writeBoolean(progress.restores);
  }
}
