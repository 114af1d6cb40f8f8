package dev.piton.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.client.PitonClient;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.io.FileOperations;
import dev.piton.server.backup.BackupDirectory;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Backs up a running cluster through its caches, and restores it. */
class BackupTest {
  private static final int BLOB_FILE_BYTES = 512 << 10;

  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  @Test
  void restoresChangesetsDraftsAndIdempotencyKeysUnderANewEpoch() throws Exception {
    HttpApi api = CLUSTER.getApi();
    Map<String, Object> change = new HashMap<>(createChange("keyed"));
    change.put("idempotency_key", "job-17");
    JsonNode landed = api.postJson("/v1/land", change);
    String draft = api.postJson("/v1/drafts", createChange("drafted")).get("changeset").asString();
    api.postJson(
        "/v1/drafts/abandon",
        Map.of("draft", api.postJson("/v1/drafts", createChange("abandoned")).get("changeset")));
    api.postJson("/v1/refs", Map.of("kind", "branch", "name", "release"));
    Map<String, Object> backport = new HashMap<>(createChange("backported"));
    backport.putAll(Map.of("idempotency_key", "job-19", "branch", "release"));
    JsonNode backported = api.postJson("/v1/land", backport);
    api.postJson("/v1/refs", Map.of("kind", "tag", "name", "v1", "rev", "branch:release"));
    Path backup = CLUSTER.allocatePath();
    AtomicBoolean isStopping = new AtomicBoolean();
    JsonNode summary;
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(() -> {
            for (int index = 0; !isStopping.get(); index++) {
              api.landFiles("load", Map.of("load/" + index, "text " + index));
            }
          });
      try {
        // Stores use the same file names for different content.
        for (TestNode store : CLUSTER.getNodes("store")) {
          runBackup(backup, store);
        }
        summary = runBackup(backup, CLUSTER.getFirstHost());
        JsonNode stores =
            CLUSTER.createCommand("verify", "--json").runSuccessfully().parseJson().get("stores");
        assertThat(stores.valueStream().map(store -> store.get("store").asString()))
            .containsExactly("store-0", "store-1", "store-2");
        assertThat(stores.valueStream())
            .allMatch(store -> store.at("/summary/draft_count").asInt() > 0);
      } finally {
        isStopping.set(true);
      }
      writer.get();
    }

