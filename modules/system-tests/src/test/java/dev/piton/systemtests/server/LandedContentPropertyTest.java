package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Whatever lands can be checked out, archived and exported, and all three hold the same files. */
class LandedContentPropertyTest {
  private static final long SEED = Long.getLong("piton.seed", 1);
  private static final int CHANGE_COUNT = 400;

  private static final List<String> NAMES =
      List.of(
          "a",
          "b",
          "c",
          "d",
          "A",
          ".GIT",
          ".git ",
          "git~1",
          "a\\.git",
          ".g\u200cit",
          ".gitmodules",
          "GITMOD~1",
          ".gitattributes",
          ".gitignore",
          ".mailmap",
          "%%.git",
          "%%%FF",
          "%%.GIT",
          ".PITON",
          "-rf",
          "a\nb",
          "\"",
          "a\\b",
          " ",
          "a:b",
          "\u00e9",
          "n".repeat(255));

  private static final List<String> CONTENTS =
      List.of(
          "a",
          "b",
          "../..",
          "/absent",
          "",
          "a\0b",
          "\u00ff\n",
          "t/".repeat(2047) + "t",
          "t".repeat(4096));
  private static final List<String> TEXTS =
      List.of(HttpApi.AUTHOR, "", "<", "a <b> c <d>", "a\nb", "a\0b", " \u00e9 ");
  private static final List<String> COMMITS =
      List.of("1".repeat(40), "0".repeat(40), "1".repeat(64));
  private static final List<String> MODES =
      List.of("file", "executable", "symlink", "symlink", "submodule", "omitted", "omitted");

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  private final HttpApi api = CLUSTER.getApi();
  private final Random random = new Random(SEED);

  @Test
  void checksOutArchivesAndExportsWhateverLands() throws IOException {
    List<String> paths = new ArrayList<>();
    for (int index = 0; index < CHANGE_COUNT; index++) {
      Map<String, Object> file = generateFile(paths);
      if (landFile(file) && !file.containsKey("delete")) {
        paths.add((String) file.get("path"));
      }
    }
    assertThat(paths).as("seed=" + SEED).hasSizeBetween(CHANGE_COUNT / 5, CHANGE_COUNT * 4 / 5);

    Path workspace = CLUSTER.allocatePath();
    CLUSTER.createCommand("checkout", workspace).runSuccessfully();
    assertThat(CLUSTER.createCommand("status").inDirectory(workspace).runSuccessfully().getStdout())
        .doesNotContain("modified", "deleted");
    Path extracted = Files.createDirectory(CLUSTER.allocatePath());
    Path archive =
        Files.write(
            CLUSTER.allocatePath(), api.sendRequest("GET", "/v1/archive", new byte[0]).body());
    TestCommand.of("tar", "-xf", archive, "-C", extracted).runSuccessfully();
    assertSameFiles(workspace, extracted);

    Path mirror = Files.createDirectory(CLUSTER.allocatePath());
    Path stream =
        Files.write(
            CLUSTER.allocatePath(),
            CLUSTER.createCommand("export").runSuccessfully().stdoutBytes());
    TestCommand.of(
            "sh",
            "-ec",
            """
                git init -q -b main; git config core.protectHFS true; git config core.protectNTFS true
                # Content is kept byte for byte, so only names, modes and headers are judged.
            git config fsck.gitattributesLineLength ignore
            git fast-import --quiet < "$0"; git fsck --strict; git checkout -q main\
            """,
            stream)
        .inDirectory(mirror)
        .runSuccessfully();
    // Export decodes or escapes names that start with "%", which may give a single invalid byte.
    assertSameFiles(workspace, mirror, "-x", ".git", "-x", "%*", "-x", "[![:print:]]");
  }

  private static void assertSameFiles(Path expected, Path actual, String... options) {
    Object[] arguments =
        Stream.concat(
                Stream.of(options),
                Stream.of("-r", "--no-dereference", "-x", ".piton", expected, actual))
            .toArray();
    CommandResult result = TestCommand.of("diff", arguments).withVariable("LC_ALL", "C").run();
    assertThat(result.getStdout()).as("seed=" + SEED).isEmpty();
    result.assertExitCode(0);
  }

  private Map<String, Object> generateFile(List<String> paths) {
    boolean isExisting = !paths.isEmpty() && random.nextInt(4) == 0;
    String path =
        isExisting
            ? pickValue(paths)
            : random.nextInt(40)
                + Stream.generate(() -> "/" + pickValue(NAMES))
                    .limit(random.nextInt(1, 3))
                    .collect(Collectors.joining());
    String mode = pickValue(MODES);
    if (isExisting && random.nextInt(4) == 0) {
      return Map.of("path", path, "delete", true);
    }
    if (mode.equals("submodule")) {
      return Map.of("path", path, "mode", mode, "blob", pickValue(COMMITS));
    }
    Map<String, Object> file =
        new HashMap<>(
            Map.of(
                "path",
                path,
                "content_base64",
                Base64.getEncoder().encodeToString(pickValue(CONTENTS).getBytes(ISO_8859_1))));
    if (!mode.equals("omitted")) {
      file.put("mode", mode);
    } else if (!paths.isEmpty()) {
      file.put("copy_from", pickValue(paths));
    }
    return file;
  }

  private boolean landFile(Map<String, Object> file) {
    Map<String, Object> change = new HashMap<>(Changes.createChange(api.readTip(), List.of(file)));
    change.putAll(Map.of("author", pickValue(TEXTS), "message", pickValue(TEXTS)));
    int status =
        api.sendRequest("POST", "/v1/land", JsonMapper.shared().writeValueAsBytes(change))
            .statusCode();
    assertThat(status).as("seed=%s file=%s", SEED, file).isIn(200, 400);
    return status == 200;
  }

  private String pickValue(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
