package dev.piton.store.land;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.GitIndex;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandResult;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitTag;
import dev.piton.store.entry.AdvanceBranchCommand;
import dev.piton.store.entry.CreateRefCommand;
import dev.piton.store.entry.Outcome;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates refs, and appends to release branches. These writes bypass the sequencer, so they do not
 * delay its batches. Leader only. Thread-safe.
 */
final class BranchWriter {
  private static final int LOCK_COUNT = 64;
  private static final int MAX_PENDING_TREE_COUNT = 1024;

  private final Storage storage;
  private final LogClient logClient;
  private final Uploader uploader;
  private final Admission admission;
  private final LandPreparer preparer;
  private final List<Semaphore> locks =
      Stream.generate(() -> new Semaphore(1, true)).limit(LOCK_COUNT).toList();
  private final List<Semaphore> creationLocks =
      Stream.generate(() -> new Semaphore(1, true)).limit(LOCK_COUNT).toList();

  BranchWriter(
      Storage storage,
      LogClient logClient,
      Uploader uploader,
      Admission admission,
      LandPreparer preparer) {
    this.storage = storage;
    this.logClient = logClient;
    this.uploader = uploader;
    this.admission = admission;
    this.preparer = preparer;
  }

  /** Returns the release. The lock only saves lands from failing each other's compare-and-swap. */
  Runnable lockBranch(String branch, Deadline deadline) {
    Semaphore lock = locks.get(Math.floorMod(branch.hashCode(), LOCK_COUNT));
    if (!deadline.acquirePermits(lock, 1)) {
      throw PitonException.overloaded(
          "earlier lands on " + RefName.ofBranch(branch).describe() + " are in progress");
    }
    return lock::release;
  }

  /** Stages the trees of {@code land} on {@code branch}, and proposes it. */
  void submitLand(QueuedLand land, Ref branch) {
    AdvanceBranchCommand entry =
        buildEntry(
            branch.changeset(),
            land.land().commits(),
            land.land().objects(),
            branch.name().name(),
            land.collectionCount(),
            new AdvanceBranchCommand.Key(land.key(), land.fingerprint()));
    var _ =
        logClient
            .proposeEntry(
                land.checkedTerm().isPresent() ? land.checkedTerm() : logClient.getLeaderTerm(),
                entry,
                null,
                policy -> land.isPermitted(logClient.getFence(), policy))
            .thenAcceptAsync(
                outcome ->
                    land.outcome()
                        .complete(
                            switch (outcome) {
                              case APPLIED ->
                                  new QueuedLand.Landed(
                                      new LandResult.Landed(
                                          entry.listIds().getLast(), LandResult.Landed.ON_BRANCH));
                              case REJECTED ->
                                  new QueuedLand.Rejected(
                                      PitonException.unavailable(
                                          "an election or another write preceded the land"));
                              case UNKNOWN -> new QueuedLand.Unknown();
                            }),
                Thread::startVirtualThread);
  }

  /** Implements {@link RefService#CREATE}. */
  Ref createRef(Caller caller, RefService.Creation creation, GitIndex gitIndex) {
    caller.checkCanCreateRef();
    GitTag tag = creation.findTag();
    Runnable release = admission.admitWrite(1);
    try {
      ChangesetId id = creation.changeset();
      if (logClient.readConfirmingAbsence(() -> storage.getObjects().readChangeset(id)).isDraft()
          || id.equals(Changeset.GENESIS_ID)) {
        throw PitonException.invalidRequest(
            "rev=%s is a draft or the empty changeset; %s needs a changeset that has landed"
                .formatted(id, creation.name().describe()));
      }
      // The check would seal the Git ids, which an import must leave open for an anchor.
      if (tag != null
          && !caller.scope().isAdmin()
          && !tag.commit().equals(gitIndex.readCommit(id).id())) {
        throw PitonException.invalidRequest("the annotation does not name the commit of rev=" + id);
      }
      // An existing ref and an obstacle are permanent, so stale state may report them.
      Ref ref = findCreated(creation);
      if (ref == null) {
        LogClient.awaitApplied(proposeCreation(creation), LogClient.COMMIT_TIMEOUT);
        ref = requireNonNull(findCreated(creation));
      }
      return ref;
    } finally {
      release.run();
    }
  }

  /**
   * The leader checks for ambiguity, since the effect of the entry is that of release 0.7.0. So the
   * name stays locked until the entry has an outcome, and the entry is tied to the term of the
   * check.
   */
  private CompletableFuture<Outcome> proposeCreation(RefService.Creation creation) {
    RefName name = creation.name();
    Semaphore lock = creationLocks.get(Math.floorMod(name.name().hashCode(), LOCK_COUNT));
    if (!Deadline.after(LogClient.COMMIT_TIMEOUT).acquirePermits(lock, 1)) {
      throw PitonException.unavailable("an earlier creation of a ref has not been committed");
    }
    try {
      OptionalLong term = logClient.getLeaderTerm();
      name.checkUnambiguous(other -> storage.getRefs().findRef(other) != null);
      return logClient
          .proposeEntry(term, new CreateRefCommand(creation), null)
          .whenComplete((_, _) -> lock.release());
    } catch (RuntimeException e) {
      lock.release();
      throw e;
    }
  }

