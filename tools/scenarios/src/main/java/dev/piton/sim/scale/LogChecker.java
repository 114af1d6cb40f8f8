package dev.piton.sim.scale;

import dev.piton.model.Changeset;
import dev.piton.model.GitCommitId;
import dev.piton.sim.GitRepositories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;

/** Checks the imported part of a file's log against Git. Not thread-safe. */
final class LogChecker implements AutoCloseable {
  private final Repository git;
  private final RevWalk commits;

  LogChecker(Path gitDirectory) throws IOException {
    git = GitRepositories.open(gitDirectory);
    commits = new RevWalk(git);
  }

  /**
   * Throws unless each entry changed the file, and left it as the next newer entry found it. No
   * other commit can then have changed it, short of a revert, which the generator never writes.
   *
   * @param log newest first
   * @param isComplete whether the log reaches the file's creation
   */
  void checkLog(String path, List<Changeset> log, boolean isComplete) throws IOException {
    ObjectId expected = findBlob(path, commits.parseCommit(GitRepositories.resolveTip(git)));
    for (Changeset changeset : log) {
      GitCommitId commitId = changeset.description().gitCommit();
      if (commitId == null) {
        continue;
      }
      RevCommit commit = commits.parseCommit(ObjectId.fromString(commitId.hex()));
      ObjectId before =
          commit.getParentCount() == 0
              ? ObjectId.zeroId()
              : findBlob(path, commits.parseCommit(commit.getParent(0)));
      if (!findBlob(path, commit).equals(expected) || before.equals(expected)) {
        throw new IOException(
            "the log of path=" + path + " differs from Git's at commit=" + commit.name());
      }
      expected = before;
    }
    if (isComplete && !expected.equals(ObjectId.zeroId())) {
      throw new IOException("the log of path=" + path + " ends before the file's creation");
    }
  }

  private ObjectId findBlob(String path, RevCommit commit) throws IOException {
    try (TreeWalk walk = TreeWalk.forPath(commits.getObjectReader(), path, commit.getTree())) {
      return walk == null ? ObjectId.zeroId() : walk.getObjectId(0);
    }
  }

  @Override
  public void close() {
    commits.close();
    git.close();
  }
}
