package dev.piton.merge;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.query.ConflictException;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One changeset's change, applied onto another revision, and the edits of a draft that has the
 * result. A rebase makes one for each draft, and a revert one of the inverse. Not thread-safe.
 */
final class AppliedChange {
  private static final int MAX_NAMED_PATH_COUNT = 5;

  private final DraftContent content;
  private final MergeResult result;
  private final MergedTree tree;
  private final Repository repository;
  private List<MergedFile> conflicts;

  /**
   * Applies {@code delta}, which starts from {@code base}, onto {@code onto}.
   *
   * @param attributesRoot the tree whose {@code .gitattributes} select the merge drivers
   */
  AppliedChange(
      DraftContent content, Delta delta, Ancestry base, Ancestry onto, TreeId attributesRoot) {
    this.content = content;
    repository = onto.repository();
    result = new TreeMerge(content, delta, base, onto).mergeTrees(attributesRoot, true);
    tree = new MergedTree(repository, result.getOurs(), result.getFiles());
    conflicts = result.listConflicts();
    if (conflicts.isEmpty()) {
      content.finishCleanMerge();
    }
    content.flushBatch();
  }

  /** Returns whether a conflict has no resolution yet. */
  boolean hasConflicts() {
    return !conflicts.isEmpty();
  }

  /** Returns whether the result may have another file than {@code onto} at a path of both. */
  boolean hasCollision() {
    return tree.hasCollision();
  }

  /** Applies {@code edits} to the merge of {@code source}, if they cover every conflict. */
  void resolveConflicts(Changeset source, List<FileEdit> edits) {
    List<TreeId> roots =
        List.of(
            Delta.readParentRoot(repository, source), source.root(), result.getOurs().getRoot());
    Resolutions resolutions = new Resolutions(repository, content, result, roots);
    Map<RepositoryPath, MergedFile> resolved = resolutions.resolveFiles(edits);
    conflicts =
        conflicts.stream().filter(file -> !resolved.containsKey(file.inputs().path())).toList();
    if (conflicts.isEmpty()) {
      resolutions.checkNoNewMarkers(edits, resolved);
      tree.replaceFiles(resolved);
    }
  }

  /** Resolves each conflict to its merged version, which may have markers. */
  void keepMergedVersions() {
    Map<RepositoryPath, MergedFile> files = new HashMap<>();
    listMergedVersions().forEach(file -> files.put(file.inputs().path(), file));
    tree.replaceFiles(files);
  }

  /** Returns the edits of the result against {@code onto}. */
  NavigableMap<RepositoryPath, FileEdit> listEdits() {
    return tree.listEdits();
  }

  @Nullable TreeValue getFile(RepositoryPath path) {
    return tree.getFile(path);
  }

  /** {@code subject} names the change, and {@code draft} is null unless that is a draft's. */
  ConflictException createConflictError(
      String subject, ChangesetId onto, @Nullable ChangesetId draft) {
    content.recordDisclosures(conflicts);
    List<ConflictException.Conflict> details =
        listMergedVersions().stream().map(MergedFile::toConflict).toList();
    String paths =
        details.stream()
            .limit(MAX_NAMED_PATH_COUNT)
            .map(each ->
                PitonException.quoteValue(each.path().toString()) + " (" + each.reason() + ")")
            .collect(Collectors.joining(", "));
    int otherCount = details.size() - MAX_NAMED_PATH_COUNT;
    return new ConflictException(
        subject + " conflicts in " + paths + (otherCount > 0 ? " and " + otherCount + " more" : ""),
        onto,
        draft,
        details);
  }

  /** The merged versions form one tree: a file that is blocked displaces those in its way. */
  private List<MergedFile> listMergedVersions() {
    NavigableSet<RepositoryPath> blockedPaths = new TreeSet<>();
    conflicts.stream()
        .filter(file -> file.conflict() == ConflictReason.FILE_DIRECTORY)
        .forEach(file -> blockedPaths.add(file.inputs().path()));
    return conflicts.stream()
        .map(file -> {
          RepositoryPath path = file.inputs().path();
          RepositoryPath lower = blockedPaths.lower(path);
          RepositoryPath higher = blockedPaths.higher(path);
          boolean isDisplaced =
              (lower != null && path.isBelow(lower)) || (higher != null && higher.isBelow(path));
          return isDisplaced ? new MergedFile(file.inputs(), null, file.conflict()) : file;
        })
        .toList();
  }
}
