package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.query.ConflictException;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One rebase of a stack: selects the drafts to apply, and stages and publishes the results of their
 * {@link StackMerge}. Not thread-safe.
 */
final class StackRebase implements StackMerge.DraftSink {
  private final Repository repository;
  private final Caller caller;
  private final DraftContent content;
  private final Ancestry stack;
  private final Ancestry ontoStack;
  private final ChangesetId onto;
  private final Map<ChangesetId, DraftStatus> statuses;
  private final List<FileEdit> resolutions;

  /** The paths that the conflict rule checks for dropped drafts, which another draft takes over. */
  private final List<RepositoryPath> orphanedPaths = new ArrayList<>();

  /** The staged draft for each source, lowest first. None is listed unless the rebase succeeds. */
  private final List<DraftUpdate.Replacement> replacements = new ArrayList<>();

  private final List<DraftUpdate.DroppedDraft> droppedDrafts = new ArrayList<>();

  private final Map<DraftStatus, Set<RepositoryPath>> reviewedPathsByDraft = new LinkedHashMap<>();
  private final List<Header> draftsWithCleanEdits = new ArrayList<>();

  private boolean isPreview;
  private ChangesetId top;
  private @Nullable Change topChange;

  StackRebase(
      Repository repository,
      Caller caller,
      DraftStack stack,
      ChangesetId onto,
      List<FileEdit> resolutions) {
    this.repository = repository;
    this.caller = caller;
    this.stack = new Ancestry(repository, stack);
    this.onto = onto;
    this.resolutions = resolutions;
    content = new DraftContent(repository, caller);
    ontoStack = Ancestry.readAncestry(repository, onto);
    statuses = Counterparts.readStatuses(this.stack, ontoStack);
    top = onto;
  }

  /**
   * Returns the new top draft, or {@code onto} if no draft changes anything there. Returns null if
   * another attempt with the caller's key, or a rebase of a lower draft, was published first.
   */
  @Nullable ChangesetId rebaseStack(List<RepositoryPath> requiredPaths) {
    ChangesetId result = stageStack(requiredPaths);
    if (!replacements.isEmpty()
        || (!droppedDrafts.isEmpty()
            && closesEmptyStack(ontoStack.getTop().changeset(), resolutions))) {
      try {
        publishDrafts();
      } catch (PitonException e) {
        if (e.getCode() == ErrorCode.CONFLICT) {
          return null;
        }
        throw e;
      }
    }
    return result;
  }

  /**
   * Returns whether a rebase that leaves no draft supersedes its sources. A draft {@code onto} may
   * never land, and nothing would then propose their edits.
   */
  static boolean closesEmptyStack(Changeset onto, List<FileEdit> resolutions) {
    return !onto.isDraft() || !resolutions.isEmpty();
  }

  /** {@link #checkSupersededDrafts} holds only while the lower changes keep their open drafts. */
  private void publishDrafts() {
    DraftStatus topStatus = statuses.get(stack.getTop().id());
    List<DraftUpdate.Expectation> expectations =
        topStatus == null || topStatus.state() != DraftState.OPEN
            ? List.of()
            : new DraftUpdate.Publish(replacements, droppedDrafts)
                .listSources().stream()
                    .map(statuses::get)
                    .filter(Objects::nonNull)
                    .filter(status -> !status.equals(topStatus))
                    .map(status -> new DraftUpdate.Expectation(status.draft(), status.openDraft()))
                    .toList();
    DraftUpdate.Publish publish =
        new DraftUpdate.Publish(replacements, droppedDrafts, expectations);
    try {
      repository.getDrafts().updateDrafts(caller, publish);
    } catch (PitonException e) {
      if (expectations.isEmpty()
          || !String.valueOf(e.getMessage()).contains(DraftUpdate.UNKNOWN_TYPE_MESSAGE)) {
        throw e;
      }
      repository.getDrafts().updateDrafts(caller, publish.withoutExpectations());
    }
  }

  private void checkNotAbandoned() {
    for (DraftStatus status : statuses.values()) {
      if (status.state() == DraftState.ABANDONED) {
        throw PitonException.invalidRequest("draft=" + status.draft() + " is abandoned");
      }
    }
  }

  /**
   * As {@link #rebaseStack}, but the new drafts may hold markers. They are not listed, and so
   * cannot land.
   */
  ChangesetId previewStack() {
    isPreview = true;
    return stageStack(List.of());
  }

