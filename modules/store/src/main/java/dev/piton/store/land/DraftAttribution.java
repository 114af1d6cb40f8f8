package dev.piton.store.land;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.Lineage;
import dev.piton.api.RebaseCheck;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.query.read.DraftStack;
import dev.piton.store.storage.ChangeTable;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Establishes who wrote a draft. Every subject that adds a draft to another's change is an editor
 * of it, unless the leader itself finds that the draft is a plain rebase. Thread-safe.
 */
public final class DraftAttribution {
  private final ObjectTable objects;
  private final DraftIndex index;
  private final ChangeTable changes;
  private final Repository repository;
  private final RebaseCheck rebaseCheck;

  public DraftAttribution(Storage storage, Repository repository, RebaseCheck rebaseCheck) {
    this.objects = storage.getObjects();
    this.index = storage.getDrafts();
    this.changes = new ChangeTable(storage);
    this.repository = repository;
    this.rebaseCheck = rebaseCheck;
  }

  /**
   * Returns the subjects that have written the draft of {@code change}, which the caller creates.
   */
  Set<String> findWriters(Caller caller, Change change) {
    Lineage lineage = change.lineage();
    ChangesetId predecessor = lineage == null ? null : lineage.predecessor();
    if (lineage == null || predecessor == null) {
      return Set.of();
    }
    Set<String> writers = listWriters(index, objects, List.of(predecessor));
    List<ChangesetId> omittedDrafts =
        listOmittedDrafts(objects.readChangeset(predecessor), change.base());
    // Whoever edited a lower draft until it was empty has removed it from below this one.
    for (ChangesetId omitted : omittedDrafts) {
      Set<String> editors = listWriters(index, objects, List.of(omitted));
      editors.remove(index.readProposer(omitted, objects));
      writers.addAll(editors);
    }
    if (!writers.contains(caller.subject())
        && !isPlainRebase(change, lineage, predecessor, omittedDrafts)) {
      writers.add(caller.subject());
    }
    return writers;
  }

  /** Returns the proposers and the editors of the listed {@code drafts}. */
  static Set<String> listWriters(DraftIndex index, ObjectTable objects, List<ChangesetId> drafts) {
    Set<String> writers = new HashSet<>();
    for (ChangesetId id : drafts) {
      writers.add(index.readProposer(id, objects));
      // A draft without a lineage may derive from any earlier one of its change.
      List<ChangesetId> sources =
          Lineage.isUnrecorded(objects.readChangeset(id))
              ? index.listDraftsThrough(id)
              : List.of(id);
      for (ChangesetId source : sources) {
        Changeset draft = objects.readChangeset(source);
        writers.add(requireNonNullElse(Lineage.findProposer(draft), draft.description().subject()));
        writers.addAll(Lineage.listEditors(draft));
      }
    }
    return writers;
  }

  private boolean isPlainRebase(
      Change change, Lineage lineage, ChangesetId predecessorId, List<ChangesetId> omittedDrafts) {
    Changeset predecessor = objects.readChangeset(predecessorId);
    Description description = predecessor.description();
    Set<RepositoryPath> guardedPaths = new HashSet<>(change.requireUnchanged());
    change.files().forEach(edit -> guardedPaths.add(edit.path()));
    if (lineage.kind() != Lineage.Kind.REBASE
        || !description.author().equals(change.author())
        || !description.message().equals(Text.create(change.message(), _ -> {}))
        || !Objects.equals(Lineage.findReverted(predecessor), lineage.reverts())
        || (Lineage.hasCollision(predecessor) && !lineage.hasCollision())
        || !guardedPaths.containsAll(
            Text.parsePaths(objects.readText(description.requireUnchanged())))) {
      return false;
    }
    try {
      return rebaseCheck.hasSameEdits(repository, predecessorId, change, omittedDrafts);
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.TOO_LARGE && e.getCode() != ErrorCode.REDACTED) {
        throw e;
      }
      return false;
    }
  }

  /** Returns the drafts below {@code predecessor} whose changes {@code newParent} lacks. */
  private List<ChangesetId> listOmittedDrafts(Changeset predecessor, ChangesetId newParent) {
    DraftStack oldStack =
        DraftStack.readStack(objects::readChangeset, requireNonNull(predecessor.parent()));
    if (oldStack.drafts().isEmpty()) {
      return List.of();
    }
    DraftStack newStack = DraftStack.readStack(objects::readChangeset, newParent);
    // The rewrites of the lower drafts are still staged, so only their predecessors have rows.
    Set<ChangesetId> keptChanges =
        newStack.drafts().stream()
            .map(draft ->
                index.findRow(
                    requireNonNullElse(Lineage.findPredecessor(draft.changeset()), draft.id())))
            .filter(Objects::nonNull)
            .map(DraftIndex.Row::change)
            .collect(Collectors.toSet());
    return oldStack.drafts().stream()
        .map(draft -> draft.id())
        .filter(id -> !keptChanges.contains(index.readRow(id).change()))
        .filter(id ->
            changes.readRecord(id).listLandings().stream()
                .noneMatch(landing ->
                    landing.position() > oldStack.getBasePosition()
                        && landing.position() <= newStack.getBasePosition()))
        .toList();
  }

  /**
   * Throws CONFLICT if {@code draft} would undo an amendment or a resolution without naming its
   * subject as a writer. It precedes the publication, since those can follow the staging.
   */
  static void checkContinuesLatest(ChangeTable changes, Changeset draft) {
    ChangesetId predecessor = Lineage.findPredecessor(draft, Lineage.Kind.REBASE);
    String subject = draft.description().subject();
    if (predecessor == null
        || subject.equals(Lineage.findProposer(draft))
        || Lineage.listEditors(draft).contains(subject)) {
      return;
    }
    ChangeRecord record = changes.readRecord(predecessor);
    if (record.getMember(predecessor).version() != record.getLatest().version()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "predecessor=%s was superseded by draft=%s, which has other content"
              .formatted(predecessor, record.getLatest().draft()));
    }
  }
}
