package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One rebase of a stack. Drafts are merged one by one until one conflicts. That draft and those
 * above it are then merged as one change, so that a single result has every conflict, and a
 * resolution is the file's content in the top draft. Not thread-safe.
 */
final class StackRebase {
  private final Repository repository;
  private final Caller caller;
  private final DraftContent content;
  private final DraftStack stack;
  private final DraftStack ontoStack;
  private final ChangesetId onto;
  private final RenameFinder renameFinder;
  private final List<FileEdit> resolutions;

  /** The paths that the conflict rule checks for dropped drafts, which another draft takes over. */
  private final List<RepositoryPath> orphanedPaths = new ArrayList<>();

  /** The staged draft for each source, lowest first. None is listed unless the rebase succeeds. */
  private final List<DraftUpdate.Replacement> replacements = new ArrayList<>();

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
    this.stack = stack;
    this.onto = onto;
    this.resolutions = resolutions;
    content = new DraftContent(repository, caller);
    ontoStack = DraftStack.readStack(repository, onto);
    renameFinder =
        new RenameFinder(repository, stack.getBaseSequence(), ontoStack.getBaseSequence());
    top = onto;
  }

  /** Returns the new top draft, or {@code onto} if no draft changes anything there. */
  ChangesetId rebaseStack() {
    ChangesetId result = stageStack();
    if (!replacements.isEmpty()) {
      repository.getDrafts().updateDrafts(caller, new DraftUpdate.Publish(replacements));
    }
    return result;
  }

  /**
   * As {@link #rebaseStack}, but the new drafts may hold markers. They are not listed, and so
   * cannot land.
   */
  ChangesetId previewStack() {
    isPreview = true;
    return stageStack();
  }

  private ChangesetId stageStack() {
    Set<ChangesetId> ancestors =
        ontoStack.drafts().stream().map(Header::id).collect(Collectors.toSet());
    List<Header> drafts =
        stack.drafts().stream()
            .skip(new LandedDrafts(repository, content, stack, ontoStack).countContainedDrafts())
            .filter(draft -> !ancestors.contains(draft.id()))
            .toList();
    if (resolutions.isEmpty()
        && !drafts.isEmpty()
        && onto.equals(drafts.getFirst().changeset().parent())) {
      return drafts.getLast().id();
    }
    List<Header> remaining = drafts;
    while (!remaining.isEmpty()) {
      remaining = remaining.subList(applyDrafts(remaining), remaining.size());
    }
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

  /** Applies the first of {@code drafts}, or all if it conflicts. Returns how many. */
  private int applyDrafts(List<Header> headers) {
    List<Changeset> drafts = headers.stream().map(Header::changeset).toList();
    TreeId root = repository.readChangeset(top).root();
    Merge merge = mergeDrafts(drafts.subList(0, 1), root, true);
    int count = merge.listConflicts().isEmpty() ? 1 : drafts.size();
    if (count > 1) {
      merge = mergeDrafts(drafts, root, true);
    }
    List<FileEdit> edits = count == drafts.size() ? resolutions : List.of();
    Map<RepositoryPath, MergedFile> resolved =
        Resolutions.resolveFiles(repository, content, edits, merge.files, merge.ours);
    DraftRewriter.checkNoConflicts(
        content,
        "draft=" + stack.drafts().getLast().id(),
        onto,
        merge.listConflicts().stream()
            .filter(file -> !resolved.containsKey(file.inputs().path()))
            .toList());
    if (!isPreview) {
      Resolutions.checkNoNewMarkers(content, edits, resolved, merge.files);
    }
    MergedTree parent = new MergedTree(repository, merge.ours, Map.of());
    for (int index = 0; index < count; index++) {
      boolean isLast = index == count - 1;
      Merge partial = isLast ? merge : mergeDrafts(drafts.subList(0, index + 1), root, false);
      MergedTree tree = new MergedTree(repository, merge.ours, partial.files);
      tree.replaceFiles(isLast ? resolved : resolveLowerDraft(partial, merge, resolved));
      recreateDraft(headers.get(index), parent, tree);
      parent = tree;
    }
    return count;
  }

  private record Merge(NavigableMap<RepositoryPath, MergedFile> files, PathValues ours) {
    List<MergedFile> listConflicts() {
      return files.values().stream().filter(file -> file.conflict() != null).toList();
    }
  }

  private Merge mergeDrafts(List<Changeset> drafts, TreeId root, boolean writesMarkers) {
    TreeMerge merge =
        new TreeMerge(repository, content, Delta.readChange(repository, drafts), root);
    return new Merge(merge.mergeTrees(renameFinder, writesMarkers), merge.getOurs());
  }

  /**
   * Decides the conflicts of a draft below the top. A file takes its resolution once no later draft
   * changes it, and until then the draft's own lines. If later drafts undo the conflict, nobody
   * reviews it, so the file keeps our version.
   */
  private static Map<RepositoryPath, MergedFile> resolveLowerDraft(
      Merge partial, Merge whole, Map<RepositoryPath, MergedFile> resolved) {
    Set<TreeValue> reviewedBases = new HashSet<>();
    whole.listConflicts().stream()
        .map(file -> file.inputs().base())
        .filter(Objects::nonNull)
        .forEach(reviewedBases::add);
    Map<RepositoryPath, MergedFile> files = new HashMap<>();
    boolean isFinal = true;
    for (MergedFile file : partial.listConflicts()) {
      FileMerge inputs = file.inputs();
      MergedFile resolution = resolved.get(inputs.path());
      if (resolution != null && FileMerge.isSame(resolution.inputs().theirs(), inputs.theirs())) {
        files.put(inputs.path(), resolution);
      } else {
        boolean isReviewed = resolution != null || reviewedBases.contains(inputs.base());
        files.put(
            inputs.path(),
            isReviewed ? file : new MergedFile(inputs, inputs.ours(), file.conflict()));
        isFinal = false;
      }
    }
    if (isFinal && !files.isEmpty()) {
      // A file that the resolutions add replaces a conflicting one, so it goes with that.
      resolved.forEach((path, file) -> {
        if (!whole.files.containsKey(path)) {
          files.put(path, file);
        }
      });
    }
    return files;
  }

  /** Creates the draft that turns {@code parent} into {@code tree}, unless they are equal. */
  private void recreateDraft(Header source, MergedTree parent, MergedTree tree) {
    Changeset draft = source.changeset();
    List<FileChange> listedFiles = Delta.readFiles(repository, draft);
    Map<RepositoryPath, RepositoryPath> copySources = new HashMap<>();
    for (FileChange file : listedFiles) {
      if (file.copySource() != null) {
        copySources.put(file.path(), file.copySource().path());
      }
    }
    Description description = draft.description();
    orphanedPaths.addAll(
        Text.parsePaths(Blobs.readText(repository, description.requireUnchanged())));
    Map<RepositoryPath, FileEdit> edits = tree.listEdits(parent, copySources);
    if (edits.isEmpty()) {
      listedFiles.forEach(file -> orphanedPaths.add(file.path()));
      return;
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
