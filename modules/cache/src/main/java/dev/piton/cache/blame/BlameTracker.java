package dev.piton.cache.blame;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Blame;
import dev.piton.api.BlameBatch;
import dev.piton.api.Deadline;
import dev.piton.api.HistoryEntry;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Tip;
import dev.piton.cache.feed.RecentHistory;
import dev.piton.cache.objects.LocalObjects;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.tip.TipTracker;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.FileListId;
import dev.piton.model.FileListPage;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.query.blame.BlameDerivation;
import dev.piton.query.text.Lines;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves blames of landed changesets at a shared cache while main moves. A blame stays valid until
 * its path is touched, which the recent history shows; after a touch it is derived from the
 * previous blame and one diff. A derivation reads only local objects, so a blame costs at most one
 * upstream request. Thread-safe.
 */
public final class BlameTracker {
  private static final int PAGE_CACHE_BYTES = 2 << 20;

  /** Of both versions. A longer diff needs a memory budget, which the stores have. */
  private static final int MAX_DIFF_LINE_COUNT = 100_000;

  final BlameVersions versions;

  /** Each file of a wide land would otherwise decode its page again. */
  private final Cache<FileListId, FileListPage> pages =
      Caffeine.newBuilder()
          .maximumWeight(PAGE_CACHE_BYTES)
          .<FileListId, FileListPage>weigher((_, page) -> page.estimateHeapBytes())
          .executor(Runnable::run)
          .build();

  private final LocalObjects objects;
  private final Upstream upstream;
  private final TipTracker tips;
  private final Map<RepositoryPath, CompletableFuture<Boolean>> loads = new ConcurrentHashMap<>();

  public BlameTracker(
      ObjectCache objects,
      Upstream upstream,
      RecentHistory history,
      TipTracker tips,
      long maxBytes) {
    this.objects = new LocalObjects(objects);
    this.upstream = upstream;
    this.tips = tips;
    versions = new BlameVersions(history, maxBytes);
  }

  public static int estimateHeapBytes(Blame blame) {
    return BlameVersions.estimateHeapBytes(blame);
  }

  /** {@code revision} is any landed changeset. */
  public Blame readBlame(Tip revision, RepositoryPath path) {
    tips.awaitFeed(revision.sequence());
    CompletableFuture<Boolean> load = new CompletableFuture<>();
    // One load per path at a time: even at another sequence, its result usually serves this
    // request.
    for (int joinCount = 0; ; joinCount++) {
      Blame blame = versions.findBlame(path, revision.sequence());
      if (blame != null) {
        return blame;
      }
      Deadline deadline = SharedLoads.beginLoad();
      CompletableFuture<Boolean> running = loads.putIfAbsent(path, load);
      if (running == null || joinCount == 2) {
        break;
      }
      SharedLoads.joinLoad(running, deadline, "a blame");
    }
    try {
      return loadBlame(revision, path);
    } catch (RuntimeException e) {
      SharedLoads.shareFailure(load, e);
      throw e;
    } finally {
      loads.remove(path, load);
      load.complete(true);
    }
  }

  private Blame loadBlame(Tip revision, RepositoryPath path) {
    Blame blame = deriveBlame(path, revision.sequence());
    if (blame == null) {
      BlobId blob = findBlob(revision, path);
      blame = upstream.readBlame(revision.changeset(), path);
      versions.addVersion(path, new BlameVersions.Version(blame, blob, revision.sequence()));
    }
    return blame;
  }

