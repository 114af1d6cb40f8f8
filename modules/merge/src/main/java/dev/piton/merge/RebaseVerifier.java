package dev.piton.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.GitCommitId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.query.read.BlobPrefetcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link dev.piton.api.RebaseCheck} by repeating the merge. It writes nothing. Not
 * thread-safe.
 */
public final class RebaseVerifier implements MergeContent {
  private final Repository repository;
  private final Ancestry oldParent;
  private final Ancestry newParent;
  private final Changeset predecessor;

  private RebaseVerifier(Repository repository, ChangesetId predecessorId, ChangesetId parentId) {
    this.repository = repository;
    predecessor = repository.readChangeset(predecessorId);
    oldParent = Ancestry.readAncestry(repository, requireNonNull(predecessor.parent()));
    newParent = Ancestry.readAncestry(repository, parentId);
  }

  /** See {@link dev.piton.api.RebaseCheck#hasSameEdits}. */
  public static boolean hasSameEdits(
      Repository repository,
      ChangesetId predecessor,
      Change change,
      List<ChangesetId> omittedDrafts) {
    RebaseVerifier verifier = new RebaseVerifier(repository, predecessor, change.base());
    return MergeMemory.runCheck(
        repository,
        predecessor,
        () ->
            omittedDrafts.stream().allMatch(verifier::isInLandedBase)
                && verifier.isMergeResult(change.files()));
  }

  private boolean isInLandedBase(ChangesetId draftId) {
    Changeset draft = repository.readChangeset(draftId);
    Map<RepositoryPath, FileEdit> edits =
        mergeDelta(
            Delta.readChange(repository, draft),
            Ancestry.readAncestry(repository, requireNonNull(draft.parent())),
            newParent.truncateAt(newParent.getLandedTop().position()));
    return edits != null && edits.isEmpty();
  }

  private boolean isMergeResult(List<FileEdit> files) {
    Delta delta = Delta.readChange(repository, predecessor);
    PathValues parent = new PathValues(repository, newParent.getTop().changeset().root());
    parent.loadPaths(
        Stream.concat(delta.changes().keySet().stream(), files.stream().map(FileEdit::path))
            .distinct()
            .toList());
    // A rebase also lists the files that it no longer changes.
    Map<RepositoryPath, FileEdit> edits = new HashMap<>();
    for (FileEdit edit : files) {
      if (!edit.equals(FileEdit.of(edit.path(), parent.getFile(edit.path()), null))) {
        edits.put(edit.path(), edit);
      }
    }
    if (delta.changes().values().stream()
            .allMatch(file -> FileMerge.isSame(file.oldValue(), parent.getFile(file.path())))
        && edits.equals(listEdits(delta, delta.records().copySources()))) {
      return true;
    }
    return edits.equals(mergeDelta(delta, oldParent, newParent))
        && (losesOnlyLandedEdits(delta, edits) || isReversible(delta, edits, parent));
  }

  /**
   * A merge drops each edit that its target has. A lower draft can withdraw that edit again, and a
   * later changeset can have removed it from an earlier one.
   */
  private boolean losesOnlyLandedEdits(Delta delta, Map<RepositoryPath, FileEdit> edits) {
    long landedPosition = newParent.getLandedTop().position();
    Set<RepositoryPath> paths = new HashSet<>(delta.changes().keySet());
    paths.addAll(edits.keySet());
    return oldParent.findCommonPosition(newParent) >= oldParent.getLandedTop().position()
        && (hasSameLowerDrafts()
            || newParent
                .readSteps(paths, landedPosition, newParent.getTop().position(), false, 1)
                .isEmpty());
  }

  /**
   * Returns whether each lower draft is an old one, or a rebase of it that the leader found plain.
   */
  private boolean hasSameLowerDrafts() {
    Set<ChangesetId> oldIds =
        oldParent.listDrafts().stream().map(Ancestry.Step::id).collect(Collectors.toSet());
    return newParent.listDrafts().stream()
        .allMatch(step -> {
          Changeset draft = step.changeset();
          String subject = draft.description().subject();
          return oldIds.contains(step.id())
              || (oldIds.contains(Lineage.findPredecessor(draft, Lineage.Kind.REBASE))
                  && !subject.equals(Lineage.findProposer(draft))
                  && !Lineage.listEditors(draft).contains(subject));
        });
  }

  /** Returns whether {@code edits}, merged back onto the old parent, give the predecessor again. */
  private boolean isReversible(
      Delta delta, Map<RepositoryPath, FileEdit> edits, PathValues parent) {
    // An edit that follows a draft's rename stays at the new path when the draft undoes that.
    if (!delta.changes().keySet().containsAll(edits.keySet())) {
      return false;
    }
    List<Difference> differences = new ArrayList<>();
    Map<RepositoryPath, RepositoryPath> renames = new HashMap<>();
    edits.forEach((path, edit) -> {
      differences.add(new Difference(path, parent.getFile(path), resolveValue(edit)));
      if (edit instanceof FileEdit.Write write
          && write.copyFrom() != null
          && edits.get(write.copyFrom()) instanceof FileEdit.Delete) {
        renames.put(write.copyFrom(), path);
      }
    });
    Map<RepositoryPath, FileEdit> restored =
        mergeDelta(Delta.of(differences, RecordedRenames.ofRenames(renames)), newParent, oldParent);
    if (restored == null) {
      return false;
    }
    restored.replaceAll((path, edit) ->
        edit instanceof FileEdit.Write write
            ? new FileEdit.Write(path, write.content(), write.mode(), null)
            : edit);
    return restored.equals(listEdits(delta, Map.of()));
  }

  /** {@code edit} equals one of a merge, so it has a mode and no inline content. */
  private @Nullable TreeValue resolveValue(FileEdit edit) {
    if (!(edit instanceof FileEdit.Write write)) {
      return null;
    }
    return write.content() instanceof FileEdit.Submodule(GitCommitId commit)
        ? new TreeValue.Submodule(commit)
        : new TreeValue.File(
            requireNonNull(write.mode()),
            repository.findBlob(((FileEdit.Uploaded) write.content()).id()));
  }

  private static Map<RepositoryPath, FileEdit> listEdits(
      Delta delta, Map<RepositoryPath, RepositoryPath> copySources) {
    Map<RepositoryPath, FileEdit> edits = new HashMap<>();
    delta
        .changes()
        .forEach((path, file) -> {
          if (!FileMerge.isSame(file.oldValue(), file.newValue())) {
            edits.put(path, FileEdit.of(path, file.newValue(), copySources.get(path)));
          }
        });
    return edits;
  }

  /** Returns null after a conflict. The sender's drafts must not choose the merge drivers. */
  private @Nullable Map<RepositoryPath, FileEdit> mergeDelta(
      Delta delta, Ancestry base, Ancestry onto) {
    MergeResult result =
        new TreeMerge(this, delta, base, onto)
            .mergeTrees(newParent.getLandedTop().changeset().root(), true);
    return result.listConflicts().isEmpty()
        ? new MergedTree(repository, result.getOurs(), result.getFiles()).listEdits()
        : null;
  }

  @Override
  public Function<BlobRef, byte[]> openReader(Stream<@Nullable TreeValue> order) {
    return new BlobPrefetcher(repository, order)::readBytes;
  }

  @Override
  public BlobRef storeContent(byte[] content) {
    return BlobWriter.writeBlob(content, _ -> {});
  }
}
