package dev.piton.cache.upstream;

import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.GitCommitId;
import dev.piton.model.PitonException;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitIdList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The upstream's Git index, with its immutable results in memory. Thread-safe. */
public final class CachedGitIndex implements GitIndex {
  private static final int RECORD_HEAP_BYTES = 320;
  private static final int LIST_HEAP_BYTES = 200;

  private final Upstream upstream;

  private final BatchResultCache<ChangesetId, GitObject> commitsByChangeset;
  private final BatchResultCache<ChangesetId, GitId> commitIds;
  private final BatchResultCache<Long, GitObject> commitsBySequence;
  private final BatchResultCache<GitId, GitObject> objects;
  private final BatchResultCache<TreeId, GitIdList> idLists;

  /** It holds up to a quarter of {@code memoryBytes}, and nothing until Git clients come. */
  public CachedGitIndex(Upstream upstream, long memoryBytes) {
    this.upstream = upstream;
    commitsByChangeset = createObjectCache(memoryBytes / 128);
    commitIds = new BatchResultCache<>(memoryBytes / 32, _ -> LIST_HEAP_BYTES, _ -> true);
    commitsBySequence = createObjectCache(memoryBytes / 32);
    objects = createObjectCache(memoryBytes / 16);
    idLists =
        new BatchResultCache<>(
            memoryBytes / 7, list -> LIST_HEAP_BYTES + list.ids().length, _ -> true);
  }

  private static <K> BatchResultCache<K, GitObject> createObjectCache(long maxBytes) {
    return new BatchResultCache<>(
        maxBytes,
        object -> RECORD_HEAP_BYTES + object.getHeldBytes(),
        object -> !(object instanceof GitObject.Missing));
  }

  @Override
  public GitObject readCommit(ChangesetId changeset) {
    return commitsByChangeset
        .getResults(
            List.of(changeset), _ -> loadObjects(index -> List.of(index.readCommit(changeset))))
        .getFirst();
  }

  @Override
  public List<GitId> readCommitIds(List<ChangesetId> changesets) {
    return commitIds.getResults(
        changesets,
        misses -> upstream.runLookup(source -> source.getGitIndex().readCommitIds(misses)));
  }

  @Override
  public List<GitObject> readCommits(long last, int count) {
    List<Long> sequences =
        LongStream.range(0, Math.min(last, count)).map(offset -> last - offset).boxed().toList();
    return commitsBySequence.getResults(
        sequences,
        misses -> {
          long first = misses.getFirst();
          List<GitObject> range =
              loadObjects(index -> index.readCommits(first, (int) (first - misses.getLast() + 1)));
          return misses.stream()
              .filter(sequence -> first - sequence < range.size())
              .map(sequence -> range.get((int) (first - sequence)))
              .toList();
        });
  }

  @Override
  public List<GitIdList> readIdLists(List<TreeId> trees) {
    return idLists.getResults(
        trees, misses -> upstream.runLookup(source -> source.getGitIndex().readIdLists(misses)));
  }

  @Override
  public List<GitObject> findObjects(List<GitId> ids, Absence absence) {
    return objects.getResults(
        ids, misses -> loadObjects(index -> index.findObjects(misses, absence)));
  }

  @Override
  public @Nullable GitObject peekObject(GitId id) {
    return objects.peekResult(id);
  }

  @Override
  public @Nullable ChangesetId findCachedChangeset(Repository repository, GitId id) {
    if (!(peekObject(id) instanceof GitObject.Commit commit) || commit.changeset() == null) {
      return null;
    }
    ChangesetId cached = commit.changeset();
    if (!commit.isImportedOffMain(repository)) {
      return cached;
    }
    // Main may have imported the commit since, which only a store knows.
    return resolveOnMain(repository, id, cached);
  }

  private static ChangesetId resolveOnMain(Repository repository, GitId id, ChangesetId fallback) {
    try {
      return repository.resolveGitCommit(new GitCommitId(id.toString()));
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return fallback;
    }
  }

  /** Drops every result. */
  public void evictMemory() {
    List.of(commitIds, commitsByChangeset, commitsBySequence, objects, idLists)
        .forEach(BatchResultCache::clear);
  }

  /** A client that gets a commit by one key asks for it next by another. */
  private List<GitObject> loadObjects(Function<GitIndex, List<GitObject>> lookup) {
    List<GitObject> loaded = upstream.runLookup(source -> lookup.apply(source.getGitIndex()));
    for (GitObject object : loaded) {
      if (object instanceof GitObject.Commit commit) {
        objects.addResult(commit.id(), commit);
        if (commit.changeset() != null) {
          commitsByChangeset.addResult(commit.changeset(), commit);
        }
        if (commit.isOnMain()) {
          commitsBySequence.addResult(commit.mainSequence(), commit);
        }
      }
    }
    return loaded;
  }
}
