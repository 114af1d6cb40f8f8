package dev.piton.git;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Caller;
import dev.piton.api.GitIndex;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.git.GitArchive;
import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import org.eclipse.jgit.errors.LargeObjectException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Adds to the {@link GitArchive} what a clone needs of original commits: their bytes, their side
 * branches, and the trees and blobs that no changeset maps to. It ignores grafts and replace refs,
 * as a Git server does. It keeps no state, so any later run continues. Not thread-safe.
 */
final class GitArchiver implements AutoCloseable {
  private static final int PAGE_SIZE = 1000;
  private static final int BATCH_COMMIT_COUNT = 1000;
  private static final int MAX_TREE_BYTES = 64 << 20;
  private static final int MAX_REMEMBERED_ID_COUNT = 500_000;

  /** A commit, and the first sequence of main that is or descends from it. */
  record Target(GitId id, long mainSequence) {}

  /** An object that the repository lacks, with those that it refers to. */
  private record Pending(
      Target target,
      GitType type,
      Future<BlobRef> content,
      List<GitId> children,
      boolean isShallow) {}

  private final GitSource git;
  private final Repository repository;
  private final Caller caller;
  private final long tipSequence;
  private final ObjectUploader uploader;
  private final BlobImporter blobs;
  private final ExecutorService executor = Executors.newFixedThreadPool(GitImporter.THREAD_COUNT);
  private final Set<GitId> visitedCommits = new HashSet<>();
  private final Cache<GitId, Boolean> presentIds =
      Caffeine.newBuilder().maximumSize(MAX_REMEMBERED_ID_COUNT).build();

  /** Whether main's first commit lacks a parent, so that every clone of it is shallow anyway. */
  private boolean isHistoryShallow;

  /** Objects that changesets through {@code tipSequence} map to are not archived. */
  GitArchiver(GitSource git, Repository repository, Caller caller, long tipSequence) {
    this.git = git;
    this.repository = repository;
    this.caller = caller;
    this.tipSequence = tipSequence;
    this.uploader = new ObjectUploader(repository, caller);
    this.blobs = new BlobImporter(git, repository, caller, uploader, new LongAdder());
  }

  /**
   * Archives the commits of sequences 1 to {@code lastSequence}, which were all imported. Returns
   * the number that remain, because the source lacks an object or has an oversized one.
   *
   * @param listener told of the number of commits that remain
   */
  long archiveImports(long lastSequence, LongConsumer listener) throws IOException {
    long sequence = findArchivedSequence(lastSequence);
    boolean isFirstRun = sequence == 0;
    try {
      isHistoryShallow = lastSequence > 0 && lacksParent(readTargets(0, 1, 1).getFirst().id());
      while (sequence < lastSequence) {
        listener.accept(lastSequence - sequence);
        List<Target> page = readTargets(sequence, lastSequence, PAGE_SIZE);
        archiveCommits(page, isFirstRun);
        sequence += page.size();
      }
    } catch (MissingObjectException | LargeObjectException _) {
      // The import itself needs fewer objects, and has succeeded.
    }
    return lastSequence - sequence;
  }

  /**
   * Archives {@code targets} with their ancestors. Each must follow its ancestors among them.
   *
   * @param isFirstRun whether this instance meets every ancestor, so that it need not ask for them
   */
  void archiveCommits(List<Target> targets, boolean isFirstRun) throws IOException {
    Set<GitId> missingTargets = listMissing(targets.stream().map(Target::id).toList());
    List<Pending> commits = new ArrayList<>();
    try {
      for (Target target : targets) {
        if (missingTargets.contains(target.id())) {
          addAncestors(target, isFirstRun, commits);
        }
        visitedCommits.add(target.id());
      }
      archiveBatch(commits);
    } catch (IOException | RuntimeException e) {
      // They include objects that did not reach the archive.
      visitedCommits.clear();
      presentIds.invalidateAll();
      throw e;
    }
  }

  private boolean lacksParent(GitId id) throws IOException {
    if (!git.hasOriginal(toObjectId(id))) {
      return false;
    }
    byte[] content = git.openOriginal(toObjectId(id)).getCachedBytes(GitArchive.MAX_COMMIT_BYTES);
    for (GitId parent : GitCommitHeader.parse(content).parents()) {
      if (!git.hasOriginal(toObjectId(parent))) {
        return true;
      }
    }
    return false;
  }

  /** Returns once the stores have derived main through the tip. */
  void awaitDerivation() throws IOException {
    listMissing(List.of(GitId.ZERO));
  }

  /** Returns how many sequences are archived. They are a prefix, and usually all or nearly all. */
  private long findArchivedSequence(long lastSequence) throws IOException {
    long low = 0;
    long high = lastSequence;
    for (long step = 1; low < high; step *= 4) {
      long probe = Math.max(high + 1 - step, (low + high + 1) / 2);
      if (listMissing(List.of(readTargets(probe - 1, probe, 1).getFirst().id())).isEmpty()) {
        low = probe;
      } else {
        high = probe - 1;
      }
      step = Math.min(step, lastSequence);
    }
    return low;
  }

  private List<Target> readTargets(long afterSequence, long lastSequence, int limit)
      throws IOException {
    HistoryQuery query =
        new HistoryQuery(List.of(RepositoryPath.ROOT), afterSequence, lastSequence, false, limit);
    return Changesets.readHistory(repository, query).stream()
        .map(Changesets.Header::changeset)
        .map(changeset ->
            new Target(
                GitId.parse(requireNonNull(changeset.description().gitCommit()).hex()),
                changeset.getLandedSequence()))
        .toList();
  }

