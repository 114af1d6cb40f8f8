package dev.piton.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.client.PitonClient;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BlameCasesTest {
  private static final String HISTORY_SCRIPT =
      """
      set -eu
      commit_all() { git add -A && git -c user.name=Test -c user.email=test@example.com commit -qm change; }
      git init -q --initial-branch=main
      printf 'a\\r\\nb\\r\\nc\\r\\n' >crlf; printf 'x\\ny' >unterminated; : >empty; seq 20 >old
      commit_all
      printf 'a\\r\\nb\\nc\\r\\n' >crlf; printf 'x\\ny\\nz' >unterminated
      commit_all
      mv old renamed; echo 21 >>renamed
      commit_all
      """;

  @AutoClose private final TestCluster cluster = TestCluster.startSmall();

  @Test
  void crlfUnterminatedEmptyAndRenamedFilesAgreeWithGit() throws Exception {
    Path source = Files.createDirectory(cluster.allocatePath());
    TestCommand.of("sh", "-c", HISTORY_SCRIPT)
        .withVariable("GIT_CONFIG_GLOBAL", "/dev/null")
        .inDirectory(source)
        .runSuccessfully();
    cluster.createCommand("import", source, "--branch", "main").runSuccessfully();

    try (GitHistoryFixture git = new GitHistoryFixture(source, cluster.allocatePath());
        PitonClient client =
            PitonClient.connect(cluster.getFirstHost().url().toString(), cluster.getToken())) {
      assertThat(BlameComparison.compareFiles(git, client, 4, new Random(1)))
          .isEqualTo(new BlameComparison.Result(4, 27, 0, List.of()));
    }
  }
}
