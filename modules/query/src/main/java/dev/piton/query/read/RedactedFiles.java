package dev.piton.query.read;

import dev.piton.api.Redactions;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeId;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Refuses a read before its first byte if it covers a redacted file. The fetch of that file would
 * fail anyway, but only after a streamed response has its status. It reads nothing for changesets
 * of main since the last redaction.
 */
public final class RedactedFiles {
  private RedactedFiles() {}

  /**
   * Throws REDACTED if a file under {@code paths} that differs between two revisions is redacted on
   * either side.
   */
  public static void checkDifferences(
      Repository repository, Snapshot from, Snapshot to, List<RepositoryPath> paths) {
    Redactions redactions = repository.getPolicy().redactions();
    if (redactions.mayAffect(from.sequence()) || redactions.mayAffect(to.sequence())) {
      visitDifferences(
          repository,
          from.root(),
          to.root(),
          paths,
          file -> {
            redactions.checkFile(file.path(), file.oldValue());
            redactions.checkFile(file.path(), file.newValue());
          });
    }
  }

  /**
   * Throws REDACTED for such a file under {@code paths}. It reads only trees that a download of
   * them needs.
   */
  public static void checkDownload(
      Repository repository, ChangesetId changeset, List<RepositoryPath> paths) {
    if (repository.getPolicy().redactions().isEmpty()) {
      return;
    }
    // A read of main has left its tip there, so that needs no request.
    Tip known = repository.findKnownTip();
    Snapshot revision =
        known != null && known.changeset().equals(changeset)
            ? new Snapshot(changeset, known.sequence(), known.root())
            : Snapshot.readSnapshot(repository, changeset);
    checkDownload(repository, revision, paths);
  }

  public static void checkDownload(
      Repository repository, Snapshot revision, List<RepositoryPath> paths) {
    checkFiles(repository, revision, () -> Tree.EMPTY_ID, paths, _ -> true);
  }

  /**
   * Throws REDACTED for such a file under {@code paths} that {@code isSelected} accepts. Otherwise
   * an index would decide between a result and an error by the secret's content. Each page checks
   * again, so it reads only what differs from a recent tip, which has no such file.
   */
  public static void checkIndexedSearch(
      Repository repository,
      Snapshot revision,
      List<RepositoryPath> paths,
      Predicate<RepositoryPath> isSelected) {
    Supplier<TreeId> cleanRoot =
        () -> {
          Tip recent = repository.findKnownTip();
          return recent == null || repository.getPolicy().redactions().mayAffect(recent.sequence())
              ? Tree.EMPTY_ID
              : recent.root();
        };
    checkFiles(repository, revision, cleanRoot, paths, isSelected);
  }

  /** As {@link #checkIndexedSearch}, with only the trees that a search without an index reads. */
  public static void checkScan(
      Repository repository,
      Snapshot revision,
      List<RepositoryPath> paths,
      Predicate<RepositoryPath> isSelected) {
    checkFiles(repository, revision, () -> Tree.EMPTY_ID, paths, isSelected);
  }

  private static void checkFiles(
      Repository repository,
      Snapshot revision,
      Supplier<TreeId> cleanRoot,
      List<RepositoryPath> paths,
      Predicate<RepositoryPath> isSelected) {
    Redactions redactions = repository.getPolicy().redactions();
    if (redactions.mayAffect(revision.sequence())) {
      visitDifferences(
          repository,
          cleanRoot.get(),
          revision.root(),
          paths,
          file -> {
            if (isSelected.test(file.path())) {
              redactions.checkFile(file.path(), file.newValue());
            }
          });
    }
  }

  private static void visitDifferences(
      Repository repository,
      TreeId oldRoot,
      TreeId newRoot,
      List<RepositoryPath> paths,
      Consumer<TreeDiff.Difference> visitor) {
    TreeScanner scanner =
        TreeScanner.compareRoots(repository, oldRoot, newRoot, paths, RepositoryPath.ROOT);
    for (List<TreeDiff.Difference> files = scanner.readDifferences(TreeScanner.BATCH_COUNT);
        !files.isEmpty();
        files = scanner.readDifferences(TreeScanner.BATCH_COUNT)) {
      files.forEach(visitor);
    }
  }
}
