package dev.piton.store.land;

import static java.util.Objects.requireNonNull;

import dev.piton.api.AbandonedDraftException;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ClusterVersion;
import dev.piton.api.DraftState;
import dev.piton.api.Lineage;
import dev.piton.api.RefService;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListWriter;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.query.read.DraftStack;
import dev.piton.store.entry.DraftCommand;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.Storage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates drafts. Leader only. Thread-safe. */
public final class DraftWriter {

  private final Storage storage;
  private final LogClient logClient;
  private final Uploader uploader;
  private final Admission admission;
  private final DraftAttribution attribution;

  public DraftWriter(
      Storage storage,
      LogClient logClient,
      Uploader uploader,
      Admission admission,
      DraftAttribution attribution) {
    this.attribution = attribution;
    this.storage = storage;
    this.logClient = logClient;
    this.uploader = uploader;
    this.admission = admission;
  }

  /** Returns whether accepting {@code change} can depend on main beyond its base. */
  private static boolean dependsOnMain(Change change) {
    return change.requireUnchanged().stream().anyMatch(WriteRules::hasPatternSyntax);
  }

  /** Throws TOO_LARGE for a change with too many directories. */
  public static Duration computeTimeout(Change change) {
    return Admission.computeTimeout(ChangeSize.measureChange(change).getWeight());
  }

  public ChangesetId createDraft(Caller caller, Change change, boolean isListed) {
    change.files().forEach(edit -> caller.checkCanDraft(edit.path()));
    long weight = ChangeSize.measureChange(change).getWeight();
    EvictedContent evicted = new EvictedContent(storage, uploader);
    if (evicted.hasEvictedSets()) {
      evicted.uploadForChange(change);
    }
    // It may wait for the memory of a merge, so it holds no permit.
    Set<String> writers =
        logClient.readConfirmingAbsence(() -> attribution.findWriters(caller, change));
    Runnable release = admission.admitWrite(weight);
    try {
      if (dependsOnMain(change)) {
        // A deposed leader would reject a required path that its successor has landed.
        logClient.awaitReadIndex();
      }
      while (true) {
        long collectionCount = logClient.getCollectionCount();
        try {
          return logClient.readConfirmingAbsence(
              () -> writeDraft(caller, change, writers, weight, isListed));
        } catch (PitonException e) {
          // The entry of a draft that a collection overtook has no effect.
          if (e.getCode() != ErrorCode.UNAVAILABLE
              || logClient.getCollectionCount() == collectionCount) {
            throw e;
          }
        }
      }
    } finally {
      release.run();
    }
  }

