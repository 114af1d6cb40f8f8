package dev.piton.git;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.git.GitTreeDiff.Difference;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps an import from overwriting a land. A commit applies if, at each of its files, main has the
 * content and mode of the commit or of its parent. Sees commits in order. Not thread-safe.
 *
 * <p>Invariant: main differs from the previous commit only at landed paths that are not settled.
 */
final class LandReconciler {
  private final Repository repository;
  private final BlobImporter blobs;
  private final ResumePoint resumePoint;

  /** Landed paths that a commit of this run has since made equal to Git's. */
  private final Set<RepositoryPath> settledPaths = new HashSet<>();

  LandReconciler(Repository repository, BlobImporter blobs, ResumePoint resumePoint) {
    this.repository = repository;
    this.blobs = blobs;
    this.resumePoint = resumePoint;
  }

  /** Returns whether a commit with these {@code overlaps} applies without a check. */
  boolean isSettled(List<Difference> overlaps) {
    return listUnsettledPaths(overlaps).isEmpty();
  }

  /**
   * Returns the paths at which main already equals {@code commit}.
   *
   * @param overlaps the commit's files that are at, above or under a landed path
   * @throws PitonException CONFLICT if the commit would overwrite a land
   */
  Set<RepositoryPath> reconcileCommit(GitCommit commit, List<Difference> overlaps)
      throws IOException {
    Map<RepositoryPath, TreeValue> mainFiles =
        resumePoint.readValues(repository, listUnsettledPaths(overlaps));
    mainFiles.values().removeIf(TreeValue.Directory.class::isInstance);
    Set<RepositoryPath> appliedPaths = new HashSet<>();
    for (Difference difference : overlaps) {
      RepositoryPath path = difference.path();
      if (resumePoint.landedPaths().contains(path) && settledPaths.add(path)) {
        TreeValue mainFile = mainFiles.remove(path);
        if (blobs.isSameFile(mainFile, difference.newFile())) {
          appliedPaths.add(path);
        } else if (!blobs.isSameFile(mainFile, difference.oldFile())) {
          throw createConflict(commit, path);
        }
      }
    }
    // Git has no file above or under one that it writes, so any such file of main is a land's.
    for (Difference difference : overlaps) {
      if (difference.newFile() != null) {
        for (RepositoryPath path : resumePoint.findLandedOverlaps(difference.path())) {
          if (mainFiles.containsKey(path)) {
            throw createConflict(commit, path);
          }
        }
      }
    }
    return appliedPaths;
  }

  private List<RepositoryPath> listUnsettledPaths(List<Difference> overlaps) {
    return overlaps.stream()
        .flatMap(difference -> resumePoint.findLandedOverlaps(difference.path()).stream())
        .filter(path -> !settledPaths.contains(path))
        .distinct()
        .toList();
  }

  private PitonException createConflict(GitCommit commit, RepositoryPath path) throws IOException {
    HistoryQuery query = HistoryQuery.ofLastChange(path, resumePoint.tip().sequence());
    HistoryEntry land = Retries.sendRequest(() -> repository.readHistory(query)).getFirst();
    return new PitonException(
        ErrorCode.CONFLICT,
        ("commit %s would overwrite path=%s, which changeset %s (sequence %d) landed on main; land"
                + " the content that the commit or its parent has there, for example with `piton"
                + " revert %s`, and import again")
            .formatted(
                commit.id().name(),
                PitonException.quoteValue(path.toString()),
                land.changeset(),
                land.sequence(),
                land.changeset()));
  }
}