  /** Returns null if the name is free, and throws if {@code creation} can have no effect. */
  private @Nullable Ref findCreated(RefService.Creation creation) {
    PitonException obstacle = storage.getRefs().findObstacle(creation.name());
    Ref ref = storage.getRefs().findRef(creation.name());
    if (ref == null && obstacle != null) {
      throw obstacle;
    }
    if (ref != null
        && !((ref.start().equals(creation.changeset())
                || ref.changeset().equals(creation.changeset()))
            && (creation.annotation().length == 0
                || Objects.equals(ref.annotation(), creation.findTag())))) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "%s already exists, at changeset=%s; a name cannot be replaced"
              .formatted(ref.name().describe(), ref.changeset()));
    }
    return ref;
  }

  /** Implements {@link RefService#IMPORT}. */
  List<ChangesetId> importCommits(Caller caller, RefService.Import request) {
    LandPreparer.checkImport(caller, request.commits());
    long weight =
        request.commits().stream().mapToLong(commit -> commit.files().getFileCount()).sum();
    Runnable release = admission.admitWrite(weight);
    try {
      logClient.awaitReadIndex();
      long collectionCount = logClient.getCollectionCount();
      ObjectTable objects = storage.getObjects();
      Changeset base = objects.readChangeset(request.base());
      if (base.isDraft() || request.commits().isEmpty()) {
        throw PitonException.invalidRequest("an import needs commits, and a base that has landed");
      }
      List<ImportedCommit> commits = preparer.resolveImport(caller, request.commits(), base.root());
      AdvanceBranchCommand entry =
          buildEntry(request.base(), commits, List.of(), request.branch(), collectionCount, null);
      ChangesetId top = entry.listIds().getLast();
      ChangesetId tip =
          request.branch() == null
              ? null
              : storage.getRefs().readBranch(request.branch()).changeset();
      if (objects.hasObject(top)
          && (tip == null || BranchLink.isAncestor(top, tip, objects::readChangeset))) {
        return entry.listIds();
      }
      if (tip != null && !tip.equals(request.base())) {
        throw new PitonException(ErrorCode.CONFLICT, "the branch has moved to changeset=" + tip);
      }
      LogClient.awaitApplied(logClient.proposeEntry(entry, null), LogClient.COMMIT_TIMEOUT);
      return entry.listIds();
    } finally {
      release.run();
    }
  }

  /** An imported changeset records no branch, so that all refs that reach its commit share it. */
  private AdvanceBranchCommand buildEntry(
      ChangesetId base,
      List<ImportedCommit> commits,
      List<StoredObject> pendingObjects,
      @Nullable String branch,
      long collectionCount,
      AdvanceBranchCommand.@Nullable Key key) {
    ObjectTable objects = storage.getObjects();
    Map<ChangesetId, Changeset> built = new HashMap<>();
    Function<ChangesetId, Changeset> reader =
        id -> built.containsKey(id) ? built.get(id) : objects.readChangeset(id);
    Map<TreeId, Tree> builtTrees = new HashMap<>();
    Uploader.Staging staging = uploader.startStaging();
    pendingObjects.forEach(staging);
    List<StoredObject> changesets = new ArrayList<>();
    ChangesetId parent = base;
    for (ImportedCommit commit : commits) {
      BranchLink link = BranchLink.ofChild(parent, reader);
      // Staged trees are readable once they are committed, so each flush empties the overlay.
      if (builtTrees.size() > MAX_PENDING_TREE_COUNT) {
        staging.commitAll();
        builtTrees.clear();
      }
      TreeId root =
          TreeEditor.applyChanges(
              id -> builtTrees.containsKey(id) ? builtTrees.get(id) : objects.readTree(id),
              reader.apply(parent).root(),
              commit.files().iterateFiles(objects.createReader(pendingObjects)),
              (object, tree) -> {
                staging.accept(object);
                if (builtTrees.size() <= MAX_PENDING_TREE_COUNT) {
                  builtTrees.put((TreeId) object.id(), tree);
                }
              });
      Description description = commit.description();
      Changeset changeset =
          new Changeset(
              parent,
              null,
              root,
              description.withExtensions(
                  link.addTo(description.extensions(), key == null ? null : branch)),
              commit.files());
      changesets.add(changeset.toObject());
      parent = (ChangesetId) changesets.getLast().id();
      built.put(parent, changeset);
    }
    return new AdvanceBranchCommand(
        branch,
        collectionCount,
        key,
        changesets,
        staging.commitBulk(PreparedLand.MAX_OBJECT_BYTES));
  }
}
