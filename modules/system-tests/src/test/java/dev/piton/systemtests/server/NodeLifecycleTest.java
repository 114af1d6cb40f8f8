package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Tip;
import dev.piton.cluster.LocalCluster;
import dev.piton.io.FileOperations;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeLifecycleTest {
  @AutoClose private final TestCluster cluster = TestCluster.startSmall();

  @Test
  void storeWithDamagedFilesRecoversFromItsPeers() throws IOException {
    String tip = cluster.getApi().landFiles("add", Map.of("file", "content"));
    TestNode store = cluster.findLeader();
    cluster.stopNode(store, Signal.KILL);
    Files.writeString(findFile(store, "CURRENT"), "damaged");
    cluster.startNode(store);
    cluster.waitUntilReady(store);
    assertThat(cluster.getApi(store).readTip()).isEqualTo(tip);
    assertThat(store.dataDirectory().resolve("damaged")).isDirectory();
  }

  @Test
  void storeThatReadsDamagedBlockDuringItsStartRecovers() throws IOException {
    String tip = cluster.getApi().landFiles("add", Map.of("file", "content"));
    TestNode store = cluster.findLeader();
    cluster.stopNode(store, Signal.TERM);
    try (Stream<Path> files = Files.walk(store.dataDirectory())) {
      for (Path table : files.filter(file -> file.toString().endsWith(".sst")).toList()) {
        // RocksDB opens a table without reading its first data block.
        byte[] bytes = Files.readAllBytes(table);
        bytes[0] ^= 1;
        Files.write(table, bytes);
      }
    }
    cluster.startNode(store);
    cluster.waitUntilReady(store);
    assertThat(cluster.getApi(store).readTip()).isEqualTo(tip);
    assertThat(store.dataDirectory().resolve("damaged")).isDirectory();
  }

  @Test
  void damagedMajorityRecoversFromIntactStoreWhoseLogIsBehind() throws IOException {
    cluster.getApi().landFiles("first", Map.of("first", "content"));
    List<TestNode> stores = cluster.getNodes("store");
    stores.forEach(cluster::waitUntilReady);
    cluster.stopNode(stores.getFirst(), Signal.TERM);
    cluster.findLeader();
    String tip = cluster.getApi().landFiles("second", Map.of("second", "content"));
    for (TestNode store : stores.subList(1, 3)) {
      cluster.stopNode(store, Signal.KILL);
      Files.writeString(findFile(store, "CURRENT"), "damaged");
    }
    stores.forEach(cluster::startNode);
    for (TestNode store : stores) {
      cluster.waitUntilReady(store);
    }
    assertThat(stores)
        .allSatisfy(store -> assertThat(cluster.getApi(store).readTip()).isEqualTo(tip));
  }

  @ParameterizedTest
  @ValueSource(strings = {"database/current/CURRENT", "raft/identity"})
  void damagedStorePassesItsLogOnToPeerWithAnOldDisk(String damagedFile) throws IOException {
    List<TestNode> stores = cluster.getNodes("store");
    TestNode damaged = stores.get(0);
    TestNode rolledBack = stores.get(1);
    cluster.getApi().landFiles("first", Map.of("first", "content"));
    cluster.stopNode(stores.get(2), Signal.TERM);
    cluster.findLeader();
    Path stateDirectory = rolledBack.dataDirectory().resolve("store");
    Path oldState = cluster.allocatePath();
    Polling.waitUntil(
        "a copy during which the running store deletes no file",
        () -> {
          FileOperations.deleteRecursively(oldState);
          return TestCommand.of("cp", "-r", stateDirectory, oldState).run().exitCode() == 0;
        });
    String tip = cluster.getApi().landFiles("second", Map.of("second", "content"));
    cluster.stopNode(damaged, Signal.KILL);
    cluster.stopNode(rolledBack, Signal.KILL);
    FileOperations.deleteRecursively(stateDirectory);
    Files.move(oldState, stateDirectory);
    Path file = damaged.dataDirectory().resolve("store").resolve(damagedFile);
    if (file.endsWith("identity")) {
      Files.delete(file);
    } else {
      Files.writeString(file, "damaged");
    }

    for (TestNode store : stores.subList(1, 3)) {
      cluster.startNode(store);
      Polling.waitUntil(
          store.name() + " to report its status",
          () ->
              cluster.getApi(store).sendRequest("GET", "/v1/status", new byte[0]).statusCode()
                  == 200);
    }
    cluster.startNode(damaged);
    stores.forEach(cluster::waitUntilReady);

    assertThat(stores)
        .allSatisfy(store -> assertThat(cluster.getApi(store).readTip()).isEqualTo(tip));
  }

  /** The peers' gates await the store with the damaged log, so the lagging one stays behind. */
  @Test
  void storeWithADamagedLogKeepsTheOnlyCurrentDatabase() throws IOException {
    List<TestNode> stores = cluster.getNodes("store");
    TestNode holder = stores.get(0);
    TestNode witness = stores.get(1);
    cluster.getApi().landFiles("first", Map.of("first", "content"));
    cluster.stopNode(stores.get(2), Signal.TERM);
    cluster.findLeader();
    String tip = cluster.getApi().landFiles("second", Map.of("second", "content"));
    assertThat(cluster.getApi(holder).readTip()).isEqualTo(tip);
    List.of(holder, witness).forEach(store -> cluster.stopNode(store, Signal.TERM));
    Files.writeString(findFile(witness, "CURRENT"), "damaged");
    Path segment = holder.dataDirectory().resolve("store/raft/log/0000000000000000001");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[7] ^= 1;
    Files.write(segment, bytes);

    cluster.startNode(stores.get(2));
    Polling.waitUntil(
        "the status of the lagging store",
        () ->
            cluster.getApi(stores.get(2)).sendRequest("GET", "/v1/status", new byte[0]).statusCode()
                == 200);
    List.of(witness, holder).forEach(cluster::startNode);

    Polling.waitUntil("main", () -> cluster.getApi(holder).readTip().equals(tip));
    assertThat(holder.dataDirectory().resolve("damaged/1").toFile().list()).containsExactly("raft");
  }

  /** The first store has the only intact database, unless every {@code term} is damaged instead. */
  @ParameterizedTest
  @ValueSource(strings = {"log/0000000000000000001", "identity", "term"})
  void mainResumesIfEveryStoreHasDamage(String raftFile) throws IOException {
    cluster.getApi().landFiles("first", Map.of("first", "content"));
    String tip = cluster.getApi().landFiles("second", Map.of("second", "content"));
    List<TestNode> stores = cluster.getNodes("store");
    stores.forEach(store -> assertThat(cluster.getApi(store).readTip()).isEqualTo(tip));
    stores.forEach(store -> cluster.stopNode(store, Signal.TERM));
    for (TestNode store : stores) {
      Path file =
          raftFile.equals("term") || store.equals(stores.getFirst())
              ? store.dataDirectory().resolve("store/raft").resolve(raftFile)
              : findFile(store, "CURRENT");
      byte[] bytes = Files.readAllBytes(file);
      bytes[7] ^= 1;
      Files.write(file, bytes);
    }

    stores.forEach(cluster::startNode);

    for (TestNode store : stores) {
      Polling.waitUntil(
          store.name() + " to serve main", () -> cluster.getApi(store).readTip().equals(tip));
    }
  }

  @Test
  void damagedStoreReloadsPeerAddressesWhileItWaits() throws IOException {
    String tip = cluster.getApi().landFiles("add", Map.of("file", "content"));
    TestNode store = cluster.findLeader();
    cluster.stopNode(store, Signal.KILL);
    Files.writeString(findFile(store, "CURRENT"), "damaged");
    Path configFile = LocalCluster.open(cluster.getDirectory()).getNode(store.name()).configFile();
    String config = Files.readString(configFile);
    Files.writeString(
        configFile,
        config.replaceAll("(https://127.0.0.1):[0-9]+", "$1:" + URI.create(store.url()).getPort()));
    cluster.startNode(store);
    cluster.waitForLogMessage(store, "is damaged; waiting");
    Files.writeString(configFile, config);
    cluster.waitUntilReady(store);
    assertThat(cluster.getApi(store).readTip()).isEqualTo(tip);
  }

  @Test
  void storeThatLacksSpaceDeletesItsDamagedCopyAfterVerifyingItsPeers() throws IOException {
    String tip = cluster.getApi().landFiles("add", Map.of("file", "content"));
    TestNode store = cluster.findLeader();
    cluster.stopNode(store, Signal.KILL);
    Files.writeString(findFile(store, "CURRENT"), "damaged");
    reserveWholeDisk(store);
    cluster.startNode(store);
    cluster.waitForLogMessage(store, "after verifying the other stores");
    assertThat(store.dataDirectory().resolve("damaged")).doesNotExist();
    cluster.waitUntilReady(store);
    assertThat(cluster.getApi(store).readTip()).isEqualTo(tip);
  }

  private void reserveWholeDisk(TestNode store) throws IOException {
    Path configFile = LocalCluster.open(cluster.getDirectory()).getNode(store.name()).configFile();
    Files.writeString(
        configFile,
        Files.readString(configFile)
            .replaceAll("disk_reserve = .*", "")
            .replace(
                "[capacity]",
                "[capacity]\ndisk_reserve = " + store.dataDirectory().toFile().getTotalSpace()));
  }

  @Test
  void storeThatLacksSpaceKeepsDamagedCopyWithALandThatItsPeersLack() throws IOException {
    TestNode store = cluster.findLeader();
    cluster.stopNode(store, Signal.KILL);
    Path database = store.dataDirectory().resolve("damaged/1/database");
    try (Storage storage = Storage.open(database, _ -> {})) {
      WriteBuffer buffer = storage.createBuffer();
      storage
          .getMain()
          .setTip(
              buffer, new Tip(new ChangesetId(Digest.compute(new byte[1])), 1, Tip.GENESIS.root()));
      buffer.writeRecords();
    }
    reserveWholeDisk(store);

    cluster.startNode(store);

    cluster.waitForLogMessage(store, "lacks this store's changeset=");
    assertThat(database).isDirectory();
  }

  @Test
  void clusterWhoseStoresAreAllDamagedRebuildsADatabaseFromItsLog() throws IOException {
    String tip = cluster.getApi().landFiles("add", Map.of("file", "content"));
    List<TestNode> stores = cluster.getNodes("store");
    for (TestNode store : stores) {
      cluster.stopNode(store, Signal.KILL);
      Files.writeString(findFile(store, "CURRENT"), "damaged");
    }
    stores.forEach(cluster::startNode);
    stores.forEach(store -> cluster.waitForLogMessage(store, "is damaged; waiting"));

    for (TestNode store : stores) {
      cluster.waitUntilReady(store);
      assertThat(cluster.getApi(store).readTip()).isEqualTo(tip);
      assertThat(store.dataDirectory().resolve("damaged/1/database/current/CURRENT"))
          .hasContent("damaged");
    }
  }

  @Test
  void verifyNamesStoreWithDamagedObject() throws IOException {
    cluster.getApi().landFiles("add", Map.of("file", "content"));
    byte[] content = new byte[100_000];
    new Random(1).nextBytes(content);
    assertThat(
            cluster
                .getApi()
                .sendRequest("PUT", "/v1/blobs/" + Digest.compute(content), content)
                .statusCode())
        .isEqualTo(200);
    TestNode store = cluster.findLeader();
    cluster.createCommand("verify", store.name()).runSuccessfully(); // It also flushes the upload.
    try (Stream<Path> paths = Files.list(findFile(store, "CURRENT").getParent())) {
      Path file =
          paths
              .filter(path ->
                  path.toString().endsWith(".blob") && path.toFile().length() > content.length)
              .findFirst()
              .orElseThrow();
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate(16), content.length / 2);
      }
    }

    CommandResult result = cluster.createCommand("verify").run().assertExitCode(1);
    assertThat(result.stderr()).contains("stores=[" + store.name() + "] are damaged");
    assertThat(result.getStdout()).contains(store.name() + ": column=objects");
    assertThat(cluster.createCommand("verify", "absent").run().assertExitCode(1).stderr())
        .contains("is not in the configuration");
  }

  @Test
  void storeStopsAfterSigtermDuringItsStart() {
    TestNode store = cluster.findLeader();
    Path log = cluster.getDirectory().resolve("logs/" + store.name() + ".log");
    cluster.stopNode(store, Signal.KILL);
    cluster.startNode(store);
    Path maps = Path.of("/proc/" + cluster.getProcess(store).pid() + "/maps");
    Polling.waitUntil(
        "the database to open", () -> Files.readString(maps).contains("librocksdbjni"));

    cluster.stopNode(store, Signal.TERM);

    assertThat(log).content().contains("\"message\":\"stopped\"");
  }

  @Test
  void storeLoadsNativeLibrariesFromDistribution() throws IOException {
    cluster.getApi().landFiles("add", Map.of("file", "compressible ".repeat(100)));
    assertThat(
            Files.readAllLines(
                Path.of("/proc/" + cluster.getProcess(cluster.findLeader()).pid() + "/maps")))
        .filteredOn(line -> line.contains("librocksdbjni") || line.contains("libzstd-jni"))
        .isNotEmpty()
        .allMatch(line -> line.contains("/lib/native/"));
  }

  private static Path findFile(TestNode store, String name) throws IOException {
    try (Stream<Path> paths = Files.walk(store.dataDirectory().resolve("store/database"))) {
      return paths.filter(path -> path.endsWith(name)).findFirst().orElseThrow();
    }
  }
}
