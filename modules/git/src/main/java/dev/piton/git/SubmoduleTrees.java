package dev.piton.git;

import dev.piton.model.GitCommitId;
import java.io.IOException;
import java.util.Collection;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * Writes submodules so that {@code git fast-import} accepts every commit id. It stops at one that
 * is the id of an earlier blob or tree of the stream. So the stream begins with a tree for each id,
 * and a commit takes the entry from that tree, which Git does not check.
 */
final class SubmoduleTrees {
  private static final String ENTRY_NAME = "submodule";

  private SubmoduleTrees() {}

  /** Call it before any other commit. The trees are in a commit that no ref reaches. */
  static void declareCommits(FastImportStream stream, Collection<GitCommitId> commits)
      throws IOException {
    if (commits.isEmpty()) {
      return;
    }
    stream.startUnreachableCommit("Submodule commits of an export\n");
    for (GitCommitId commit : commits) {
      String hex = commit.hex();
      // Git searches a directory linearly.
      stream.writeText(
          "M 160000 %s %s/%s/%s\n"
              .formatted(hex, hex.substring(0, 2), hex.substring(2), ENTRY_NAME));
    }
    stream.finishUnreachableCommit();
  }

  /** {@code commit} was declared, and {@code quotedPath} is in double quotes. */
  static void writeEntry(FastImportStream stream, GitCommitId commit, String quotedPath)
      throws IOException {
    TreeFormatter tree = new TreeFormatter();
    tree.append(ENTRY_NAME, FileMode.GITLINK, ObjectId.fromString(commit.hex()));
    try (ObjectInserter hasher = new ObjectInserter.Formatter()) {
      stream.writeText("M 040000 " + tree.computeId(hasher).name() + " " + quotedPath + "\n");
    }
    String entryPath = quotedPath.substring(0, quotedPath.length() - 1) + "/" + ENTRY_NAME + "\"";
    stream.writeText("R " + entryPath + " " + quotedPath + "\n");
  }
}
