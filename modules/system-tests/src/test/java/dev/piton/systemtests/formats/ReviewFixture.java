package dev.piton.systemtests.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Drafts in every state, and two workspaces of {@code review}: {@code rebasing} shows the conflict
 * of a rebase, and {@code reviewing} has checked a draft out and added an ignored file. Since
 * 0.4.0, a third, {@code exposing}, has an exposed file, and {@code retrying} has the records of a
 * failed commit and a failed revert.
 */
final class ReviewFixture {
  static final List<String> STATES = List.of("open", "superseded", "landed", "abandoned");

  /** Three sources, a rebase, the draft of {@code rebasing} and its preview. */
  private static final int DRAFT_COUNT = 6;

  private ReviewFixture() {}

  static int countDrafts(Path directory) {
    return DRAFT_COUNT + (Files.exists(directory.resolve("retrying")) ? 2 : 0);
  }

  static void writeDrafts(TestCluster cluster, HttpApi api, Path directory) throws IOException {
    api.landFiles("Start a review", Map.of("review/text", "base\n", "review/.gitignore", "*.o\n"));
    String superseded = FormatFixture.createDraft(api, api.readTip(), "review/rebased", "1\n");
    String landed = FormatFixture.createDraft(api, api.readTip(), "review/landed", "1\n");
    String abandoned = FormatFixture.createDraft(api, api.readTip(), "review/abandoned", "1\n");
    api.postJson("/v1/land", Map.of("draft", landed, "idempotency_key", "review"));
    api.postJson("/v1/drafts/abandon", Map.of("draft", abandoned));
    String open =
        api.postJson("/v1/rebase", Map.of("draft", superseded)).get("changeset").asString();

    Path reviewing = directory.resolve("reviewing");
    cluster.createCommand("checkout", reviewing, "review", "--rev", open).runSuccessfully();
    Files.writeString(reviewing.resolve("review/forced.o"), "forced\n");
    cluster
        .createCommand("add", "--force", "review/forced.o")
        .inDirectory(reviewing)
        .runSuccessfully();

    Path exposing = directory.resolve("exposing");
    cluster.createCommand("checkout", exposing, "review").runSuccessfully();
    Files.writeString(exposing.resolve("review/.gitignore"), "private\n");
    Files.createDirectory(exposing.resolve("review/private"));
    Files.writeString(exposing.resolve("review/private/key"), "private\n");
    cluster.createCommand("discard", "review").inDirectory(exposing).runSuccessfully();

    Path rebasing = directory.resolve("rebasing");
    cluster.createCommand("checkout", rebasing, "review").runSuccessfully();
    Files.writeString(rebasing.resolve("review/text"), "draft\n");
    cluster
        .createCommand("commit", "-m", "Rebased", "--author", HttpApi.AUTHOR)
        .inDirectory(rebasing)
        .runSuccessfully();
    api.landFiles("Conflict", Map.of("review/text", "main\n"));
    cluster.createCommand("rebase", "--merge").inDirectory(rebasing).run();
    assertThat(rebasing.resolve("review/text")).content().contains("<<<<<<<");
    writeFailedCommands(cluster, api, Files.createDirectory(directory.resolve("retrying")));
  }

  /** Each has listed a draft, which is then abandoned. The copy sends the request of the commit. */
  private static void writeFailedCommands(TestCluster cluster, HttpApi api, Path directory) {
    String script =
        """
        "$0" checkout workspace review
        echo first >workspace/review/retried
        cp -a workspace copy
        (cd workspace; ! PITON_TOKEN=$("$0" token issue "$2" --subject reader) "$0" commit -m Retried --author A)
        (cd copy; "$0" commit -m Retried --author A)
        rm -r copy
        test -s workspace/.piton/commit-attempts
        ! XDG_STATE_HOME=$PWD PITON_DAEMON=off "$0" revert "$1" --author A >/dev/full
        """;
    TestCommand.of(
            "bash",
            "-ec",
            script,
            Distribution.getExecutable(),
            readRevertedId(api),
            cluster.getDirectory())
        .inDirectory(directory)
        .withVariables(cluster.getClientVariables())
        .runSuccessfully();
    api.getJson("/v1/drafts?path=review/retried&path=review/landed")
        .findValuesAsString("changeset")
        .forEach(draft -> api.postJson("/v1/drafts/abandon", Map.of("draft", draft)));
  }

  private static String readRevertedId(HttpApi api) {
    return api.getJson("/v1/log?path=review/landed").at("/changesets/0/changeset").asString();
  }

  private static void assertRerunsRejected(
      Path directory, Function<Object[], TestCommand> createCommand, HttpApi api) {
    Path workspace = directory.resolve("workspace");
    assertThat(workspace.resolve("review/text").toFile().delete()).isTrue();
    createCommand.apply(new Object[] {"status"}).inDirectory(workspace).runSuccessfully();
    for (TestCommand rerun :
        List.of(
            createCommand
                .apply(new Object[] {"commit", "-m", "Retried", "--author", "A", "--resolved"})
                .inDirectory(workspace),
            createCommand
                .apply(new Object[] {"revert", readRevertedId(api), "--author", "A"})
                .withVariable("XDG_STATE_HOME", directory.toString()))) {
      assertThat(rerun.run().stderr()).contains("was abandoned");
    }
  }

  /** Moves main by one changeset. {@code createCommand} takes the arguments of {@code piton}. */
  static void assertResumed(
      Path directory, Function<Object[], TestCommand> createCommand, HttpApi api) {
    Path reviewing = directory.resolve("reviewing");
    TestCommand status = createCommand.apply(new Object[] {"status"}).inDirectory(reviewing);
    assertThat(status.runSuccessfully().getStdout()).contains("review/forced.o");
    // A draft that was made here would be the first objection.
    assertThat(createCommand.apply(new Object[] {"checkout", reviewing}).run().stderr())
        .contains("has local edits or untracked files");

    Path exposing = directory.resolve("exposing");
    if (Files.exists(exposing)) {
      assertThat(
              createCommand
                  .apply(new Object[] {"status"})
                  .inDirectory(exposing)
                  .runSuccessfully()
                  .getStdout())
          .contains("exposed     review/private/key");
    }

    if (Files.exists(directory.resolve("retrying"))) {
      assertRerunsRejected(directory.resolve("retrying"), createCommand, api);
    }

    Path rebasing = directory.resolve("rebasing");
    try {
      Files.writeString(rebasing.resolve("review/text"), "resolved\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // The fixture is of an earlier boot, after which --resolved confirms only listed paths.
    createCommand.apply(new Object[] {"status"}).inDirectory(rebasing).runSuccessfully();
    createCommand
        .apply(new Object[] {"land", "--resolved"})
        .inDirectory(rebasing)
        .runSuccessfully();
    assertThat(api.getJson("/v1/show?rev=main").get("message").asString()).startsWith("Rebased");
    assertThat(api.sendRequest("GET", "/v1/file?path=review/text", new byte[0]).body())
        .asString(UTF_8)
        .isEqualTo("resolved\n");
  }
}
