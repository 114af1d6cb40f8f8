package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftStatus;
import dev.piton.api.Lineage;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.query.merge.Ancestry.Step;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the drafts of a stack that {@code onto} contains: it has a draft of the same change that
 * was not reverted as a whole. If only a part was, that is a later edit, which applying the draft
 * again would discard. Not thread-safe.
 */
final class LandedDrafts {
  /**
   * The changeset of {@code onto} that stands for the draft at {@code draftPosition}.
   *
   * @param paths those of both. Main may have renamed a file between the lands of two drafts
   */
  private record Land(long draftPosition, long position, Delta delta, Set<RepositoryPath> paths) {}

  private static final int PAGE_CHANGESET_COUNT = 256;

  /** A delta takes about this fraction of the memory of its merge. */
  private static final int DELTA_SIZE_DIVISOR = 3;

  private final Ancestry onto;
  private final ScratchContent content;
  private final List<Land> lands = new ArrayList<>();

  private LandedDrafts(Ancestry stack, Ancestry onto, Map<Long, Long> counterparts) {
    this.onto = onto;
    content = new ScratchContent(onto.repository());
    LongSummaryStatistics sizes =
        counterparts.values().stream()
            .map(position -> onto.readStep(position).changeset().files())
            .mapToLong(files -> MergeMemory.estimateListBytes(onto.repository(), files))
            .summaryStatistics();
    long largestBytes = Math.max(0, sizes.getMax());
    MergeMemory memory = MergeMemory.getCurrent();
    memory.retainBytes((sizes.getSum() - largestBytes) / DELTA_SIZE_DIVISOR);
    memory.beginMerge(largestBytes);
    new TreeMap<>(counterparts)
        .forEach((draftPosition, position) -> {
          Delta delta = Delta.readChange(onto.repository(), onto.readStep(position).changeset());
          lands.add(
              new Land(
                  draftPosition, position, delta, listPaths(stack.readStep(draftPosition), delta)));
        });
  }

  private Set<RepositoryPath> listPaths(Step draft, Delta delta) {
    Set<RepositoryPath> paths = new HashSet<>(delta.changes().keySet());
    draft
        .changeset()
        .files()
        .iterateFiles(onto.repository()::readObject)
        .forEachRemaining(file -> paths.add(file.path()));
    return paths;
  }

  /**
   * What a rebase applies.
   *
   * @param drafts lowest first
   * @param counterparts as of {@link Counterparts#findPositions}, but an earlier land that remains
   *     in {@code onto} replaces a reverted one
   * @param amendedPositions the drafts that are an {@link Amendment} of their counterpart
   */
  record Selection(List<Header> drafts, Map<Long, Long> counterparts, Set<Long> amendedPositions) {}

  static Selection selectDrafts(
      Ancestry stack, Ancestry onto, Map<ChangesetId, DraftStatus> statuses) {
    Map<Long, Long> counterparts = Counterparts.findPositions(stack, onto, statuses);
    Set<Long> revertedPositions;
    Map<Long, Long> earlierLands = new HashMap<>();
    do {
      counterparts.putAll(earlierLands);
      earlierLands.clear();
      revertedPositions = findRevertedPositions(stack, onto, counterparts);
      for (long position : revertedPositions) {
        DraftStatus status = statuses.get(stack.readStep(position).id());
        Long earlier =
            status == null ? null : findEarlierLand(stack, onto, counterparts, position, status);
        if (earlier != null && !earlierLands.containsValue(earlier)) {
          earlierLands.put(position, earlier);
        }
      }
    } while (!earlierLands.isEmpty());
    Map<Long, Long> contained = new HashMap<>(counterparts);
    contained.keySet().removeAll(revertedPositions);
    Set<Long> amendedPositions = Counterparts.findAmendedPositions(stack, onto, contained);
    return new Selection(
        stack.listDrafts().stream()
            .filter(draft ->
                !contained.containsKey(draft.position())
                    || amendedPositions.contains(draft.position()))
            .map(draft -> new Header(draft.id(), draft.changeset()))
            .toList(),
        counterparts,
        amendedPositions);
  }

  /**
   * Returns the last land of the change at {@code position} that was in effect when its counterpart
   * was added, or null. The revert of the counterpart returns to that land.
   */
  private static @Nullable Long findEarlierLand(
      Ancestry stack,
      Ancestry onto,
      Map<Long, Long> counterparts,
      long position,
      DraftStatus status) {
    long end = requireNonNull(counterparts.get(position)) - 1;
    for (DraftStatus.Landing landing : status.landings().reversed()) {
      long sequence = landing.sequence();
      if (sequence > stack.stack().getBaseSequence()
          && sequence <= Math.min(end, onto.stack().getBaseSequence())
          && !counterparts.containsValue(sequence)) {
        Map<Long, Long> earlier = new HashMap<>(counterparts);
        earlier.values().removeIf(each -> each > end);
        earlier.put(position, sequence);
        if (!findRevertedPositions(stack, onto.truncateAt(end), earlier).contains(position)) {
          return sequence;
        }
      }
    }
    return null;
  }

