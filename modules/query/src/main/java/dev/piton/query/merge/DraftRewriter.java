package dev.piton.query.merge;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Queries;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.Snapshot;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Creates the drafts of a rebase or a revert. Thread-safe. */
public final class DraftRewriter {
  private static final int MAX_NAMED_PATH_COUNT = 5;
  private static final int MAX_TITLE_LENGTH = 200;
  private static final String EMPTY_REBASE_TEXT = " changes nothing, because onto=";

  private final Repository repository;

  public DraftRewriter(Repository repository) {
    this.repository = repository;
  }

  /** Returns whether {@code error} rejects a rebase because no draft would remain. */
  public static boolean isEmptyRebase(PitonException error) {
    return error.getCode() == ErrorCode.INVALID_REQUEST
        && String.valueOf(error.getMessage()).contains(EMPTY_REBASE_TEXT);
  }

  /** Returns whether a rebase onto main would apply the landed {@code draft} again. */
  public boolean isReverted(Caller caller, ChangesetId draft) {
    Ancestry stack = Ancestry.readAncestry(repository, draft);
    Ancestry main = Ancestry.readAncestry(repository, repository.readMain().changeset());
    return !LandedDrafts.selectDrafts(stack, main, Counterparts.readStatuses(stack, main))
        .drafts()
        .isEmpty();
  }

  /** Implements {@link Queries#rebaseDraft}. */
  public ChangesetId rebaseDraft(
      Caller caller, ChangesetId draft, Snapshot onto, List<FileEdit> resolutions) {
    return rebaseDraft(caller, draft, onto, resolutions, List.of(), AuthorRights.DEFAULT);
  }

  /** Also adds {@code requiredPaths} to the {@code require_unchanged} of the new top draft. */
  public ChangesetId rebaseDraft(
      Caller caller,
      ChangesetId draft,
      Snapshot onto,
      List<FileEdit> resolutions,
      List<RepositoryPath> requiredPaths,
      AuthorRights rights) {
    DraftStack stack = DraftStack.readStack(repository, draft);
    if (stack.drafts().isEmpty()) {
      throw PitonException.invalidRequest("draft=" + draft + " is a landed changeset, not a draft");
    }
    Caller keyed = caller.ensureDraftKey().deriveDraftKey(draft);
    // Each failure follows another publication. If that had the same key, staging returns its
    // drafts.
    Deadline deadline = Deadline.after(RequestContext.TIMEOUT);
    ChangesetId top = null;
    for (int attemptCount = 0; top == null; attemptCount++) {
      if (attemptCount >= 2 && deadline.isExpired()) {
        throw PitonException.unavailable(
            "another rebase of draft=" + draft + " or a lower one is in progress");
      }
      top =
          new StackRebase(repository, keyed, stack, onto.changeset(), resolutions)
              .rebaseStack(requiredPaths, rights);
    }
    if (top.equals(onto.changeset())) {
      throw PitonException.invalidRequest(
          "draft="
              + draft
              + EMPTY_REBASE_TEXT
              + onto.changeset()
              + " already contains it"
              + (StackRebase.closesEmptyStack(repository.readChangeset(top), resolutions)
                  ? "; such a draft does not stay open"
                  : "; its state is unchanged, since onto is a draft"));
    }
    return top;
  }

  /**
   * Returns the tree of a rebase as a draft that can be read, but is not listed, supersedes nothing
   * and cannot land. Returns {@code onto} if no draft changes anything there.
   */
  public ChangesetId previewRebase(
      Caller caller, ChangesetId draft, ChangesetId onto, List<FileEdit> resolutions) {
    DraftStack stack = DraftStack.readStack(repository, draft);
    return new StackRebase(repository, caller, stack, onto, resolutions).previewStack();
  }

  /** Implements {@link Queries#revertChangeset}. */
  public ChangesetId revertChangeset(Caller caller, ChangesetId id, Snapshot onto, String author) {
    return repository.createDraft(caller, buildRevert(caller, id, onto, author));
  }

