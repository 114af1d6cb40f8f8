package dev.piton.git;

import static java.util.Objects.requireNonNull;

import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.git.TreeComparison.Pair;
import dev.piton.model.Changeset;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Checks that the trees which the stores built have the files of their commits, except at landed
 * paths. An import sends only differences, so one wrong file would stay in every later changeset.
 */
record ImportVerifier(
    GitSource git,
    Repository repository,
    BlobImporter blobs,
    ResumePoint resumePoint,
    UnverifiedPaths unverifiedPaths,
    ExecutorService executor) {
  /** Each commit is compared with its parent alone, so the groups of a batch are independent. */
  private static final int GROUP_COMMIT_COUNT = 32;

  /** One batch lands while the previous one is checked. */
  private static final int UNCHECKED_BATCH_COUNT = 2;

  /**
   * Checks main's tip against {@code base}, on which the import continues.
   *
   * <p>The previous run may have ended before it had checked its last two batches, or because of
   * that check. So this covers as many commits as they can have, and everything if that run saw
   * other replace refs or was of a release that did not check.
   */
  void verifyResumption(ObjectId base) throws IOException {
    Pair verifiedRoot =
        git.getReplacementsDigest().equals(resumePoint.replacementsDigest())
            ? findVerifiedRoot()
            : Pair.EMPTY;
    verifyRoots(
        List.of(verifiedRoot, new Pair(git.readTreeId(base), resumePoint.tip().root())),
        List.of(base));
  }

  /** Checks {@code commits}, the last of which has just landed as {@code lastSequence}. */
  void verifyBatch(List<GitCommit> commits, long lastSequence) throws IOException {
    List<Changesets.Header> headers = readHeaders(lastSequence, commits.size() + 1).reversed();
    verifyCommits(commits, headers.stream().map(header -> header.changeset().root()).toList());
  }

  /**
   * {@code trees} ends with the root of each commit, and starts with that of the first's parent.
   */
  void verifyCommits(List<GitCommit> commits, List<TreeId> trees) throws IOException {
    List<ObjectId> parents = commits.getFirst().parents();
    List<Pair> roots = new ArrayList<>();
    roots.add(
        parents.isEmpty()
            ? Pair.EMPTY
            : new Pair(git.readTreeId(parents.getFirst()), trees.getFirst()));
    for (int index = 0; index < commits.size(); index++) {
      roots.add(
          new Pair(commits.get(index).tree(), trees.get(trees.size() - commits.size() + index)));
    }
    List<ObjectId> ids = commits.stream().map(GitCommit::id).toList();
    List<Future<?>> groups = new ArrayList<>();
    for (int start = 0; start < ids.size(); start += GROUP_COMMIT_COUNT) {
      int end = Math.min(start + GROUP_COMMIT_COUNT, ids.size());
      List<Pair> groupRoots = roots.subList(start, end + 1);
      List<ObjectId> groupIds = ids.subList(start, end);
      groups.add(
          executor.submit(() -> {
            verifyRoots(groupRoots, groupIds);
            return groupIds;
          }));
    }
    for (Future<?> group : groups) {
      Futures.awaitResult(group);
    }
  }

  /**
   * Returns a root from before the last two batches, or the oldest one that a shallow clone has.
   */
  private Pair findVerifiedRoot() throws IOException {
    Pair root = Pair.EMPTY;
    ObjectId id = ObjectId.fromString(requireNonNull(resumePoint.lastCommit()).hex());
    int commitCount = 0;
    long fileCount = 0;
    int batchCount = 1;
    for (Changesets.Header header :
        readHeaders(
            resumePoint.lastImportedSequence(),
            UNCHECKED_BATCH_COUNT * GitImporter.MAX_BATCH_COMMIT_COUNT + 1)) {

      Changeset changeset = header.changeset();
      root = new Pair(git.readTreeId(id), changeset.root());
      fileCount += changeset.files().getFileCount();
      if (++commitCount > GitImporter.MAX_BATCH_COMMIT_COUNT
          || (commitCount > 1 && fileCount > GitImporter.MAX_BATCH_FILE_COUNT)) {
        batchCount++; // No batch has both this commit and the later ones that were counted.
        commitCount = 1;
        fileCount = changeset.files().getFileCount();
      }
      if (changeset.description().gitCommit() == null || batchCount > UNCHECKED_BATCH_COUNT) {
        return root;
      }
      if (changeset.getLandedSequence() == 1
          || !changeset.description().gitCommit().hex().equals(id.name())) {
        return Pair.EMPTY;
      }
      List<ObjectId> parents = git.readParents(id);
      if (parents.isEmpty()) {
        return git.isShallow(id) ? root : Pair.EMPTY;
      }
      id = parents.getFirst();
    }
    return root;
  }

  /** Returns at most {@code count} changesets, newest first. */
  private List<Changesets.Header> readHeaders(long lastSequence, int count) throws IOException {
    HistoryQuery query =
        new HistoryQuery(List.of(RepositoryPath.ROOT), 0, lastSequence, true, count);
    return Changesets.readHistory(repository, query);
  }

  private void verifyRoots(List<Pair> roots, List<ObjectId> commits) throws IOException {
    TreeComparison.Mismatch mismatch =
        new TreeComparison(git, repository, blobs, unverifiedPaths).findMismatch(roots);
    if (mismatch != null) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          ("main differs from commit %s at paths that no land has touched, including %s; land the"
                  + " content that the commit has there, or restore the replace refs of the earlier"
                  + " import, and import again")
              .formatted(
                  commits.get(mismatch.index() - 1).name(),
                  mismatch.paths().stream()
                      .sorted()
                      .map(path -> PitonException.quoteValue(path.toString()))
                      .toList()));
    }
  }
}
