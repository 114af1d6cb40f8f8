package dev.piton.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.NodeLauncher;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** This build reads the data directory and the backup of every stored format. */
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
  void opensDataDirectory(Path fixture) throws Exception {
    FormatFixture.extractArchive(fixture, directory);
    assertServesFixture(createClusterWithData());
  }

  /** As after a crash before the database's first flush. */
  @ParameterizedTest
  @MethodSource("listFixtures")
  void replaysLog(Path fixture) throws Exception {
    FormatFixture.extractArchive(fixture, directory);
    Path database = directory.resolve("data/store/database");
    assertThat(database).isNotEmptyDirectory();
    FileOperations.deleteRecursively(database);
    assertServesFixture(createClusterWithData());
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void restoresBackup(Path fixture) throws Exception {
    FormatFixture.extractArchive(fixture, directory);
    Path clusterDirectory = directory.resolve("cluster");
    createCommand("restore", directory.resolve("backup"), "--cluster", clusterDirectory)
        .runSuccessfully();
    assertServesFixture(LocalCluster.open(clusterDirectory));
  }

  /** Leaves the archive that becomes the fixture of a new format. */
  @Test
  void writesFixtureOfThisBuild() throws Exception {
    Path fixture = MODULE.resolve("target/format.zip");
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      FormatFixture.writeArchive(cluster, fixture);
    }
    assertThat(Files.size(fixture)).isLessThan(256 << 10);
    opensDataDirectory(fixture);
  }

  /** A fixture has no keys, so its data joins a new deployment and takes that one's epoch. */
  private LocalCluster createClusterWithData() throws IOException {
    return LocalCluster.create(
        directory.resolve("cluster"),
        ClusterShape.of(1, 0, 0, 1, 0),
        config -> {
          Path formatFile = directory.resolve("data/format.toml");
          Files.writeString(
              formatFile,
              Files.readString(formatFile)
                  .replaceAll("(?m)^epoch *=.*", "epoch = \"" + config.epoch() + "\""));
          Files.delete(config.dataDirectory());
          Files.move(directory.resolve("data"), config.dataDirectory());
        });
  }

  private void assertServesFixture(LocalCluster cluster) throws Exception {
    RecordedResponses responses = RecordedResponses.readFrom(directory.resolve("responses.json"));
    try {
      cluster.start(NodeLauncher.of(Distribution.getExecutable()));
      HttpApi api = new HttpApi(cluster.getNode("store-0").url().toString(), cluster.getToken());
      responses.assertRepeatedBy(api);

      JsonNode stores =
          createCommand("verify", "--json")
              .withVariables(Map.of("PITON_URL", api.url(), "PITON_TOKEN", api.token()))
              .runSuccessfully()
              .parseJson()
              .get("stores");
      assertThat(stores.valueStream().map(store -> store.at("/summary/draft_count").asInt()))
          .hasSameSizeAs(cluster.getNodes(Role.STORE))
          .containsOnly(2);

      long sequence = api.getJson("/v1/main").get("sequence").asLong();
      JsonNode landed =
          api.postJson("/v1/land", Map.of("draft", responses.topDraft(), "idempotency_key", "new"));
      assertThat(landed.get("sequence").asLong()).isEqualTo(sequence + 2);
    } finally {
      cluster.kill();
    }
  }

  private TestCommand createCommand(Object... arguments) {
    return TestCommand.of(Distribution.getExecutable(), arguments)
        .withVariable("XDG_RUNTIME_DIR", directory);
  }
}
