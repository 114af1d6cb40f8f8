package dev.piton.systemtests.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.model.Digest;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** This build reads the {@link FormatFixture} of every release. */
class StoredFormatTest {
  private static final Path MODULE = Distribution.getCheckout().resolve("modules/system-tests");

  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> files = Files.list(MODULE.resolve("src/test/resources/formats"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensDataDirectoryAndResumesWorkspaces(Path fixture) throws Exception {
    FormatFixture.extractArchive(fixture, directory);
    assertThat(
            FormatFixture.openAddressBook(directory)
                .findAddress(FormatFixture.LEARNED_ADDRESS.nodeId()))
        .contains(FormatFixture.LEARNED_ADDRESS);
    assertServesFixture(
        createClusterWithData(directory.resolve("data")),
        api -> {
          StoredWorkspaceFixture.assertResumed(
              directory.resolve("workspaces"),
              workspace -> createClientCommand(api, "land").inDirectory(workspace),
              api);
          if (hasUnmovedLands()) {
            UnmovedLandFixture.assertResumed(
                directory.resolve("unmoved"),
                arguments -> createClientCommand(api, arguments),
                api);
            assertThat(api.getJson("/v1/status").get("revoked_token_key_ids")).hasSize(1);
          }
          if (hasReview()) {
            ReviewFixture.assertResumed(
                directory.resolve("review"), arguments -> createClientCommand(api, arguments), api);
          }
        });
    if (Files.exists(directory.resolve("sealed"))) {
      assertServesSealedRepository(fixture);
    }
  }

  private boolean hasUnmovedLands() {
    return Files.exists(directory.resolve("unmoved"));
  }

  private boolean hasReview() {
    return Files.exists(directory.resolve("review"));
  }

  /** As after a crash before the database's first flush. */
  @ParameterizedTest
  @MethodSource("listFixtures")
  void replaysLog(Path fixture) throws Exception {
    FormatFixture.extractArchive(fixture, directory);
    Path database = directory.resolve("data/store/database");
    assertThat(database).isNotEmptyDirectory();
    FileOperations.deleteRecursively(database);
    assertServesFixture(createClusterWithData(directory.resolve("data")), _ -> {});
  }

  @Test
  void firstBackupAfterAMigrationKeepsTheOlderOne() throws Exception {
    FormatFixture.extractArchive(Path.of("src/test/resources/formats/0.1.0.zip"), directory);
    Path backup = directory.resolve("backup");
    String manifest = Files.readString(backup.resolve("manifest"));
    String epoch =
        JsonMapper.shared()
            .readTree(manifest.lines().findFirst().orElseThrow())
            .get("epoch")
            .asString();
    LocalCluster cluster = createClusterWithData(directory.resolve("data"));
    LocalNode store = cluster.getNode("store-0");
    String newEpoch = cluster.readConfig("store-0").epoch();
    for (Path file : List.of(store.configFile(), store.dataDirectory().resolve("format.toml"))) {
      Files.writeString(file, Files.readString(file).replace(newEpoch, epoch));
    }
    try {
      cluster.start(Distribution.createLauncher());
      for (int index = 0; index < 2; index++) {
        createCommand("backup", backup)
            .withVariable("PITON_URL", store.url())
            .withVariable("PITON_TOKEN", cluster.getToken())
            .runSuccessfully();
      }
    } finally {
      cluster.kill();
    }

    assertThat(FileOperations.listDirectory(backup))
        .filteredOn(entry -> entry.getFileName().toString().startsWith("database-version-"))
        .singleElement()
        .satisfies(generation -> {
          assertThat(generation.resolve("manifest")).hasContent(manifest);
          createCommand("backup", "--verify", generation).runSuccessfully();
        });
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void restoresBackup(Path fixture) throws Exception {
    FormatFixture.extractArchive(fixture, directory);
    assertServesFixture(restoreStore(directory, directory.resolve("backup")), _ -> {});
  }

  /** Each of three stores runs every migration. */
  @Test
  void restoresOldestBackupAsCluster() throws Exception {
    FormatFixture.extractArchive(listFixtures().getFirst(), directory);
    Path clusterDirectory = directory.resolve("cluster");
    createCommand("restore", directory.resolve("backup"), "--cluster", clusterDirectory)
        .runSuccessfully();
    assertServesFixture(LocalCluster.open(clusterDirectory), _ -> {});
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void loadsSnapshotAndReplaysTheLogAfterIt(Path fixture) throws Exception {
    FormatFixture.extractArchive(fixture, directory);
    assertThat(directory.resolve("snapshot/store/raft/snapshots")).isNotEmptyDirectory();
    byte[] content = FormatFixture.TEXT_AFTER_SNAPSHOT.getBytes(UTF_8);
    String target = "/v1/blobs/" + Digest.compute(content);
    assertServesFixture(
        createClusterWithData(directory.resolve("snapshot")),
        api -> assertThat(api.sendRequest("GET", target, new byte[0]).body()).isEqualTo(content));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void readsAndRenewsDeployment(Path fixture) throws Exception {
    FormatFixture.extractArchive(fixture, directory);
    DeploymentFixture.assertReadable(directory.resolve("deployment"));
  }

  private void assertServesSealedRepository(Path fixture) throws Exception {
    for (String source : List.of("data", "log", "backup", "bucket")) {
      Path root = directory.resolve(fixture.getFileName() + "-" + source);
      FormatFixture.extractArchive(fixture, root);
      Path sealed = root.resolve("sealed");
      Path bucketFile = BucketFixture.writeBucketFile(sealed);
      LocalCluster cluster =
          switch (source) {
            case "backup" -> restoreStore(sealed, sealed.resolve("backup"));
            case "bucket" -> restoreStore(sealed, "--bucket=" + bucketFile);
            default -> {
              if (source.equals("log")) {
                FileOperations.deleteRecursively(sealed.resolve("data/store/database"));
              }
              yield createClusterWithData(sealed.resolve("data"));
            }
          };
      try {
        createCommand("cluster", "up", sealed.resolve("cluster"), "--bucket", bucketFile)
            .runSuccessfully();
        BucketFixture.assertServed(
            sealed, new HttpApi(cluster.getNode("store-0").url().toString(), cluster.getToken()));
      } finally {
        cluster.kill();
      }
    }
  }

  /** Returns a stopped cluster of one store, in {@code parent/cluster}. */
  private LocalCluster restoreStore(Path parent, Object source) throws IOException {
    LocalCluster cluster =
        LocalCluster.create(parent.resolve("cluster"), ClusterShape.of(1, 0, 0, 1, 0), _ -> {});
    createCommand("restore", source, "--config", cluster.getNode("store-0").configFile())
        .runSuccessfully();
    return cluster;
  }

  /**
   * With {@code -DcompleteFixture}, leaves the archive that becomes the fixture of a new format.
   * Without it, omits the {@link BucketFixture}, which takes five more clusters.
   */
  @Test
  void writesFixtureOfThisBuild() throws Exception {
    boolean isComplete = Boolean.getBoolean("completeFixture");
    Path fixture = MODULE.resolve(isComplete ? "target/format.zip" : "target/partial-format.zip");
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      FormatFixture.writeArchive(cluster, fixture, isComplete);
    }
    assertThat(Files.size(fixture)).isLessThan((isComplete ? 512 : 256) << 10);
    opensDataDirectoryAndResumesWorkspaces(fixture);
    DeploymentFixture.assertReadable(directory.resolve("deployment"));
  }

  /** The data joins a new cluster, whose certificates have not expired, and takes its epoch. */
  private LocalCluster createClusterWithData(Path data) throws IOException {
    return LocalCluster.create(
        data.resolveSibling("cluster"),
        ClusterShape.of(1, 0, 0, 1, 0),
        config -> {
          Path formatFile = data.resolve("format.toml");
          Files.writeString(
              formatFile,
              Files.readString(formatFile)
                  .replaceAll("(?m)^epoch *=.*", "epoch = \"" + config.epoch() + "\""));
          // A store probes every learned address, and the fixture's is not of this test.
          Files.deleteIfExists(data.resolve("store/raft/addresses"));
          Files.delete(config.dataDirectory());

          Files.move(data, config.dataDirectory());
        });
  }

  private void assertServesFixture(LocalCluster cluster, Consumer<HttpApi> extraCheck)
      throws Exception {
    RecordedResponses responses = RecordedResponses.readFrom(directory.resolve("responses.json"));
    try {
      cluster.start(Distribution.createLauncher());
      HttpApi api = new HttpApi(cluster.getNode("store-0").url().toString(), cluster.getToken());
      responses.assertRepeatedBy(api);
      JsonNode imported = RecordedResponses.waitForCompleteShow(api, "/v1/show?rev=2");
      String commit = imported.get("git_commit").asString();
      assertThat(RecordedResponses.waitForCompleteShow(api, "/v1/show?rev=git:" + commit))
          .isEqualTo(imported);

      JsonNode stores =
          createClientCommand(api, "verify", "--json").runSuccessfully().parseJson().get("stores");
      assertThat(stores.valueStream().map(store -> store.at("/summary/draft_count").asInt()))
          .hasSameSizeAs(cluster.getNodes(Role.STORE))
          .containsOnly(
              2
                  + (hasReview() ? ReviewFixture.countDrafts(directory.resolve("review")) : 0)
                  + (hasUnmovedLands() ? 1 : 0));

      assertThat(api.getJson("/v1/drafts?path=drafted").findValuesAsString("changeset"))
          .hasSize(2)
          .startsWith(responses.topDraft());
      extraCheck.accept(api);
      long sequence = api.getJson("/v1/main").get("sequence").asLong();
      JsonNode landed =
          api.postJson("/v1/land", Map.of("draft", responses.topDraft(), "idempotency_key", "new"));
      assertThat(landed.get("sequence").asLong()).isEqualTo(sequence + 2);
    } finally {
      cluster.kill();
    }
  }

  private TestCommand createClientCommand(HttpApi api, Object... arguments) {
    return createCommand(arguments)
        .withVariables(
            Map.of("PITON_URL", api.url(), "PITON_TOKEN", api.token(), "PITON_DAEMON", "off"));
  }

  private TestCommand createCommand(Object... arguments) {
    return TestCommand.of(Distribution.getExecutable(), arguments)
        .withVariable("XDG_RUNTIME_DIR", directory);
  }
}
