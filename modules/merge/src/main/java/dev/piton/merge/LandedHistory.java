package dev.piton.merge;

import dev.piton.api.Blobs;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.RepositoryPath;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Searches the history of main or of a release branch, as the conflict rule does. */
public final class LandedHistory {
  private LandedHistory() {}

  /**
   * Returns the first changeset after {@code position} and through {@code tip} that touched one of
   * up to 1,024 {@code paths}, or null.
   */
  public static @Nullable ChangesetId findFirstTouch(
      Repository repository, Set<RepositoryPath> paths, long position, ChangesetId tip) {
    Ancestry ancestry = Ancestry.readAncestry(repository, tip);
    return ancestry.readSteps(paths, position, ancestry.getTop().position(), false, 1).stream()
        .map(Ancestry.Step::id)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the changeset as which {@code change} landed after its base and through {@code tip}, or
   * null. By the conflict rule, only the first one that touches a file of it can be that.
   */
  public static @Nullable ChangesetId findLand(
      Repository repository, Change change, ChangesetId tip) {
    ChangesetId first =
        findFirstTouch(
            repository,
            Set.of(change.files().getFirst().path()),
            repository.readChangeset(change.base()).getPosition(),
            tip);
    return first != null && isSameChange(repository, repository.readChangeset(first), change)
        ? first
        : null;
  }

  public static boolean isSameChange(Repository repository, Changeset changeset, Change change) {
    if (!changeset.description().author().equals(change.author())
        || changeset.files().getFileCount() != change.files().size()
        || !Blobs.readMessage(repository, changeset.description().message())
            .equals(change.message())) {
      return false;
    }
    Set<FileEdit> edits =
        change.files().stream()
            .map(LandedHistory::normalizeEdit)
            .collect(Collectors.toCollection(HashSet::new));
    changeset
        .files()
        .iterateFiles(repository::readObject)
        .forEachRemaining(file -> edits.remove(FileEdit.of(file.path(), file.value(), null)));
    return edits.isEmpty();
  }

  public static FileEdit normalizeEdit(FileEdit edit) {
    if (!(edit instanceof FileEdit.Write write)) {
      return edit;
    }
    FileEdit.Content content =
        write.content() instanceof FileEdit.Inline inline
            ? new FileEdit.Uploaded(new BlobId(Digest.compute(inline.bytes())))
            : write.content();
    return new FileEdit.Write(write.path(), content, write.mode(), null);
  }
}
