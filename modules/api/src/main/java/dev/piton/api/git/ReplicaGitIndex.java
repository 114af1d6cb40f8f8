package dev.piton.api.git;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Deadline;
import dev.piton.api.GitIndex;
import dev.piton.api.GitIndexService;
import dev.piton.api.GitObject;
import dev.piton.api.ObjectSource;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.ServiceRegistry;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitCommitHeader;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitIdList;
import dev.piton.model.git.GitType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers from the records of one replica. Thread-safe. */
public final class ReplicaGitIndex implements GitIndex {
  /** The state of a replica, and the background derivation over it. */
  public interface Replica {
    /** Returns the current records. Throws UNAVAILABLE while the cluster has none. */
    GitRecords openRecords();

    /** Returns once this replica has applied every acknowledged write. */
    void awaitWrites();

    /** Returns whether main was derived through {@code sequence} in time. */
    boolean awaitMain(long sequence, Deadline deadline);

    /** As {@link #awaitMain}, for the records of its trees too. */
    boolean awaitTrees(long sequence, Deadline deadline);

    long getAppliedSequence();

    /** Returns whether every draft that this replica has applied was derived in time. */
    boolean awaitDrafts(Deadline deadline);

    /** Returns once this replica has applied a seal: this one, or an earlier one. */
    void sealIds(GitRecords.Seal seal);

    /** Runs on the leader. Does nothing if the content of an entry does not exist. */
    void addObjects(List<GitArchive.Entry> entries);
  }

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(4);

  private final Repository repository;
  private final Replica replica;

  /** {@code repository} is as for {@link CommitDerivation}. */
  public ReplicaGitIndex(Repository repository, Replica replica) {
    this.repository = repository;
    this.replica = replica;
  }

  /** {@code source} has the node's policy. */
  public void addHandlers(ServiceRegistry registry, ObjectSource source) {
    GitIndexService.addHandlers(registry, this, source);
    registry.addHandler(GitArchive.LIST_MISSING, (_, query) -> listMissing(query));
    registry.addHandler(GitArchive.READ_TREE_ID, (_, changeset) -> awaitCommit(changeset).tree());
    registry.addHandler(GitArchive.FIND_EXACT_COMMIT, (_, changeset) -> findExactCommit(changeset));
    registry.addHandler(
        GitArchive.ADD_OBJECTS,
        (caller, entries) -> {
          caller.checkIsAdmin();
          addObjects(entries);
          return true;
        });
    registry.addHandler(
        GitArchive.SET_ANCHOR,
        (caller, anchor) -> {
          caller.checkIsAdmin();
          repository.resolveSequence(anchor.getLastSequence());
          checkUploaded(anchor.ids());
          replica.sealIds(new GitRecords.Seal(anchor));
          return true;
        });
  }

  @Override
  public GitObject readCommit(ChangesetId changeset) {
    ensureSealed();
    GitRecords.Commit commit = awaitCommit(changeset);
    GitObject object = buildCommit(replica.openRecords(), changeset, commit);
    if (object instanceof GitObject.Missing) {
      replica.awaitWrites();
      return buildCommit(replica.openRecords(), changeset, commit);
    }
    return object;
  }

  @Override
  public List<GitId> readCommitIds(List<ChangesetId> changesets) {
    ensureSealed();
    return changesets.stream().map(changeset -> awaitCommit(changeset).id()).toList();
  }

  @Override
  public List<GitObject> readCommits(long last, int count) {
    ensureSealed();
    repository.resolveSequence(last);
    awaitMain(last);
    GitRecords records = replica.openRecords();
    return collectObjects(
        (int) Math.min(last, count),
        index -> {
          ChangesetId changeset = repository.resolveSequence(last - index);
          return buildCommit(records, changeset, requireDerived(records.findCommit(changeset)));
        });
  }