  private static Set<Long> findRevertedPositions(
      Ancestry stack, Ancestry onto, Map<Long, Long> counterparts) {
    return stack.findCommonPosition(onto) < onto.getTop().position()
        ? new LandedDrafts(stack, onto, counterparts).findRevertedPositions()
        : Set.of();
  }

  private Set<Long> findRevertedPositions() {
    Set<Long> positions = new HashSet<>();
    for (int index = 0; index < lands.size(); index++) {
      List<Land> group = listOverlappingLands(index);
      if (!group.stream().allMatch(land -> positions.contains(land.draftPosition))) {
        findRevertedPrefix(group).forEach(land -> positions.add(land.draftPosition));
      }
    }
    return positions;
  }

  /**
   * Returns the land at {@code index}, and the later ones that share files with it, transitively.
   */
  private List<Land> listOverlappingLands(int index) {
    List<Land> group = new ArrayList<>(List.of(lands.get(index)));
    Set<RepositoryPath> paths = new HashSet<>(group.getFirst().paths);
    for (Land land : lands.subList(index + 1, lands.size())) {
      if (land.position > group.getLast().position
          && land.paths.stream().anyMatch(paths::contains)) {
        group.add(land);
        paths.addAll(land.paths);
      }
    }
    return group;
  }

  /**
   * Returns the lands of the longest prefix of {@code group} that was undone after the group's last
   * land, without those that were restored since. What the stack itself undid is not reverted.
   */
  private List<Land> findRevertedPrefix(List<Land> group) {
    Land first = group.getFirst();
    long end = group.getLast().position;
    Long firstPosition =
        findLastApplied(first.delta.invertChange(), first.position, end, first.position);
    for (int count = group.size(); firstPosition != null && count > 0; count--) {
      List<Land> prefix = group.subList(0, count);
      Delta inverse = combineInverses(prefix);
      long basePosition = prefix.getLast().position;
      Long position =
          count == 1 ? firstPosition : findLastApplied(inverse, basePosition, end, null);
      if (position != null && !listEffects(inverse, basePosition, end).isEmpty()) {
        return prefix.stream().filter(land -> !isRestored(land, position)).toList();
      }
    }
    return List.of();
  }

  /** Returns whether another change, such as a revert of the revert, brought {@code land} back. */
  private boolean isRestored(Land land, long revertedPosition) {
    return findLastApplied(land.delta, land.position - 1, revertedPosition, revertedPosition)
            != null
        && !listEffects(land.delta, land.position - 1, revertedPosition).isEmpty();
  }

  /** Returns the change that undoes {@code group}, and keeps the edits that landed in between. */
  private Delta combineInverses(List<Land> group) {
    if (group.size() == 1) {
      return group.getFirst().delta.invertChange();
    }
    FileMerger merger = new FileMerger(content, _ -> MergeAttributes.Driver.TEXT, List.of());
    Map<RepositoryPath, Difference> changes = new HashMap<>();
    for (Map<RepositoryPath, Difference> landChanges : listChangesByLastPath(group).reversed()) {
      landChanges.forEach((path, change) -> {
        Difference later = changes.get(path);
        TreeValue value = change.oldValue();
        if (later != null
            && later.newValue() != null
            && change.newValue() != null
            && value != null) {
          MergedFile merged =
              merger.mergeFile(FileMerge.of(path, change.newValue(), later.newValue(), value));
          value = merged.conflict() == null ? merged.value() : value;
        }
        changes.put(
            path,
            new Difference(path, later == null ? change.newValue() : later.oldValue(), value));
      });
    }
    changes.values().removeIf(change -> FileMerge.isSame(change.oldValue(), change.newValue()));
    return Delta.of(List.copyOf(changes.values()), RecordedRenames.NONE);
  }

  /** Returns each land's changes, by the paths to which main has moved them up to the last land. */
  private List<Map<RepositoryPath, Difference>> listChangesByLastPath(List<Land> group) {
    List<Map<RepositoryPath, Difference>> result = new ArrayList<>();
    long position = group.getFirst().position - 1;
    for (Land land : group) {
      if (position < land.position - 1) {
        Set<RepositoryPath> paths = new HashSet<>();
        result.forEach(changes -> paths.addAll(changes.keySet()));
        Map<RepositoryPath, RepositoryPath> targets =
            locateFiles(paths, position, land.position - 1);
        result.replaceAll(changes -> {
          Map<RepositoryPath, Difference> moved = new HashMap<>();
          changes.forEach((path, change) -> moved.put(targets.getOrDefault(path, path), change));
          return moved;
        });
      }
      result.add(land.delta.changes());
      position = land.position;
    }
    return result;
  }

