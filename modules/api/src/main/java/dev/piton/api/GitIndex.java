package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitIdList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The two-way map between Piton's objects and Git's. It is a function of replicated state, and the
 * first commit id that it returns seals it. A call waits for a store's derivation, and is
 * UNAVAILABLE if that lags past the deadline. Thread-safe.
 */
public interface GitIndex {
  /** The most ids, trees or sequences of one call. */
  int MAX_BATCH_COUNT = 2048;

  /** A list of objects ends with the one that brings its held content to this size. */
  int MAX_BATCH_BYTES = 1 << 20;

  /** What a {@link GitObject.Missing} must prove. More may wait for more derivation. */
  enum Absence {
    UNCERTAIN,
    NO_OBJECT,
    NO_COMMIT,
    NO_COMMIT_OF_MAIN
  }

  /**
   * Returns the commit of a changeset other than genesis: a {@link GitObject.Commit}, or {@link
   * GitObject.Missing} if it was imported and is not in the archive.
   */
  GitObject readCommit(ChangesetId changeset);

  /** Returns the id of the commit of each of {@code changesets}. */
  default List<GitId> readCommitIds(List<ChangesetId> changesets) {
    return changesets.stream().map(changeset -> readCommit(changeset).id()).toList();
  }

  /** Reads ahead: returns the commits of up to {@code count} sequences, from {@code last} down. */
  List<GitObject> readCommits(long last, int count);

  /** Returns the id list of each of {@code trees}, which have no shards. */
  List<GitIdList> readIdLists(List<TreeId> trees);

  /** Returns the objects of a prefix of {@code ids}, at least one. */
  List<GitObject> findObjects(List<GitId> ids, Absence absence);

  /** Returns the object if a cache has it in memory. It never waits. */
  default @Nullable GitObject peekObject(GitId id) {
    return null;
  }

  /**
   * Returns the changeset of a commit that the cache {@code repository} has in memory, also in an
   * outage. That of main replaces that of an imported tag or branch, if the stores respond in time.
   */
  default @Nullable ChangesetId findCachedChangeset(Repository repository, GitId id) {
    return null;
  }

  /** As {@link #findObjects}, for all of any number of {@code ids}. */
  default List<GitObject> findAllObjects(List<GitId> ids, Absence absence) {
    List<GitObject> objects = new ArrayList<>(ids.size());
    for (long heldBytes = 0; objects.size() < ids.size(); ) {
      int end = Math.min(ids.size(), objects.size() + MAX_BATCH_COUNT);
      List<GitObject> batch = findObjects(ids.subList(objects.size(), end), absence);
      heldBytes += batch.stream().mapToLong(GitObject::getHeldBytes).sum();
      RequestContext.getCurrent().holdMemory(heldBytes);
      objects.addAll(batch);
      if (objects.size() < ids.size()) {
        RequestContext.getCurrent().restartDeadline();
      }
    }
    return objects;
  }
}