  @Override
  public List<GitIdList> readIdLists(List<TreeId> trees) {
    GitRecords records = replica.openRecords();
    try {
      return trees.stream().map(new TreeDerivation(repository, records)::deriveIdList).toList();
    } finally {
      records.flush();
    }
  }

  @Override
  public List<GitObject> findObjects(List<GitId> ids, Absence absence) {
    boolean isSealed = replica.openRecords().findSeal() != null;
    List<GitObject> objects =
        readConfirmingAbsence(
            records -> collectObjects(ids.size(), index -> findObject(records, ids.get(index))),
            found ->
                absence == Absence.UNCERTAIN
                    || found.stream().noneMatch(GitObject.Missing.class::isInstance),
            absence);
    if (isSealed || objects.stream().noneMatch(GitObject.Commit.class::isInstance)) {
      return objects;
    }
    ensureSealed();
    return findObjects(ids, absence);
  }

  /** Another store may have named what this one has yet to derive: on main, or in a draft. */
  private <T> T readConfirmingAbsence(
      Function<GitRecords, T> read, Predicate<T> isComplete, Absence absence) {
    T result = read.apply(replica.openRecords());
    if (isComplete.test(result)) {
      return result;
    }
    replica.awaitWrites();
    long sequence = replica.getAppliedSequence();
    awaitMain(sequence);
    result = read.apply(replica.openRecords());
    if (absence == Absence.NO_COMMIT_OF_MAIN || isComplete.test(result)) {
      return result;
    }
    if (!replica.awaitDrafts(RequestContext.getCurrent().getDeadline())) {
      throw PitonException.unavailable("the store is still deriving the Git ids of drafts");
    }
    result = read.apply(replica.openRecords());
    if (absence == Absence.NO_COMMIT || isComplete.test(result)) {
      return result;
    }
    if (!replica.awaitTrees(sequence, RequestContext.getCurrent().getDeadline())) {
      throw PitonException.unavailable(
          "the store is still indexing Git trees, and has reached sequence="
              + replica.openRecords().readTreeWatermark());
    }
    return read.apply(replica.openRecords());
  }

  private GitObject findObject(GitRecords records, GitId id) {
    GitObject derived = records.findObject(id);
    if (derived != null) {
      return derived;
    }
    ChangesetId changeset = records.findChangeset(id);
    GitRecords.Commit commit = changeset == null ? null : records.findCommit(changeset);
    if (changeset != null && commit != null) {
      return buildCommit(records, changeset, commit);
    }
    GitArchive.Entry entry = records.findArchived(id);
    if (entry == null) {
      return Objects.<GitObject>requireNonNullElse(
          records.findAnnotation(id), new GitObject.Missing(id));
    }
    if (entry.type() != GitType.COMMIT) {
      return new GitObject.Stored(id, entry.type(), entry.content());
    }
    // Caches keep the result, so it must not lack a changeset that is yet to be derived.
    if (entry.mainSequence() != GitObject.Commit.OFF_MAIN
        && entry.mainSequence() > records.readMainWatermark()) {
      awaitMain(entry.mainSequence());
      return findObject(replica.openRecords(), id);
    }
    byte[] content = Blobs.readBytes(repository, entry.content());
    return new GitObject.Commit(id, content, entry.mainSequence(), null, null, entry.isShallow());
  }

  private GitObject buildCommit(GitRecords records, ChangesetId id, GitRecords.Commit commit) {
    Changeset changeset = repository.readChangeset(id);
    GitArchive.Entry entry = records.findArchived(commit.id());
    byte[] content =
        entry != null
            ? Blobs.readBytes(repository, entry.content())
            : CommitDerivation.formatCommit(
                repository, id, changeset.description(), commit.tree(), commit.parent());
    if (entry == null && !GitId.compute(GitType.COMMIT, content).equals(commit.id())) {
      return new GitObject.Missing(commit.id());
    }
    long mergeSequence =
        entry != null && changeset.isOnBranch() ? entry.mainSequence() : GitObject.Commit.OFF_MAIN;
    return new GitObject.Commit(
        commit.id(),
        content,
        Math.min(mergeSequence, commit.mainSequence()),
        id,
        GitCommitHeader.parse(content).tree().equals(commit.tree()) ? changeset.root() : null,
        entry != null && entry.isShallow(),
        mergeSequence != GitObject.Commit.OFF_MAIN);
  }

