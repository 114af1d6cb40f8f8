package dev.piton.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.git.ChangesetTrailer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.eclipse.jgit.errors.RepositoryNotFoundException;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.RepositoryCache;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.eclipse.jgit.util.FS;
import org.jspecify.annotations.Nullable;

/**
 * Read-only access to a Git repository, with its {@link Grafts} applied. Thread-safe: each thread
 * has its own reader.
 */
final class GitSource implements AutoCloseable {
  private static final int MAX_COMMIT_BYTES = 64 << 20;
  private static final int MAX_LISTED_BRANCH_COUNT = 10;

  private final Repository repository;
  private final Grafts grafts;
  private final String replacementsDigest;
  private final Map<Thread, ObjectReader> readers = new ConcurrentHashMap<>();

  private final Map<Thread, ObjectReader> originalReaders = new ConcurrentHashMap<>();

  /** The merges that {@link #listCommits} follows through another parent than the first. */
  private final Map<ObjectId, ObjectId> followedParents = new ConcurrentHashMap<>();

  private final Map<String, byte[]> longNames = new ConcurrentHashMap<>();

  private GitSource(Repository repository) throws IOException {
    this.repository = repository;
    this.grafts = Grafts.read(repository);
    this.replacementsDigest = grafts.computeReplacementsDigest();
  }

  /** Opens a bare repository, a {@code .git} directory or a work tree. */
  static GitSource open(Path directory, int readerCount) throws IOException {
    JgitEnvironment.install(readerCount);
    FileRepositoryBuilder builder = new FileRepositoryBuilder().setMustExist(true);
    if (RepositoryCache.FileKey.isGitRepository(directory.toFile(), FS.DETECTED)) {
      builder.setGitDir(directory.toFile());
    } else {
      builder.setWorkTree(directory.toFile());
    }
    Repository repository;
    try {
      repository = builder.build();
    } catch (RepositoryNotFoundException e) {
      throw new IOException(directory + " is not a Git repository", e);
    }
    String format = repository.getConfig().getString("extensions", null, "objectformat");
    if (format != null && !format.equalsIgnoreCase("sha1")) {
      repository.close();
      throw new IOException(directory + " has objectformat=" + format + "; only sha1 is supported");
    }
    return new GitSource(repository);
  }

  /** A ref's full name, and its commit. */
  record Branch(String refName, ObjectId tip) {}

  /** Resolves a branch, or failing that a tag or any other ref, to a commit. */
  Branch resolveBranch(String branch) throws IOException {
    Ref ref = repository.exactRef(Constants.R_HEADS + branch);
    ref = ref != null ? ref : repository.findRef(branch);
    ObjectId commit = ref == null ? null : repository.resolve(ref.getName() + "^{commit}");
    if (ref == null || commit == null) {
      List<String> branches =
          repository.getRefDatabase().getRefsByPrefix(Constants.R_HEADS).stream()
              .limit(MAX_LISTED_BRANCH_COUNT)
              .map(head -> Repository.shortenRefName(head.getName()))
              .toList();
      throw PitonException.invalidRequest(
          "branch=%s does not exist in %s; its branches include %s"
              .formatted(PitonException.quoteValue(branch), repository.getDirectory(), branches));
    }
    return new Branch(ref.getLeaf().getName(), commit);
  }

  /** Returns the object of each tag, by its short name. */
  SortedMap<String, ObjectId> listTags() throws IOException {
    SortedMap<String, ObjectId> tags = new TreeMap<>();
    for (Ref ref : repository.getRefDatabase().getRefsByPrefix(Constants.R_TAGS)) {
      tags.put(
          ref.getName().substring(Constants.R_TAGS.length()), requireNonNull(ref.getObjectId()));
    }
    return tags;
  }

  long countRefs(String prefix, Set<String> excludedRefs) throws IOException {
    return repository.getRefDatabase().getRefsByPrefix(prefix).stream()
        .filter(ref -> !excludedRefs.contains(ref.getName()))
        .count();
  }