  private ChangesetId writeDraft(
      Caller caller, Change change, Set<String> writers, long weight, boolean isListed) {
    long collectionCount = logClient.getCollectionCount();
    DraftStack stack = DraftStack.readStack(storage.getObjects()::readChangeset, change.base());
    Limits.checkLimit(
        "stack draft count", stack.drafts().size() + 1L, Limits.MAX_STACK_DRAFT_COUNT);
    Limits.checkLimit(
        "stack files count",
        stack.countFiles() + change.files().size(),
        Limits.MAX_CHANGE_FILE_COUNT);
    if (isListed && !stack.drafts().isEmpty()) {
      // Every draft of a listed stack is listed, so a reviewer can see all that would land.
      storage.getDrafts().readRow(change.base());
    }
    String branch = selectBranch(change, stack);
    TreeId baseRoot = stack.getTop().root();
    Uploader.Staging staging = uploader.startStaging();
    ChangeResolver resolver = new ChangeResolver(storage);
    resolver.checkRequiredPaths(change, baseRoot, logClient.getTip());
    List<FileChange> files = resolver.resolveFiles(change, baseRoot, baseRoot, staging);
    boolean hasStagedTrees = weight > PreparedLand.MAX_SMALL_FILE_COUNT;
    DerivedTrees trees = new DerivedTrees(storage);
    TreeId root =
        hasStagedTrees
            ? TreeEditor.applyChanges(
                storage.getObjects(), baseRoot, files.iterator(), (tree, _) -> staging.accept(tree))
            : trees.applyDraft(baseRoot, files.iterator());
    Text message = Text.create(change.message(), staging);
    logClient.getFence().getWritePolicy().redactions().checkMessage(message);
    Text requiredPaths = Text.fromPaths(change.listRequiredPaths(files), staging);
    FileList fileList = FileListWriter.writeFiles(files, staging);
    Changeset changeset =
        StoredDraftKeys.addKey(
            new Changeset(
                change.base(),
                null,
                root,
                new Description(
                    change.author(),
                    caller.subject(),
                    logClient.readTime(),
                    message,
                    null,
                    null,
                    requiredPaths,
                    addBranch(
                        Lineage.addEditors(
                            createExtensions(caller, change.lineage(), isListed), writers),
                        branch,
                        change,
                        stack.getTop())),
                fileList),
            caller.draftKey());
    if (isListed && StoredDraftKeys.isLandOnly(changeset)) {
      throw PitonException.invalidRequest(
          "a draft key with prefix=" + StoredDraftKeys.LAND_ONLY_PREFIX + " is reserved");
    }
    if (storage.getDrafts().findKeyHolder(changeset) != null) {
      // A deposed leader may not know that the draft was abandoned.
      logClient.awaitReadIndex();
      return requireNonNull(findKeyHolder(changeset));
    }
    StoredObject draft = changeset.toObject();
    StoreCommand entry =
        new DraftCommand(
            collectionCount,
            draft,
            staging.commitBulk(PreparedLand.MAX_OBJECT_BYTES),
            hasStagedTrees,
            isListed,
            true);
    LogClient.awaitApplied(logClient.proposeEntry(entry, trees), Admission.computeTimeout(weight));
    return Objects.requireNonNullElse(findKeyHolder(changeset), (ChangesetId) draft.id());
  }

  /** Returns the branch that {@code change} names, or else that of its parent. */
  private @Nullable String selectBranch(Change change, DraftStack stack) {
    String branch = change.lineage() == null ? null : change.lineage().branch();
    if (branch == null) {
      return stack.getTop().findBranch();
    }
    // A branch moves in the entry that stores its changesets, so stale state rejects no valid base.
    RefService.checkOnBranch(
        stack.base().id(),
        storage.getRefs().readBranch(branch),
        storage.getObjects()::readChangeset);
    return branch;
  }

  private static Map<String, String> addBranch(
      Map<String, String> extensions, @Nullable String branch, Change change, Changeset parent) {
    Map<String, String> result = new HashMap<>(extensions);
    result.compute(BranchLink.BRANCH_KEY, (_, _) -> branch);
    if (branch != null
        && (change.lineage() == null || change.lineage().branch() == null)
        && (!parent.isDraft() || BranchLink.isInherited(parent))) {
      result.put(BranchLink.INHERITED_KEY, "true");
    }
    return result;
  }

  /** The proposer of a rewrite comes from the index, so no sender can choose it. */
  private Map<String, String> createExtensions(
      Caller caller, @Nullable Lineage lineage, boolean isListed) {
    if (lineage == null) {
      return Map.of();
    }
    if (lineage.predecessor() == null) {
      return lineage.toExtensions(
          caller.subject(), caller.subject(), storage.getObjects()::readChangeset);
    }
    if (isListed) {
      throw PitonException.invalidRequest("a draft with a predecessor must be staged first");
    }
    String proposer = storage.getDrafts().readProposer(lineage.predecessor(), storage.getObjects());
    if (lineage.kind() == Lineage.Kind.AMENDMENT) {
      caller.checkCanActFor(proposer);
    }
    // The index lists a rewrite under its proposer too, which a store of release 0.6.0 would not.
    return logClient.getClusterVersion() < ClusterVersion.V7
        ? Map.of()
        : lineage.toExtensions(proposer, caller.subject(), storage.getObjects()::readChangeset);
  }

  /** Returns the listed draft with the key of {@code draft}, or null. Throws if it is abandoned. */
  private @Nullable ChangesetId findKeyHolder(Changeset draft) {
    DraftIndex.Row holder = storage.getDrafts().findKeyHolder(draft);
    if (holder != null && holder.state() == DraftState.ABANDONED) {
      throw new AbandonedDraftException(holder.id());
    }
    return holder == null ? null : holder.id();
  }
}