  /** Loads what cannot be derived in one upstream request. */
  public BlameBatch readBlames(Tip revision, List<RepositoryPath> paths) {
    tips.awaitFeed(revision.sequence());
    Map<RepositoryPath, @Nullable BlobId> missing = new LinkedHashMap<>();
    BlameBatch local =
        BlameBatch.collectBlames(
            paths,
            path -> {
              Blame blame = deriveBlame(path, revision.sequence());
              if (blame == null) {
                missing.put(path, findBlob(revision, path));
              }
              return blame;
            });
    if (missing.isEmpty()) {
      return local;
    }
    Map<RepositoryPath, Blame> loaded =
        upstream
            .readBlames(new BlameBatch.Request(revision.changeset(), List.copyOf(missing.keySet())))
            .blames();
    loaded.forEach((path, blame) ->
        versions.addVersion(
            path, new BlameVersions.Version(blame, missing.get(path), revision.sequence())));
    return BlameBatch.collectBlames(
        paths, path -> loaded.getOrDefault(path, local.blames().get(path)));
  }

  /**
   * Returns the content of {@code path} if its trees are local and it is one object. Throws
   * NOT_FOUND if the trees lack it, so that a stampede on a deleted file does not go upstream.
   */
  private @Nullable BlobId findBlob(Tip revision, RepositoryPath path) {
    try {
      TreeValue value = objects.findValue(revision.root(), path);
      if (value == null) {
        throw PrefetchedTrees.createAbsentPathError(revision.changeset(), path);
      }
      return findSingleBlob(value);
    } catch (LocalObjects.MissException _) {
      return null;
    }
  }

  static @Nullable BlobId findSingleBlob(@Nullable TreeValue value) {
    return value instanceof TreeValue.File file && file.blob().manifest() == null
        ? file.blob().id()
        : null;
  }

  /**
   * Returns the blame if a version holds at {@code sequence} or leads to it, and otherwise null.
   */
  private @Nullable Blame deriveBlame(RepositoryPath path, long sequence) {
    BlameVersions.Version version = versions.findVersion(path, sequence);
    List<HistoryEntry> touches = versions.findTouches(version, path, sequence);
    if (touches == null) {
      return null;
    }
    try {
      for (HistoryEntry touch : touches) {
        version = deriveNext(version, path, touch);
        if (version == null) {
          return null;
        }
        versions.addVersion(path, version);
      }
    } catch (LocalObjects.MissException _) {
      return null;
    }
    if (version == null) {
      return null;
    }
    version.extendThrough(sequence);
    return version.blame;
  }

  /**
   * Returns null unless the touch edits {@code previous}, or creates the file if that is null. The
   * stores decide copies, deletions, and large and binary files.
   */
  private BlameVersions.@Nullable Version deriveNext(
      BlameVersions.@Nullable Version previous, RepositoryPath path, HistoryEntry touch) {
    Changeset changeset = objects.readChangeset(touch.changeset());
    FileChange change = changeset.files().findFile(path, this::readPage);
    BlobId blob =
        change == null || change.copySource() != null ? null : findSingleBlob(change.value());
    if (blob == null
        || (previous == null ? hasParentEntry(changeset, path) : previous.blob == null)) {
      return null;
    }
    byte[] content = objects.readBlob(blob);
    byte[] oldContent =
        previous == null ? new byte[0] : objects.readBlob(requireNonNull(previous.blob));
    if (Lines.isBinary(content)
        || Lines.countLines(oldContent) + Lines.countLines(content) > MAX_DIFF_LINE_COUNT) {
      return null;
    }
    Blame blame =
        BlameDerivation.deriveBlame(
            previous == null ? null : previous.blame,
            oldContent,
            content,
            Blame.Origin.of(touch.changeset(), changeset));
    return new BlameVersions.Version(blame, blob, touch.sequence());
  }

  private FileListPage readPage(FileListId id) {
    FileListPage page = pages.getIfPresent(id);
    if (page == null) {
      page = FileListPage.decode(objects.readObject(id));
      pages.put(id, page);
    }
    return page;
  }

  private boolean hasParentEntry(Changeset changeset, RepositoryPath path) {
    TreeId root = objects.readChangeset(requireNonNull(changeset.parent())).root();
    return objects.findValue(root, path) != null;
  }
}