  /** Returns the tree of a revert as a draft that is not listed, and cannot land. */
  public ChangesetId previewRevert(Caller caller, ChangesetId id, ChangesetId onto) {
    return stageRevert(caller, id, onto, "preview");
  }

  /** Returns a revert that {@link DraftUpdate.Publish} can list. */
  public ChangesetId stageRevert(Caller caller, ChangesetId id, ChangesetId onto, String author) {
    return repository
        .getDrafts()
        .stageDraft(
            caller, buildRevert(caller, id, Snapshot.readSnapshot(repository, onto), author));
  }

  private Change buildRevert(Caller caller, ChangesetId id, Snapshot onto, String author) {
    Changeset changeset = repository.readChangeset(id);
    if (changeset.parent() == null) {
      throw PitonException.invalidRequest(
          "changeset=" + id + " is the empty changeset at sequence 0");
    }
    Counterparts.checkRevertible(repository, id, onto.changeset());
    DraftContent content = new DraftContent(repository, caller);
    MergeResult result =
        TreeMerge.mergeDelta(
            content,
            Delta.readChange(repository, changeset).invertChange(),
            Ancestry.readAncestry(repository, id),
            Ancestry.readAncestry(repository, onto.changeset()));
    checkNoConflicts(
        content, "the revert of changeset=" + id, onto.changeset(), result.listConflicts());
    List<FileEdit> edits =
        List.copyOf(
            new MergedTree(repository, result.getOurs(), result.getFiles()).listEdits().values());
    if (edits.isEmpty()) {
      throw PitonException.invalidRequest(
          "the revert of changeset=" + id + " changes nothing in " + onto.changeset());
    }
    String title =
        Blobs.readText(repository, changeset.description().message())
            .lines()
            .findFirst()
            .orElse("");
    int titleLength = Math.min(MAX_TITLE_LENGTH, title.codePointCount(0, title.length()));
    String message =
        "Revert \""
            + title.substring(0, title.offsetByCodePoints(0, titleLength))
            + "\"\n\nThis reverts changeset "
            + id
            + ".\n";
    content.flushBatch();
    return Change.of(onto.changeset(), author, message, edits).withLineage(Lineage.ofRevert(id));
  }

  /** Throws {@link ConflictException} unless {@code files} is empty. */
  static void checkNoConflicts(
      DraftContent content, String subject, ChangesetId onto, List<MergedFile> files) {
    if (files.isEmpty()) {
      return;
    }
    content.flushBatch();
    List<ConflictException.Conflict> conflicts = describeConflicts(files);
    String paths =
        conflicts.stream()
            .limit(MAX_NAMED_PATH_COUNT)
            .map(conflict ->
                PitonException.quoteValue(conflict.path().toString())
                    + " ("
                    + conflict.reason()
                    + ")")
            .collect(Collectors.joining(", "));
    int otherCount = conflicts.size() - MAX_NAMED_PATH_COUNT;
    throw new ConflictException(
        subject + " conflicts in " + paths + (otherCount > 0 ? " and " + otherCount + " more" : ""),
        onto,
        conflicts);
  }

  /** The merged versions form one tree: a file that is blocked displaces those in its way. */
  private static List<ConflictException.Conflict> describeConflicts(List<MergedFile> files) {
    NavigableSet<RepositoryPath> blockedPaths = new TreeSet<>();
    files.stream()
        .filter(file -> file.conflict() == ConflictReason.FILE_DIRECTORY)
        .forEach(file -> blockedPaths.add(file.inputs().path()));
    return files.stream()
        .map(file -> {
          RepositoryPath path = file.inputs().path();
          RepositoryPath lower = blockedPaths.lower(path);
          RepositoryPath higher = blockedPaths.higher(path);
          boolean isDisplaced =
              (lower != null && path.isBelow(lower)) || (higher != null && higher.isBelow(path));
          return isDisplaced ? new MergedFile(file.inputs(), null, file.conflict()) : file;
        })
        .map(MergedFile::toConflict)
        .toList();
  }
}
