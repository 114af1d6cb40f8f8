package dev.piton.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A stack is resolved draft by draft, over HTTP and in a workspace. */
class StackConflictTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  private static final String TEXT = "1\n2\n3\n4\n5\n6\n7\n8\n9\n";

  private final HttpApi api = CLUSTER.getApi();
  private final List<String> drafts = new ArrayList<>();
  private final String directory = "d" + UUID.randomUUID();
  private final String path = directory + "/f";

  @TempDir private Path workspace;

  /** Three drafts edit the lines 1, 5 and 9 of a file. Main edits 1 and 5. */
  @BeforeEach
  void createStack() throws IOException {
    api.landFiles("Add", Map.of(path, TEXT, directory + "/other", TEXT));
    CLUSTER.createCommand("checkout", workspace, directory).runSuccessfully();
    for (String line : List.of("1", "5", "9")) {
      writeFile(readFile().replace(line, "draft"));
      drafts.add(
          createCommand("commit", "-m", "Edit " + line).runSuccessfully().getStdout().strip());
    }
    api.landFiles("Edit", Map.of(path, TEXT.replaceAll("[15]", "main")));
  }

  @Test
  void eachConflictNamesItsDraft() {
    Map<String, Object> request = new HashMap<>(Map.of("draft", drafts.getLast()));
    JsonNode first = sendRebase(request, 409).get("error");
    assertThat(first.get("draft").asString()).isEqualTo(drafts.get(0));

    Map<String, String> lower = Map.of("path", path, "content", editText("both", "main", "9"));
    request.putAll(Map.of("onto", first.get("onto").asString(), "resolutions", List.of(lower)));
    assertThat(sendRebase(request, 409).get("error").get("draft").asString())
        .isEqualTo(drafts.get(1));

    Map<String, String> middle =
        Map.of("draft", drafts.get(1), "path", path, "content", editText("both", "also", "9"));
    request.put("resolutions", List.of(lower, middle));
    checkResult(sendRebase(request, 200).get("changeset").asString());
  }

  @Test
  void workspaceStopsAtEachConflictingDraft() throws IOException {
    Files.writeString(workspace.resolve(directory + "/other"), "local");
    createCommand("rebase", "--merge").run().assertExitCode(3);
    assertThat(readFile()).containsOnlyOnce("<<<<<<< local").endsWith("9\n");
    createCommand("commit", "--resolved", path).run().assertExitCode(3);

    writeFile(editText("both", "main", "9"));
    assertThat(createCommand("commit", "--resolved", path).run().assertExitCode(3).stderr())
        .contains("draft=" + drafts.get(1) + ", conflicts");
    assertThat(readFile()).startsWith("both\n").containsOnlyOnce("<<<<<<< local");
    writeFile(editText("both", "also", "9"));
    String top = createCommand("commit", "--resolved", path).runSuccessfully().getStdout().strip();

    checkResult(top);
    assertThat(readFile()).isEqualTo(editText("both", "also", "draft"));
    assertThat(createCommand("status").runSuccessfully().getStdout())
        .contains("/other")
        .doesNotContain(path);
  }

  @Test
  void localEditOfAnUpperDraftsFileMustBeCommittedFirst() throws IOException {
    writeFile(readFile().replace("7", "local"));
    String expected = readFile();

    assertThat(createCommand("rebase", "--merge").run().assertExitCode(3).stderr())
        .contains("Commit those first");
    assertThat(readFile()).isEqualTo(expected);
  }

  private void checkResult(String top) {
    String draft = top;
    for (String expected :
        List.of(
            editText("both", "also", "draft"),
            editText("both", "also", "9"),
            editText("both", "main", "9"))) {
      assertThat(CLUSTER.createCommand("cat", path, "--rev", draft).runSuccessfully().getStdout())
          .isEqualTo(expected);
      draft = api.getJson("/v1/show?rev=" + draft).get("parent").asString();
    }
    assertThat(draft).isEqualTo(api.readTip());
  }

  private JsonNode sendRebase(Map<String, Object> request, int expectedStatus) {
    HttpResponse<byte[]> response =
        api.sendRequest("POST", "/v1/rebase", JsonMapper.shared().writeValueAsBytes(request));
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    return JsonMapper.shared().readTree(response.body());
  }

  private static String editText(String first, String middle, String last) {
    return TEXT.replace("1", first).replace("5", middle).replace("9", last);
  }

  private String readFile() throws IOException {
    return Files.readString(workspace.resolve(path));
  }

  private void writeFile(String text) throws IOException {
    Files.writeString(workspace.resolve(path), text);
  }

  private TestCommand createCommand(Object... arguments) {
    return CLUSTER.createCommand(arguments).inDirectory(workspace);
  }
}