  private Optional<GitId> findExactCommit(ChangesetId changeset) {
    replica.awaitWrites();
    return replica.openRecords().findSeal() != null
            && readCommit(changeset) instanceof GitObject.Commit commit
            && commit.root() != null
        ? Optional.of(commit.id())
        : Optional.empty();
  }

  private Optional<List<GitId>> listMissing(GitArchive.Query query) {
    replica.awaitWrites();
    Deadline deadline = Deadline.after(POLL_TIMEOUT);
    if (!replica.awaitTrees(query.throughSequence(), deadline)) {
      return Optional.empty();
    }
    // After a timeout, the import archives trees that the changesets off main would have given.
    replica.awaitDrafts(deadline);
    GitRecords records = replica.openRecords();
    return Optional.of(
        query.ids().stream()
            .filter(id -> records.findObject(id) == null && records.findArchived(id) == null)
            .toList());
  }

  private void addObjects(List<GitArchive.Entry> entries) {
    for (GitArchive.Entry entry : entries) {
      checkUploaded(entry.content());
      if (entry.type() == GitType.COMMIT) {
        Limits.checkLimit(
            "commit size_bytes", entry.content().sizeBytes(), GitArchive.MAX_COMMIT_BYTES);
        byte[] content = Blobs.readBytes(repository, entry.content());
        if (!GitId.compute(GitType.COMMIT, content).equals(entry.id())) {
          throw PitonException.invalidRequest("commit " + entry.id() + " has other content");
        }
      }
    }
    replica.addObjects(entries);
  }

  private void checkUploaded(BlobRef blob) {
    if (!repository.findBlob(blob.id()).equals(blob)) {
      throw PitonException.invalidRequest(blob.id().describe() + " has another size or manifest");
    }
  }

  private GitRecords.Commit awaitCommit(ChangesetId changeset) {
    if (changeset.equals(Changeset.GENESIS_ID)) {
      throw PitonException.notFound("sequence=0 has no Git commit");
    }
    long sequence = new CommitDerivation(repository, replica.openRecords()).deriveDraft(changeset);
    if (sequence > 0) {
      awaitMain(sequence);
      new CommitDerivation(repository, replica.openRecords()).deriveDraft(changeset);
    }
    return requireDerived(replica.openRecords().findCommit(changeset));
  }

  private static GitRecords.Commit requireDerived(GitRecords.@Nullable Commit commit) {
    if (commit == null) {
      throw PitonException.unavailable("a snapshot or an anchor has reset the derived Git ids");
    }
    return commit;
  }

  private void ensureSealed() {
    if (replica.openRecords().findSeal() == null) {
      replica.sealIds(new GitRecords.Seal(null));
      requireNonNull(replica.openRecords().findSeal());
    }
  }

  private void awaitMain(long sequence) {
    if (!replica.awaitMain(sequence, RequestContext.getCurrent().getDeadline())) {
      throw createLagError();
    }
  }

  private PitonException createLagError() {
    return PitonException.unavailable(
        "the store is still deriving Git ids, and has reached sequence="
            + replica.openRecords().readMainWatermark());
  }

  private static List<GitObject> collectObjects(int count, IntFunction<GitObject> reader) {
    List<GitObject> objects = new ArrayList<>();
    for (long sizeBytes = 0; objects.size() < count && sizeBytes < MAX_BATCH_BYTES; ) {
      objects.add(reader.apply(objects.size()));
      sizeBytes += objects.getLast().getHeldBytes();
    }
    return objects;
  }
}