    Path directory = CLUSTER.allocatePath();
    CLUSTER.createCommand("restore", backup, "--cluster", directory).runSuccessfully();
    LocalCluster restored = LocalCluster.open(directory);
    try {
      restored.start(Distribution.createLauncher());
      HttpApi restoredApi =
          new HttpApi(restored.getNode("host-0").url().toString(), restored.getToken());
      String tip = summary.get("changeset").asString();
      assertThat(restoredApi.readTip()).isEqualTo(tip);
      for (String target :
          List.of(
              "/v1/log?limit=1000&rev=" + tip,
              "/v1/show?rev=" + draft,
              "/v1/drafts",
              "/v1/drafts?state=abandoned",
              "/v1/refs",
              "/v1/log?limit=1000&rev=tag:v1")) {
        assertThat(
                restoredApi.getJson(target).toString().replaceAll("\"next_cursor\":\"[^\"]*\"", ""))
            .isEqualTo(api.getJson(target).toString().replaceAll("\"next_cursor\":\"[^\"]*\"", ""));
      }
      assertThat(restoredApi.postJson("/v1/land", change)).isEqualTo(landed);
      assertThat(restoredApi.postJson("/v1/land", backport)).isEqualTo(backported);
      assertThat(
              restoredApi
                  .postJson("/v1/land", Map.of("draft", draft, "idempotency_key", "job-18"))
                  .get("sequence")
                  .asLong())
          .isEqualTo(summary.get("sequence").asLong() + 1);
      assertThat(restoredApi.getJson("/v1/drafts").get("after").asLong())
          .isGreaterThan(api.getJson("/v1/drafts").get("after").asLong());
      assertWatchDetectsRestore(restoredApi, tip, summary.get("sequence").asLong());
      api.postJson("/v1/drafts", createChange("lost"));
      JsonNode lostPage = api.getJson("/v1/drafts?limit=1");
      for (String target :
          List.of(
              "/v1/drafts?cursor=" + lostPage.get("next").asString(),
              "/v1/drafts/watch?after=" + lostPage.get("after").asLong())) {
        assertThat(restoredApi.sendRequest("GET", target, new byte[0]).statusCode())
            .as(target)
            .isEqualTo(400);
      }
      assertThat(restoredApi.getJson("/v1/status").get("epoch"))
          .isNotEqualTo(api.getJson("/v1/status").get("epoch"));
      assertRejected(
          CLUSTER
              .createCommand("backup", backup)
              .withVariable("PITON_URL", restoredApi.url())
              .withVariable("PITON_TOKEN", restoredApi.token()),
          "holds a backup of epoch=");
      // A replaced machine has no record of the restore.
      restored.killNode("store-1");
      Path replacedConfig = restored.getNode("store-1").configFile();
      FileOperations.deleteRecursively(restored.getNode("store-1").dataDirectory());
      Files.delete(replacedConfig.resolveSibling("restored-epochs"));
      FileOperations.deleteRecursively(replacedConfig.resolveSibling("started-epochs"));
      assertRejected(
          CLUSTER.createCommand("restore", backup, "--config", replacedConfig),
          "has already run on store=");
      assertThat(restored.getNode("store-1").dataDirectory().resolve("restoring"))
          .as("the marker that would block the advised start")
          .doesNotExist();
      restored.kill();
      Path configFile = restored.getNode("store-0").configFile();
      assertRejected(
          CLUSTER.createCommand("restore", backup, "--config", configFile), "never replaces data");
      FileOperations.deleteRecursively(restored.getNode("store-0").dataDirectory());
      assertRejected(
          CLUSTER.createCommand("restore", backup, "--config", configFile),
          "restored on this machine before");
      assertThat(restored.getNode("store-0").dataDirectory().resolve("restoring")).exists();
    } finally {
      restored.kill();
    }
  }

  /** The restore fails in its first step, which precedes any at which it can be killed. */
  @Test
  void storeDoesNotStartUntilAnIncompleteRestoreIsRepeated() throws IOException {
    Path backup = CLUSTER.allocatePath();
    runBackup(backup, CLUSTER.getFirstHost());
    Path movedBackup = CLUSTER.allocatePath();
    LocalCluster restored =
        LocalCluster.create(CLUSTER.allocatePath(), ClusterShape.of(1, 0, 0, 1, 0), _ -> {});
    LocalNode store = restored.getNode("store-0");
    TestCommand restore = CLUSTER.createCommand("restore", backup, "--config", store.configFile());
    Files.move(backup, movedBackup);
    assertRejected(restore, "is not a complete backup");

    assertRejected(
        CLUSTER.createCommand("serve", "--config", store.configFile()), "a restore did not finish");

    Files.move(movedBackup, backup);
    restore.runSuccessfully();
    assertThat(store.dataDirectory().resolve("restoring")).doesNotExist();
  }

  @Test
  void locksEachGenerationSeparatelyAndReplacesALostLockFile() throws IOException {
    Path backup = CLUSTER.allocatePath();
    Files.writeString(Files.createDirectories(backup.resolve("files")).resolve("partial"), "");
    runBackup(backup, CLUSTER.getFirstHost());
    Path generation = CLUSTER.allocatePath();
    TestCommand.of("cp", "-al", backup, generation).runSuccessfully();

    try (BackupDirectory _ = BackupDirectory.openForWriting(backup)) {
      CLUSTER.createCommand("backup", "--verify", generation).runSuccessfully();
      assertRejected(CLUSTER.createCommand("backup", "--verify", backup), "another backup");
    }

    Files.delete(backup.resolve("backup.lock"));
    CLUSTER.createCommand("backup", "--verify", backup).runSuccessfully();
  }

  @Test
  void transfersOnlyNewFiles() {
    landRandomText("large", 2 * BLOB_FILE_BYTES);
    Path backup = CLUSTER.allocatePath();
    TestNode store = CLUSTER.getNodes("store").getFirst();
    JsonNode first = runBackup(backup, store);
    String tip = CLUSTER.getApi().landFiles("small", Map.of("small", "1"));

    JsonNode second = runBackup(backup, store);

    assertThat(first.get("transferred_bytes").asLong()).isGreaterThan(2 * BLOB_FILE_BYTES);
    assertThat(second.get("changeset").asString()).isEqualTo(tip);
    assertThat(second.get("transferred_bytes").asLong())
        .isLessThan(second.get("size_bytes").asLong() - 2 * BLOB_FILE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedBackupKeepsThePreviousOneAndResumes(boolean isKilled) throws Exception {
    Path backup = CLUSTER.allocatePath();
    TestNode store = CLUSTER.getNodes("store").getFirst();
    JsonNode previous = runBackup(backup, store);
    // Each checkpoint flushes a blob file, so the proxy passes the first and half of the second.
    landRandomText("first-" + isKilled, BLOB_FILE_BYTES);
    runBackup(CLUSTER.allocatePath(), store);
    String tip = landRandomText("second-" + isKilled, BLOB_FILE_BYTES);
    Path filesDirectory = backup.resolve("files");
    List<Path> previousFiles = FileOperations.listDirectory(filesDirectory);

    try (TruncatingProxy proxy = new TruncatingProxy(CLUSTER.getApi(store));
        RunningCommand command =
            CLUSTER
                .createCommand("backup", backup)
                .withVariable("PITON_URL", proxy.getUrl())
                .start()) {
      Polling.waitUntil(
          "a whole new file and a partial one",
          () -> {
            assertThat(command.getHandle().isAlive()).as(command::readStderr).isTrue();
            return FileOperations.listDirectory(filesDirectory).stream()
                    .anyMatch(file ->
                        !previousFiles.contains(file)
                            && !file.endsWith("partial")
                            && file.toFile().length() >= BLOB_FILE_BYTES)
                && filesDirectory.resolve("partial").toFile().length() >= BLOB_FILE_BYTES / 4;
          });
      if (isKilled) {
        command.getHandle().destroyForcibly();
      } else {
        proxy.abortResponse();
      }
      command.waitForExit().assertExitCode(isKilled ? 128 + 9 : 4);
    }

    TestCommand verify = CLUSTER.createCommand("backup", "--verify", backup, "--json");
    assertThat(verify.runSuccessfully().parseJson().get("changeset"))
        .isEqualTo(previous.get("changeset"));
    List<Path> keptFiles = FileOperations.listDirectory(filesDirectory);
    JsonNode resumed = runBackup(backup, store);
    assertThat(resumed.get("transferred_bytes").asLong())
        .isEqualTo(
            FileOperations.listDirectory(filesDirectory).stream()
                .filter(file -> !keptFiles.contains(file))
                .mapToLong(file -> file.toFile().length())
                .sum());
    assertThat(filesDirectory.resolve("partial")).doesNotExist();
    assertThat(verify.runSuccessfully().parseJson().get("changeset").asString()).isEqualTo(tip);
  }

  @Test
  void rejectsADamagedOrIncompleteBackupUntilTheNextBackupRepairsIt() throws IOException {
    CLUSTER.getApi().landFiles("text", Map.of("damaged", "1"));
    Path backup = CLUSTER.allocatePath();
    runBackup(backup, CLUSTER.getFirstHost());
    Path directory = CLUSTER.allocatePath();
    TestCommand restore = CLUSTER.createCommand("restore", backup, "--cluster", directory);

    flipBit(findLargestFile(backup));
    assertRejected(restore, "is damaged");
    runBackup(backup, CLUSTER.getFirstHost());
    CLUSTER.createCommand("backup", "--verify", backup).runSuccessfully();
    Files.delete(findLargestFile(backup));
    assertRejected(restore, "is missing");
    flipBit(backup.resolve("manifest"));
    assertRejected(restore, "checksum does not match");
    Files.delete(backup.resolve("manifest"));
    assertRejected(restore, "has no manifest");
    assertThat(directory).doesNotExist();
  }

  @Test
  void rejectsATokenWithoutTheAdminScopeAndAnInvalidBody() {
    String token =
        CLUSTER
            .createCommand(
                "token", "issue", CLUSTER.getDirectory(), "--subject", "ci", "--land", ".")
            .runSuccessfully()
            .getStdout()
            .strip();
    for (TestNode node : List.of(CLUSTER.getFirstHost(), CLUSTER.findLeader())) {
      assertRejected(
          CLUSTER
              .createCommand("backup", CLUSTER.allocatePath())
              .withVariable("PITON_URL", node.url())
              .withVariable("PITON_TOKEN", token),
          "may not administer");
      for (String body : List.of("", "null", "{}", "{\"known_files\":[null]}")) {
        assertThat(
                CLUSTER
                    .getApi(node)
                    .sendRequest("POST", "/v1/backup", body.getBytes(UTF_8))
                    .statusCode())
            .as(body)
            .isEqualTo(400);
      }
    }
  }

  private static String landRandomText(String path, int compressedBytes) {
    byte[] content = new byte[compressedBytes];
    new Random(path.hashCode()).nextBytes(content);
    return CLUSTER.getApi().landFiles(path, Map.of(path, HexFormat.of().formatHex(content)));
  }

  private static Map<String, Object> createChange(String path) {
    return Map.of(
        "base",
        CLUSTER.getApi().readTip(),
        "author",
        HttpApi.AUTHOR,
        "message",
        path,
        "files",
        List.of(Map.of("path", path, "content", "text")));
  }

  private static JsonNode runBackup(Path backup, TestNode node) {
    return CLUSTER
        .createCommand("backup", backup, "--json")
        .withVariable("PITON_URL", node.url())
        .runSuccessfully()
        .parseJson();
  }

  private static void assertRejected(TestCommand command, String expectedMessage) {
    CommandResult result = command.run();
    assertThat(result.stderr()).contains(expectedMessage);
    assertThat(result.exitCode()).isNotZero();
  }

  private static Path findLargestFile(Path backup) throws IOException {
    try (Stream<Path> files = Files.list(backup.resolve("files"))) {
      return files.max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
    }
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  /** {@code api} has landed one changeset since the restore of {@code backupTip}. */
  private static void assertWatchDetectsRestore(HttpApi api, String backupTip, long sequence)
      throws IOException {
    String stale = "/v1/watch?after=" + (sequence + 1);
    assertThat(api.sendRequest("GET", stale, new byte[0]).statusCode()).isEqualTo(400);
    String latest = api.landFiles("watched", Map.of("watched", "1"));
    try (PitonClient client = PitonClient.connect(api.url(), api.token())) {
      List<String> first = readFirstEvent(client, Long.toString(sequence));
      assertThat(readFirstEvent(client, backupTip)).isEqualTo(first);
      assertThat(readFirstEvent(client, first.getFirst().substring("id: ".length())).getLast())
          .contains(latest);
    }
    try (RunningCommand watch =
        CLUSTER
            .createCommand("watch", "--after", backupTip)
            .withVariable("PITON_URL", api.url())
            .withVariable("PITON_TOKEN", api.token())
            .start()) {
      Polling.waitUntil("the latest changeset", () -> watch.readStdout().contains(latest));
    }
  }

  /** Returns the event's id line and data line. */
  private static List<String> readFirstEvent(PitonClient client, String after) throws IOException {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(client.openStream("/v1/watch?after=" + after), UTF_8))) {
      return reader
          .lines()
          .gather(Gatherers.windowSliding(2))
          .filter(lines -> lines.getLast().startsWith("data: "))
          .findFirst()
          .orElseThrow();
    }
  }
}