  /**
   * Returns the path at {@code position} of each of {@code paths} that is a file at {@code
   * basePosition}.
   */
  private Map<RepositoryPath, RepositoryPath> locateFiles(
      Set<RepositoryPath> paths, long basePosition, long position) {
    Ancestry base = onto.truncateAt(basePosition);
    Ancestry target = onto.truncateAt(position);
    PathValues baseTree = new PathValues(onto.repository(), base.getTop().changeset().root());
    baseTree.loadPaths(paths);
    return new RenameFinder(base, target, Map.of(), Map.of())
        .locateFiles(
            paths.stream()
                .filter(path -> baseTree.getFile(path) != null)
                .collect(Collectors.toSet()),
            baseTree,
            new PathValues(onto.repository(), target.getTop().changeset().root()),
            Map.of(),
            content)
        .paths();
  }

  /**
   * Returns the last position above {@code after} at which {@code delta}, which starts from {@code
   * basePosition}, merges without an effect; or null.
   *
   * @param undonePosition a changeset whose revert counts as such a position. Content cannot show a
   *     revert that had to be resolved against adjacent edits
   */
  private @Nullable Long findLastApplied(
      Delta delta, long basePosition, long after, @Nullable Long undonePosition) {
    ChangesetId undone = undonePosition == null ? null : onto.readStep(undonePosition).id();
    Predicate<Step> isRevert =
        step -> undone != null && undone.equals(Lineage.findReverted(step.changeset()));
    long position = onto.getTop().position();
    while (position > after) {
      List<MergedFile> effects = listEffects(delta, basePosition, position);
      if (effects.isEmpty() || isRevert.test(onto.readStep(position))) {
        return position;
      }
      MergedFile file =
          effects.stream()
              .filter(each -> FileMerge.isSame(each.inputs().base(), each.inputs().ours()))
              .findFirst()
              .orElse(effects.getFirst());
      position = findCandidate(file, after, position, isRevert);
    }
    return null;
  }

  /**
   * Returns the last position below {@code position} that {@code file}, which has an effect there,
   * does not rule out; or {@code after}. It reads only that file's versions, in batches.
   */
  private long findCandidate(MergedFile file, long after, long position, Predicate<Step> isRevert) {
    FileMerge inputs = file.inputs();
    Set<RepositoryPath> paths = new HashSet<>(List.of(inputs.path(), inputs.theirPath()));
    long through = position;
    List<Step> steps;
    do {
      steps = onto.readSteps(paths, after, through, true, PAGE_CHANGESET_COUNT);
      List<FileMerge> merges =
          steps.stream()
              .map(step ->
                  FileMerge.of(
                      inputs.path(),
                      inputs.base(),
                      findEditedValue(step, inputs.path()),
                      inputs.theirs()))
              .toList();
      FileMerger merger =
          new FileMerger(content.discardWrites(), _ -> MergeAttributes.Driver.TEXT, merges);
      for (int index = 0; index < steps.size(); index++) {
        Step step = steps.get(index);
        FileMerge merge = merges.get(index);
        if (through < position && (merge.ours() == null || !hasEffect(merger, merge))) {
          return through;
        }
        // A deleted file is tested at its deletion too: a later addition can make it look renamed.
        if (step.position() < position
            && (isRevert.test(step)
                || (merge.ours() == null && file.conflict() == ConflictReason.RENAME_DELETE))) {
          return step.position();
        }
        through = step.position() - 1;
        if (merge.ours() == null) {
          return through;
        }
      }
    } while (!steps.isEmpty());
    return after;
  }

  /** Returns null unless {@code step} wrote {@code path} without a copy source. */
  private @Nullable TreeValue findEditedValue(Step step, RepositoryPath path) {
    FileChange file = step.changeset().files().findFile(onto.repository()::readObject, path);
    return file == null || file.copySource() != null ? null : file.value();
  }

  private static boolean hasEffect(FileMerger merger, FileMerge merge) {
    if (merge.theirs() == null) {
      return true;
    }
    MergedFile merged = merger.mergeFile(merge);
    return merged.conflict() != null || !FileMerge.isSame(merged.value(), merge.ours());
  }

  /**
   * Returns the files that {@code delta} changes, or in which it conflicts, at {@code position}.
   * Attributes are ignored: a union has no effect where a deletion conflicts.
   */
  private List<MergedFile> listEffects(Delta delta, long basePosition, long position) {
    Ancestry target = onto.truncateAt(position);
    RenameFinder finder =
        new RenameFinder(onto.truncateAt(basePosition), target, Map.of(), Map.of());
    MergeResult result =
        new TreeMerge(
                content.discardWrites(),
                delta,
                finder,
                target.getTop().changeset().root(),
                new DeferredFiles())
            .mergeTreesByLines();
    return result.getFiles().values().stream()
        .filter(file ->
            (file.conflict() != null && file.conflict() != ConflictReason.DIRECTORY_RENAME)
                || !FileMerge.isSame(file.value(), result.getOurs().getFile(file.inputs().path())))
        .toList();
  }
}
