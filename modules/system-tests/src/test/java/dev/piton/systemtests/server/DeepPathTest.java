package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Want;
import dev.piton.client.PitonClient;
import dev.piton.model.Changeset;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Paths with the greatest number of components, through every tier of a real cluster. */
class DeepPathTest {
  private static final String PATH = "d/".repeat(2047) + "f";

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms("--regions", 1, "--hosts", 1);

  private final HttpApi api = CLUSTER.getApi();

  @Test
  void everyReadReachesTheFile() throws IOException {
    api.landFiles("add", Map.of(PATH, "old\n"));
    String tip = api.landFiles("edit", Map.of(PATH, "new\n"));

    for (String selection : List.of("", "&path=" + PATH)) {
      for (String target : List.of("diff?from=1", "list?recursive=true", "grep?pattern=new")) {
        assertThat(api.getJson("/v1/" + target + selection).findValuesAsString("path"))
            .containsExactly(PATH);
      }
      assertThat(readBody("/v1/diff?from=1&format=patch" + selection))
          .asString(UTF_8)
          .contains("-old\n+new\n");
      Path archive =
          Files.write(CLUSTER.allocatePath(), readBody("/v1/archive?rev=main" + selection));
      assertThat(TestCommand.of("tar", "-xOf", archive, PATH).runSuccessfully().getStdout())
          .isEqualTo("new\n");
    }
    assertThat(api.getJson("/v1/blame?path=" + PATH).get("ranges").findValuesAsString("changeset"))
        .containsExactly(tip);

    Path workspace = CLUSTER.allocatePath();
    CLUSTER.createCommand("checkout", workspace, "--rev", 1).runSuccessfully();
    try {
      CLUSTER.createCommand("update").inDirectory(workspace).runSuccessfully();
      CLUSTER.createCommand("status").inDirectory(workspace).runSuccessfully();
      assertThat(TestCommand.of("cat", PATH).inDirectory(workspace).runSuccessfully().getStdout())
          .isEqualTo("new\n");
    } finally {
      // The file's absolute path exceeds PATH_MAX, so the JDK cannot delete it.
      TestCommand.of("rm", "-rf", workspace).runSuccessfully();
    }
  }

  @Test
  void hostServesTheLargestFetchOfDeepPaths() {
    List<RepositoryPath> paths =
        IntStream.range(0, 4090)
            .mapToObj(index -> RepositoryPath.of(index + "/d".repeat(2045)))
            .toList();
    List<StoredObject> objects = new ArrayList<>();

    try (PitonClient client =
        PitonClient.connect(CLUSTER.getFirstHost().url().toString(), CLUSTER.getToken())) {
      client.fetch(
          List.of(new Want.Walk(Changeset.GENESIS_ID, PathSelection.of(paths), Want.Depth.CONTENT)),
          objects::add);
    }

    assertThat(objects)
        .extracting(StoredObject::id)
        .containsExactly(Changeset.GENESIS_ID, Tree.EMPTY_ID);
  }

  private byte[] readBody(String target) {
    HttpResponse<byte[]> response = api.sendRequest("GET", target, new byte[0]);
    assertThat(response.statusCode()).isEqualTo(200);
    return response.body();
  }
}
