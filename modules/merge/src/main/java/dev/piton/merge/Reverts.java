package dev.piton.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.merge.Ancestry.Step;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.query.read.BlobPrefetcher;
import dev.piton.query.rename.TreeRenames;
import java.time.OffsetDateTime;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides whether a changeset is reverted at the top of an ancestry. A later changeset reverts it
 * if it records that, or if it is its exact inverse. Any other undo is an ordinary edit. Not
 * thread-safe.
 */
final class Reverts {
  private static final int MAX_QUERY_PATH_COUNT = 100;

  /** For the changeset and each that undid or restored it: whether its revert is an undo. */
  private final Map<ChangesetId, Boolean> undoesById = new HashMap<>();

  private final Repository repository;
  private final Delta delta;
  private boolean isReverted;

  /** The last changeset that undid or restored it. */
  private Step lastStep;

  private Reverts(Repository repository, Step step, Delta delta) {
    this.repository = repository;
    lastStep = step;
    this.delta = delta;
  }

  /**
   * @param aliases other ids under which the edits at {@code position} can be reverted
   * @param ignoredPositions changesets that count as edits, whatever they record
   */
  static boolean isReverted(
      Ancestry ancestry, long position, List<ChangesetId> aliases, Set<Long> ignoredPositions) {
    if (position == ancestry.getTop().position()) {
      return false;
    }
    Repository repository = ancestry.repository();
    Step step = ancestry.readStep(position);
    MergeMemory.getCurrent()
        .beginMerge(MergeMemory.estimateListBytes(repository, step.changeset().files()));
    Reverts search = new Reverts(repository, step, Delta.readChange(repository, step.changeset()));
    search.undoesById.put(step.id(), true);
    aliases.forEach(id -> search.undoesById.put(id, true));
    FileHistory.visitEntries(
        ancestry,
        position,
        false,
        new HashSet<>(search.delta.changes().keySet()),
        entry -> {
          if (!ignoredPositions.contains(entry.step().position())) {
            search.visitEntry(entry);
          }
          return search.listNewPaths(entry);
        });
    if (search.isReverted) {
      search.visitHiddenSquashes(ancestry, ignoredPositions);
    }
    return search.isReverted;
  }

  private void visitEntry(FileHistory.Entry entry) {
    if (!visitRecords(entry.step()) && hasExactChanges(entry, !isReverted)) {
      ChangesetId draft = entry.step().changeset().description().draft();
      isReverted = !isReverted;
      lastStep = entry.step();
      undoesById.put(lastStep.id(), !isReverted);
      if (draft != null && !Lineage.isSquash(lastStep.changeset().description())) {
        addAliases(draft);
      }
    }
  }

  /**
   * Applies what {@code step} records, which for a squash is what its drafts do. Returns whether
   * any of that concerns the changeset.
   */
  private boolean visitRecords(Step step) {
    Description description = step.changeset().description();
    boolean isSquash = Lineage.isSquash(description);
    boolean wasReverted = isReverted;
    boolean hasRecord = false;
    for (Step part :
        isSquash
            ? Ancestry.readAncestry(repository, requireNonNull(description.draft())).listDrafts()
            : List.of(step)) {
      Boolean undoes = undoesById.get(Lineage.findReverted(part.changeset()));
      if (undoes != null) {
        hasRecord = true;
        isReverted = undoes;
        undoesById.put(part.id(), !undoes);
        ChangesetId draft = part.changeset().isDraft() ? part.id() : description.draft();
        if (draft != null) {
          addAliases(draft);
        }
      }
    }
    if (hasRecord && (!isSquash || isReverted != wasReverted)) {
      lastStep = step;
      undoesById.put(step.id(), !isReverted);
    }
    return hasRecord;
  }

  /** A later revert may name any draft with the edits of {@code draft}, or a land of one. */
  private void addAliases(ChangesetId draft) {
    undoesById.put(draft, !isReverted);
    ChangeRecord record = ChangeRecord.readRecords(repository, List.of(draft)).get(draft);
    if (record != null) {
      record.listAliases(draft).forEach(id -> undoesById.putIfAbsent(id, !isReverted));
    }
  }

  /**
   * Returns where {@code entry} moved the selected files. A revert follows unrecorded moves too.
   */
  private Collection<RepositoryPath> listNewPaths(FileHistory.Entry entry) {
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>(entry.records().renames());
    Set<RepositoryPath> sources =
        entry.changes().stream()
            .filter(change -> change.newValue() == null && !renames.containsKey(change.path()))
            .map(Difference::path)
            .collect(Collectors.toSet());
    Changeset changeset = entry.step().changeset();
    long fileCount = changeset.files().getFileCount();
    if (!sources.isEmpty() && fileCount > sources.size() && fileCount <= TreeMerge.MAX_FILE_COUNT) {
      MergeMemory.getCurrent()
          .beginMerge(MergeMemory.estimateListBytes(repository, changeset.files()));
      renames.putAll(
          TreeRenames.locateFiles(
                  List.copyOf(Delta.readChange(repository, changeset).changes().values()),
                  sources::contains,
                  order -> new BlobPrefetcher(repository, order)::readBytes)
              .paths());
      renames
          .keySet()
          .removeIf(
              path -> !sources.contains(path) && !entry.records().renames().containsKey(path));
    }
    return renames.values();
  }

  /**
   * A squash that restores a file and deletes it again does not list it, so no history of the path
   * has that squash. The draft index has its drafts, which are younger than what they revert.
   */
  private void visitHiddenSquashes(Ancestry ancestry, Set<Long> ignoredPositions) {
    ChangesetId lastDraft = lastStep.changeset().description().draft();
    OffsetDateTime start =
        (lastDraft == null ? lastStep.changeset() : repository.readChangeset(lastDraft))
            .description()
            .time();
    List<RepositoryPath> paths =
        delta.changes().keySet().stream().limit(MAX_QUERY_PATH_COUNT).toList();
    DraftQuery query =
        new DraftQuery(DraftState.LANDED, null, null, paths, DraftQuery.DEFAULT_LIMIT, null);
    NavigableMap<Long, Step> squashes = new TreeMap<>();
    boolean hasMore = true;
    while (hasMore) {
      DraftPage page = repository.getDrafts().listDrafts(query);
      for (DraftEntry draft : page.drafts()) {
        hasMore &= !draft.time().isBefore(start);
        ChangesetId id = requireNonNull(draft.landedAs());
        if (hasMore
            && undoesById.containsKey(
                Lineage.findReverted(repository.readChangeset(draft.changeset())))) {
          Changeset landed = repository.readChangeset(id);
          long position = landed.getPosition();
          if (position > lastStep.position()
              && !ignoredPositions.contains(position)
              && ancestry.contains(new DraftStatus.Landing(draft.changeset(), id, position))) {
            squashes.put(position, new Step(position, id, landed));
          }
        }
      }
      hasMore &= page.next() != null;
      query = query.withCursor(page.next());
    }
    squashes.values().forEach(this::visitRecords);
  }

  private boolean hasExactChanges(FileHistory.Entry entry, boolean isInverse) {
    return delta.changes().size() == entry.step().changeset().files().getFileCount()
        && delta.changes().size()
            == entry.changes().stream()
                .filter(change -> {
                  Difference own = delta.changes().get(change.path());
                  return own != null
                      && FileMerge.isSame(
                          own.oldValue(), isInverse ? change.newValue() : change.oldValue())
                      && FileMerge.isSame(
                          own.newValue(), isInverse ? change.oldValue() : change.newValue());
                })
                .count();
  }
}
