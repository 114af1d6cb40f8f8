package dev.piton.git;

import static dev.piton.git.TestGitRepository.formatFile;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ImportSecondParentTest extends GitFixture {
  @Test
  void followsMergesThatHaveTheLastImportedCommitBehindTheirSecondParent() throws Exception {
    git.addCommits(formatFile("a", "1"));
    String root = git.runGit("rev-parse", "main");
    git.addCommits(formatFile("a", "2"));
    importMain();
    git.addCommits(formatFile("a", "3"));
    mergeMainIntoBranchOf(root, formatFile("b", "1"), formatFile("a", "3"));
    mergeMainIntoBranchOf(root, formatFile("c", "1"), formatFile("a", "3") + formatFile("b", "1"));
    git.addCommits("D b\n");

    assertThat(importMain().importedCount()).isEqualTo(4);
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "3", "c", "1"));

    git.addCommits(formatFile("c", "2"));
    assertThat(importMain().importedCount()).isEqualTo(1);
    assertThat(readMainFiles()).isEqualTo(Map.of("a", "3", "c", "2"));
  }

  /** What {@code git pull --no-rebase; git push} does in a clone at {@code base}. */
  private void mergeMainIntoBranchOf(String base, String localFiles, String mergedFiles)
      throws Exception {
    String upstream = git.runGit("rev-parse", "main");
    git.runGit("update-ref", "refs/heads/main", base);
    git.addCommits(localFiles, "merge " + upstream + "\n" + mergedFiles);
  }
}