  private ChangesetId stageStack(List<RepositoryPath> requiredPaths) {
    checkNotAbandoned();
    Map<Long, Long> counterparts = Counterparts.findPositions(stack, ontoStack, statuses);
    List<Header> drafts = LandedDrafts.listMissingDrafts(stack, ontoStack, counterparts);
    if (resolutions.isEmpty()
        && !drafts.isEmpty()
        && onto.equals(drafts.getFirst().changeset().parent())) {
      return drafts.getLast().id();
    }
    // The exceptions run in a client, which does not know its subject. A node checks the same
    // rebase after a preview, and has done so before a resolution.
    if (!isPreview && requiredPaths.isEmpty()) {
      RequiredPaths.checkUnchanged(caller, drafts, stack, ontoStack, statuses);
    }
    try {
      new StackMerge(content, stack, ontoStack, counterparts, this)
          .mergeDrafts(drafts, resolutions, isPreview);
    } catch (ConflictException e) {
      checkSupersededDrafts();
      throw e;
    }
    checkSupersededDrafts();
    orphanedPaths.addAll(requiredPaths);
    if (topChange != null && !orphanedPaths.isEmpty()) {
      orphanedPaths.addAll(topChange.requireUnchanged());
      stageDraft(
          replacements.removeLast().source(),
          topChange.base(),
          topChange.author(),
          topChange.message(),
          topChange.files());
    }
    return top;
  }

  /** Naming a superseded draft asks for the old content explicitly. */
  private void checkSupersededDrafts() {
    DraftStatus topStatus = statuses.get(stack.getTop().id());
    if (topStatus != null && topStatus.state() == DraftState.OPEN) {
      SupersededDrafts.checkNotClosed(
          repository, draftsWithCleanEdits, statuses, stack.stack().getBaseSequence());
      reviewedPathsByDraft.forEach((draft, paths) ->
          SupersededDrafts.checkNotResolved(
              stack, ontoStack.stack().getBaseSequence(), draft, paths));
    }
  }

  @Override
  public void recordMerge(Header source, Set<RepositoryPath> reviewedPaths, boolean hasCleanEdits) {
    DraftStatus status = statuses.get(source.id());
    if (status != null) {
      reviewedPathsByDraft.put(status, reviewedPaths);
    }
    if (hasCleanEdits) {
      draftsWithCleanEdits.add(source);
    }
  }

  @Override
  public ChangesetId stageTemporaryDraft(ChangesetId parent, List<FileEdit> edits) {
    return repository
        .getDrafts()
        .stageDraft(caller, Change.of(parent, caller.subject(), "Files that merged", edits));
  }

  /** Drops {@code source} if {@code edits} is empty. */
  @Override
  public ChangesetId recreateDraft(
      Header source, MergedTree tree, Map<RepositoryPath, FileEdit> edits) {
    Changeset draft = source.changeset();
    List<FileChange> listedFiles = Delta.readFiles(repository, draft);
    Description description = draft.description();
    orphanedPaths.addAll(
        Text.parsePaths(Blobs.readText(repository, description.requireUnchanged())));
    if (edits.isEmpty()) {
      droppedDrafts.add(
          new DraftUpdate.DroppedDraft(source.id(), ontoStack.stack().getBaseSequence()));
      listedFiles.forEach(file -> orphanedPaths.add(file.path()));
      return top;
    }
    // The conflict rule checks every listed file, including one that the draft no longer changes.
    for (FileChange file : listedFiles) {
      if (!file.isDeletion() && !edits.containsKey(file.path())) {
        TreeValue value = tree.getFile(file.path());
        if (value != null) {
          edits.put(file.path(), FileEdit.of(file.path(), value, null));
        }
      }
    }
    stageDraft(
        source.id(),
        top,
        description.author(),
        Blobs.readText(repository, description.message()),
        List.copyOf(edits.values()));
    return top;
  }

  private void stageDraft(
      ChangesetId source, ChangesetId base, String author, String message, List<FileEdit> edits) {
    topChange = new Change(base, author, message, edits, orphanedPaths);
    orphanedPaths.clear();
    content.flushBatch();
    top = repository.getDrafts().stageDraft(caller, requireNonNull(topChange));
    replacements.add(new DraftUpdate.Replacement(source, top));
  }
}