  /** Appends the unarchived ancestors of {@code target} and then itself, parents first. */
  private void addAncestors(Target target, boolean isFirstRun, List<Pending> commits)
      throws IOException {
    Deque<GitId> stack = new ArrayDeque<>(List.of(target.id()));
    Set<GitId> absentParents = new HashSet<>();
    while (!stack.isEmpty()) {
      GitId id = stack.getFirst();
      if (visitedCommits.contains(id)) {
        stack.removeFirst();
        continue;
      }
      byte[] content = git.openOriginal(toObjectId(id)).getCachedBytes(GitArchive.MAX_COMMIT_BYTES);
      GitCommitHeader header = GitCommitHeader.parse(content);
      List<GitId> parents =
          header.parents().stream()
              .filter(parent -> !visitedCommits.contains(parent) && !absentParents.contains(parent))
              .toList();
      Collection<GitId> missingParents = isFirstRun ? parents : listMissing(parents);
      for (GitId parent : parents) {
        if (!missingParents.contains(parent)) {
          visitedCommits.add(parent);
        } else if (git.hasOriginal(toObjectId(parent))) {
          stack.addFirst(parent);
        } else if (isHistoryShallow) {
          absentParents.add(parent);
        } else {
          // The archive is permanent, and a complete clone ignores every ref above a shallow
          // commit.
          throw new MissingObjectException(toObjectId(parent), GitType.COMMIT.getCode());
        }
      }
      if (stack.getFirst().equals(id)) {
        visitedCommits.add(id);
        commits.add(
            new Pending(
                new Target(id, target.mainSequence()),
                GitType.COMMIT,
                executor.submit(() -> blobs.copyBytes(content)),
                List.of(header.tree()),
                header.parents().stream().anyMatch(absentParents::contains)));
        if (commits.size() == BATCH_COMMIT_COUNT) {
          archiveBatch(commits);
          commits.clear();
        }
      }
    }
  }

  private void archiveBatch(List<Pending> commits) throws IOException {
    Map<GitId, Pending> contents = uploadContents(commits);
    List<GitArchive.Entry> entries = new ArrayList<>();
    for (Pending commit : commits) {
      addEntries(commit, contents, entries);
    }
    uploader.flush();
    for (List<GitArchive.Entry> batch : partition(entries)) {
      Retries.sendRequest(() -> GitArchive.ADD_OBJECTS.call(repository, caller, batch));
    }
  }

  /**
   * Finds the missing trees and blobs of {@code commits} level by level, and starts their upload.
   */
  private Map<GitId, Pending> uploadContents(List<Pending> commits) throws IOException {
    Map<GitId, Pending> contents = new HashMap<>();
    Map<GitId, GitType> level = new LinkedHashMap<>();
    commits.forEach(commit -> level.put(commit.children().getFirst(), GitType.TREE));
    while (!level.isEmpty()) {
      Map<GitId, GitType> types = new LinkedHashMap<>(level);
      level.clear();
      types.keySet().removeIf(id -> contents.containsKey(id) || isKnownPresent(id));
      Set<GitId> missingIds = listMissing(List.copyOf(types.keySet()));
      for (Map.Entry<GitId, GitType> object : types.entrySet()) {
        GitId id = object.getKey();
        if (missingIds.contains(id)) {
          contents.put(id, uploadContent(id, object.getValue(), level));
        }
        presentIds.put(id, true);
      }
    }
    return contents;
  }

  private Pending uploadContent(GitId id, GitType type, Map<GitId, GitType> nextLevel)
      throws IOException {
    Target target = new Target(id, 0);
    if (type == GitType.BLOB) {
      Future<BlobRef> content =
          executor.submit(() -> blobs.copyObject(git.openOriginal(toObjectId(id))));
      return new Pending(target, type, content, List.of(), false);
    }
    byte[] content = git.openOriginal(toObjectId(id)).getCachedBytes(MAX_TREE_BYTES);
    List<GitId> children = new ArrayList<>();
    for (GitTreeEntry entry : GitTreeEntry.parseTree(content)) {
      if (entry.mode() != FileMode.SUBMODULE) {
        nextLevel.put(entry.id(), entry.mode() == FileMode.DIRECTORY ? GitType.TREE : GitType.BLOB);
        children.add(entry.id());
      }
    }
    return new Pending(
        target, type, executor.submit(() -> blobs.copyBytes(content)), children, false);
  }

  /** Appends {@code object} after what it refers to. */
  private static void addEntries(
      Pending object, Map<GitId, Pending> contents, List<GitArchive.Entry> entries)
      throws IOException {
    for (GitId id : object.children()) {
      Pending child = contents.remove(id);
      if (child != null) {
        addEntries(child, contents, entries);
      }
    }
    entries.add(
        new GitArchive.Entry(
            object.target().id(),
            object.type(),
            Futures.awaitResult(object.content()),
            object.target().mainSequence(),
            object.isShallow()));
  }

  private boolean isKnownPresent(GitId id) {
    return presentIds.getIfPresent(id) != null;
  }

  private Set<GitId> listMissing(List<GitId> ids) throws IOException {
    Set<GitId> missingIds = new HashSet<>();
    for (List<GitId> batch : partition(ids)) {
      GitArchive.Query query = new GitArchive.Query(tipSequence, batch);
      Optional<List<GitId>> response = Optional.empty();
      while (response.isEmpty()) {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException();
        }
        response = Retries.sendRequest(() -> GitArchive.LIST_MISSING.call(repository, query));
      }
      missingIds.addAll(response.get());
    }
    return missingIds;
  }

  private static <T> List<List<T>> partition(List<T> values) {
    return values.stream().gather(Gatherers.windowFixed(GitIndex.MAX_BATCH_COUNT)).toList();
  }

  private static ObjectId toObjectId(GitId id) {
    return ObjectId.fromRaw(id.toBytes());
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
    uploader.close();
    git.closeReaders();
  }
}
