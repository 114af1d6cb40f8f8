package dev.piton.store.land;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.store.storage.ObjectTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * A draft and the drafts below it.
 *
 * @param drafts bottom first
 * @param baseId the landed changeset below the bottom draft
 */
record DraftStack(ChangesetId baseId, Changeset base, SequencedMap<ChangesetId, Changeset> drafts) {
  /** So many changeset headers of the largest size fit in one log entry. */
  static final int MAX_DRAFT_COUNT = 500;

  /** Reads the stack whose top is {@code topId}; it has no drafts if that changeset has landed. */
  static DraftStack readStack(ObjectTable objects, ChangesetId topId) {
    SequencedMap<ChangesetId, Changeset> drafts = new LinkedHashMap<>();
    ChangesetId id = topId;
    Changeset changeset = objects.readChangeset(id);
    while (changeset.isDraft()) {
      drafts.putFirst(id, changeset);
      id = requireNonNull(changeset.parent());
      changeset = objects.readChangeset(id);
    }
    return new DraftStack(id, changeset, drafts);
  }

  /**
   * Returns the sorted paths of the conflict rule, which together may be as long as one request.
   * Throws FORBIDDEN unless {@code caller} may land every file.
   */
  List<RepositoryPath> collectPaths(ObjectTable objects, Caller caller) {
    Set<RepositoryPath> paths = new TreeSet<>();
    long sizeBytes = 0;
    for (Changeset draft : drafts.values()) {
      List<RepositoryPath> draftPaths = new ArrayList<>();
      draft
          .files()
          .iterateFiles(objects::readObject)
          .forEachRemaining(file -> draftPaths.add(file.path()));
      draftPaths.forEach(caller::checkCanLand);
      draftPaths.addAll(Text.parsePaths(objects.readText(draft.description().requireUnchanged())));
      for (RepositoryPath path : draftPaths) {
        sizeBytes += paths.add(path) ? path.toBytes().length : 0;
      }
      Limits.checkLimit("stack paths size_bytes", sizeBytes, Limits.MAX_REQUEST_BYTES);
      Limits.checkLimit("stack paths count", paths.size(), 2L * Limits.MAX_CHANGE_FILE_COUNT);
    }
    return List.copyOf(paths);
  }

  long countFiles() {
    return drafts.values().stream().mapToLong(draft -> draft.files().getFileCount()).sum();
  }
}