  /**
   * Returns the first-parent commits after {@code base} through {@code tip}, oldest first. Where
   * only another parent of a merge leads to {@code base}, as after {@code git pull --no-rebase},
   * that one becomes its first.
   *
   * @param base null for the whole history
   * @throws PitonException INVALID_REQUEST if {@code base} is not an ancestor
   */
  List<ObjectId> listCommits(@Nullable ObjectId base, ObjectId tip)
      throws IOException, InterruptedException {
    List<ObjectId> commits = new ArrayList<>();
    Set<ObjectId> graftedCommits = new HashSet<>();
    ObjectId id = tip;
    while (id != null && !id.equals(base)) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (grafts.isGrafted(id) && !graftedCommits.add(id)) {
        throw new IOException("grafts make commit " + id.name() + " its own ancestor");
      }
      commits.add(id);
      List<ObjectId> parents = readParents(id);
      id = parents.isEmpty() ? null : parents.getFirst();
    }
    if (base != null && id == null) {
      ObjectId root = commits.getLast();
      if (!extendToAncestor(commits, base)) {
        throw PitonException.invalidRequest(
            "the last imported commit, %s, is not an ancestor of %s: %s"
                .formatted(base.name(), tip.name(), describeRoot(root)));
      }
    }
    return commits.reversed();
  }

  /**
   * Continues a depth-first search whose stack is {@code path}. If it finds {@code ancestor}, each
   * commit of {@code path} has the next as its first parent, and the last has {@code ancestor}.
   */
  private boolean extendToAncestor(List<ObjectId> path, ObjectId ancestor)
      throws IOException, InterruptedException {
    Set<ObjectId> visitedCommits = new HashSet<>(path);
    while (!path.isEmpty()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      ObjectId commit = path.getLast();
      List<ObjectId> parents = readParents(commit);
      ObjectId next =
          parents.stream().filter(id -> !visitedCommits.contains(id)).findFirst().orElse(null);
      if (next == null) {
        followedParents.remove(path.removeLast());
        continue;
      }
      if (!next.equals(parents.getFirst())) {
        followedParents.put(commit, next);
      }
      if (next.equals(ancestor)) {
        return true;
      }
      visitedCommits.add(next);
      path.add(next);
    }
    return false;
  }

  private String describeRoot(ObjectId root) throws IOException {
    if (isShallow(root) && !GitCommit.parseParents(readRawCommit(root)).isEmpty()) {
      return "the clone is shallow at commit " + root.name() + "; run `git fetch --unshallow`";
    }
    return grafts.isGrafted(root) && !isShallow(root)
        ? "a graft or a replace ref ends the history at commit " + root.name()
        : "the branch is older, rewritten or unrelated";
  }

  /** Returns the Git names of the trees read so far that Piton hashes, by hashed name. Mutable. */
  Map<String, byte[]> getLongNames() {
    return longNames;
  }

  boolean isShallow(ObjectId commit) {
    return grafts.shallowCommits().contains(commit);
  }

  String getReplacementsDigest() {
    return replacementsDigest;
  }

  GitCommit readCommit(ObjectId id) throws IOException {
    byte[] raw = readRawCommit(id);
    return GitCommit.parse(id, raw, getParents(id, raw));
  }

  List<ObjectId> readParents(ObjectId commit) throws IOException {
    return getParents(commit, readRawCommit(commit));
  }

  ObjectId readTreeId(ObjectId commit) throws IOException {
    return GitCommit.parseTree(readRawCommit(commit));
  }

  /** Returns the changeset that a commit's trailer names, whatever the encoding of the rest. */
  @Nullable ChangesetId readTrailer(ObjectId commit) throws IOException {
    return ChangesetTrailer.findChangeset(readCommitText(commit));
  }

  /** Returns the whole commit as UTF-8, with U+FFFD for malformed bytes. */
  String readCommitText(ObjectId commit) throws IOException {
    return new String(readRawCommit(commit), UTF_8);
  }

  ObjectLoader openBlob(ObjectId id) throws IOException {
    return getReader().open(id, Constants.OBJ_BLOB);
  }

  long readBlobSize(ObjectId id) throws IOException {
    return getReader().getObjectSize(id, Constants.OBJ_BLOB);
  }

  /** Opens an object as it is stored, whatever replaces it. */
  ObjectLoader openOriginal(ObjectId id) throws IOException {
    return getOriginalReader().open(id);
  }

  boolean hasOriginal(ObjectId id) throws IOException {
    return getOriginalReader().has(id);
  }

  private ObjectReader getOriginalReader() {
    return originalReaders.computeIfAbsent(
        Thread.currentThread(), _ -> repository.newObjectReader());
  }

  ObjectReader getReader() {
    return readers.computeIfAbsent(Thread.currentThread(), _ -> createReader());
  }

  /** Releases the readers, and their caches, of all threads. None may be reading. */
  void closeReaders() {
    readers.values().forEach(ObjectReader::close);
    readers.clear();
    originalReaders.values().forEach(ObjectReader::close);
    originalReaders.clear();
  }

  @Override
  public void close() {
    closeReaders();
    repository.close();
  }

  private ObjectReader createReader() {
    ObjectReader reader = repository.newObjectReader();
    if (grafts.replacements().isEmpty()) {
      return reader;
    }
    return new ObjectReader.Filter() {
      @Override
      protected ObjectReader delegate() {
        return reader;
      }

      @Override
      public ObjectLoader open(AnyObjectId id, int typeHint) throws IOException {
        return reader.open(grafts.resolveObject(id), typeHint);
      }

      @Override
      public long getObjectSize(AnyObjectId id, int typeHint) throws IOException {
        return reader.getObjectSize(grafts.resolveObject(id), typeHint);
      }
    };
  }

  private List<ObjectId> getParents(ObjectId id, byte[] raw) {
    List<ObjectId> graftedParents = grafts.parents().get(id);
    List<ObjectId> parents = graftedParents != null ? graftedParents : GitCommit.parseParents(raw);
    ObjectId followed = followedParents.get(id);
    return followed == null
        ? parents
        : Stream.concat(Stream.of(followed), parents.stream()).distinct().toList();
  }

  private byte[] readRawCommit(ObjectId id) throws IOException {
    return getReader().open(id, Constants.OBJ_COMMIT).getCachedBytes(MAX_COMMIT_BYTES);
  }
}
