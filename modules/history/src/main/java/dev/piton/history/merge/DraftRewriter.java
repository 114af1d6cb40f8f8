package dev.piton.history.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Queries;
import dev.piton.history.read.DraftStack;
import dev.piton.history.read.FileLists;
import dev.piton.history.read.LogEntries.Header;
import dev.piton.history.read.Snapshot;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Creates the drafts of a rebase or a revert. Thread-safe. */
public final class DraftRewriter {
  private static final int MAX_NAMED_PATH_COUNT = 5;
  private static final int MAX_TITLE_LENGTH = 200;

  private final Repository repository;

  public DraftRewriter(Repository repository) {
    this.repository = repository;
  }

  /**
   * Implements {@link Queries#rebaseDraft}. Drafts that {@code onto} already contains are dropped;
   * if that leaves none, the request is invalid.
   */
  public ChangesetId rebaseDraft(Caller caller, ChangesetId draft, Snapshot onto) {
    DraftStack stack = DraftStack.readStack(repository, draft);
    if (stack.drafts().isEmpty()) {
      throw PitonException.invalidRequest("draft=" + draft + " is a landed changeset, not a draft");
    }
    DraftStack ontoStack = DraftStack.readStack(repository, onto.changeset());
    Set<ChangesetId> containedDrafts = findLandedDrafts(stack, ontoStack.getBaseSequence());
    ontoStack.drafts().forEach(header -> containedDrafts.add(header.id()));
    RenameFinder renameFinder =
        new RenameFinder(repository, stack.getBaseSequence(), ontoStack.getBaseSequence());
    ChangesetId top = onto.changeset();
    for (Header header : stack.drafts()) {
      if (!containedDrafts.contains(header.id())) {
        top =
            top.equals(header.changeset().parent())
                ? header.id()
                : reapplyDraft(caller, header, top, renameFinder);
      }
    }
    if (top.equals(onto.changeset())) {
      throw PitonException.invalidRequest(
          "draft="
              + draft
              + " changes nothing, because onto="
              + onto.changeset()
              + " already contains it");
    }
    return top;
  }

  /** Implements {@link Queries#revertChangeset}. */
  public ChangesetId revertChangeset(Caller caller, ChangesetId id, Snapshot onto, String author) {
    Changeset changeset = repository.readChangeset(id);
    if (changeset.parent() == null) {
      throw PitonException.invalidRequest(
          "changeset=" + id + " is the empty changeset at sequence 0");
    }
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>();
    RenameFinder.readRecordedRenames(repository, changeset)
        .forEach((source, target) -> renames.put(target, source));
    TreeMerge.Delta delta =
        new TreeMerge.Delta(
            changeset.root(),
            repository.readChangeset(changeset.parent()).root(),
            renames,
            Map.of());
    RenameFinder renameFinder =
        new RenameFinder(
            repository,
            DraftStack.readStack(repository, id).getBaseSequence(),
            DraftStack.readStack(repository, onto.changeset()).getBaseSequence());
    List<FileEdit> edits =
        mergeDelta(caller, delta, onto.root(), renameFinder, "the revert of changeset=" + id);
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
    return repository.createDraft(caller, Change.of(onto.changeset(), author, message, edits));
  }

  /**
   * Returns the drafts at the bottom of the stack that have landed. By the conflict rule, each is
   * the first changeset to touch its paths after the one below it.
   */
  private Set<ChangesetId> findLandedDrafts(DraftStack stack, long ontoSequence) {
    Set<ChangesetId> landedDrafts = new HashSet<>();
    long sequence = stack.getBaseSequence();
    for (Header draft : stack.drafts()) {
      RepositoryPath path =
          draft.changeset().files().iterateFiles(repository::readObject).next().path();
      List<HistoryEntry> firstChange =
          sequence < ontoSequence
              ? repository.readHistory(
                  new HistoryQuery(List.of(path), sequence, ontoSequence, false, 1))
              : List.of();
      if (firstChange.isEmpty()
          || !draft
              .id()
              .equals(
                  repository
                      .readChangeset(firstChange.getFirst().changeset())
                      .description()
                      .draft())) {
        break;
      }
      landedDrafts.add(draft.id());
      sequence = firstChange.getFirst().sequence();
    }
    return landedDrafts;
  }

  /** Returns the new draft, or {@code parent} if the draft changes nothing there. */
  private ChangesetId reapplyDraft(
      Caller caller, Header draft, ChangesetId parent, RenameFinder renameFinder) {
    Changeset changeset = draft.changeset();
    Map<RepositoryPath, RepositoryPath> copySources = new HashMap<>();
    for (FileChange file :
        FileLists.readFiles(
            repository, changeset.files(), RepositoryPath.ROOT, TreeMerge.MAX_FILE_COUNT)) {
      if (file.copySource() != null) {
        copySources.put(file.path(), file.copySource().path());
      }
    }
    TreeMerge.Delta delta =
        new TreeMerge.Delta(
            repository.readChangeset(requireNonNull(changeset.parent())).root(),
            changeset.root(),
            RenameFinder.readRecordedRenames(repository, changeset),
            copySources);
    List<FileEdit> edits =
        mergeDelta(
            caller,
            delta,
            repository.readChangeset(parent).root(),
            renameFinder,
            "draft=" + draft.id());
    if (edits.isEmpty()) {
      return parent;
    }
    Description description = changeset.description();
    return repository.createDraft(
        caller,
        new Change(
            parent,
            description.author(),
            Blobs.readText(repository, description.message()),
            edits,
            Text.parsePaths(Blobs.readText(repository, description.requireUnchanged()))));
  }

  private List<FileEdit> mergeDelta(
      Caller caller,
      TreeMerge.Delta delta,
      TreeId ourRoot,
      RenameFinder renameFinder,
      String subject) {
    MergeResult result = new TreeMerge(repository, caller, delta, ourRoot).mergeTrees(renameFinder);
    List<ConflictException.Conflict> conflicts = result.getConflicts();
    if (conflicts.isEmpty()) {
      return result.getEdits();
    }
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
        conflicts);
  }
}
