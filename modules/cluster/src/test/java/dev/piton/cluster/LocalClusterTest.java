package dev.piton.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Scope;
import dev.piton.security.TokenVerifier;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes are shell scripts here; the system tests run real ones. */
@Timeout(120)
class LocalClusterTest {
  private static final ClusterShape SMALL = ClusterShape.of(1, 1, 1, 1, 1);

  @TempDir private Path directory;

  @Test
  void stopDeletesTheRecordOfStartedEpochs() throws Exception {
    LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), SMALL);
    Path epochsDirectory = cluster.readConfig("store-0").keys().getStartedEpochsDirectory();
    Path marker = Files.createFile(epochsDirectory.resolve("epoch"));

    cluster.kill();
    assertThat(marker).exists();
    cluster.stop();
    assertThat(marker).doesNotExist();
    cluster.stop();
  }

  @Test
  void concurrentlyCreatedClustersShareNoPort() throws Exception {
    List<Callable<LocalCluster>> creations = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      Path clusterDirectory = directory.resolve("cluster-" + index);
      creations.add(() -> LocalCluster.create(clusterDirectory, ClusterShape.DEFAULT));
    }
    List<Integer> ports = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<LocalCluster> cluster : executor.invokeAll(creations)) {
        cluster
            .get()
            .getNodes()
            .forEach(node -> ports.addAll(List.of(node.url().getPort(), node.tlsUrl().getPort())));
      }
    }
    assertThat(ports).hasSize(80).doesNotHaveDuplicates();
  }

  @Test
  void longDirectoryGetsBindableSocketPath() throws IOException {
    LocalCluster cluster = LocalCluster.create(directory.resolve("x".repeat(120)), SMALL);
    try (var channel = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      Path socket = cluster.readConfig("host-0").listeners().socket();
      channel.bind(UnixDomainSocketAddress.of(socket));
      assertThat(Files.deleteIfExists(socket)).isTrue();
    }
  }

  @Test
  void repeatsAnInterruptedCreationUnlessItWasARestore() throws IOException {
    LocalCluster.create(directory, SMALL);
    Files.move(directory.resolve("cluster.json"), directory.resolve(".creating"));
    assertThat(LocalCluster.create(directory, SMALL).getNodes()).hasSize(4);

    Path restored = directory.resolve("restored");
    assertThatThrownBy(() ->
            LocalCluster.create(
                restored,
                SMALL,
                _ -> {
                  throw new IOException("interrupted");
                }))
        .hasMessage("interrupted");
    assertThatThrownBy(() -> LocalCluster.create(restored, SMALL))
        .hasMessageContaining("already exists");
  }

  @Test
  void nodeDoesNotStartUnlessItsPidWasRecorded() throws Exception {
    LocalNode node = LocalCluster.create(directory.resolve("cluster"), SMALL).getNode("store-0");
    Process process = createLauncher("echo started").launchNode(node, directory);

    process.getOutputStream().close();

    assertThat(process.waitFor()).isNotZero();
    assertThat(node.logFile()).isEmptyFile();
  }

  @Test
  void keepsRewrittenConfiguration() throws IOException {
    List<URI> proxy = List.of(URI.create("https://127.0.0.1:1"));
    LocalCluster.create(directory, SMALL)
        .updateConfig("host-0", config -> config.withUpstreams(proxy));
    assertThat(LocalCluster.open(directory).readConfig("host-0").upstreams()).isEqualTo(proxy);
  }

  @Test
  void tracksNodeProcessAndNeverSignalsReusedPid() throws Exception {
    LocalCluster cluster = LocalCluster.create(directory.resolve("a cluster"), SMALL);
    NodeLauncher launcher = createLauncher("exec sleep 100");
    cluster.startNode("store-0", launcher);
    LocalNode node = cluster.getNode("store-0");
    ProcessHandle process = node.findProcess().orElseThrow();
    try {
      assertThatThrownBy(() -> cluster.startNode("store-0", launcher))
          .hasMessageContaining("already running");
      Path file = ClusterFile.getPath(cluster.getDirectory());
      String original = Files.readString(file);
      Files.writeString(file, original.replace(node.processStart(), "another-boot/1"));
      cluster.kill();
      assertThat(process.isAlive()).isTrue();

      Files.writeString(file, original);
      cluster.stop();
      assertThat(node.readProcessState()).isEqualTo(ProcessState.STOPPED);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void failedStartQuotesTheLogAndLeavesNoProcess() throws Exception {
    LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), SMALL);
    NodeLauncher launcher =
        createLauncher(
            "case $3 in *host-0*) echo \"failed with $PITON_JAVA_OPTIONS\"; exit 1;; esac; exec sleep 100");

    assertThatThrownBy(() -> cluster.start(launcher))
        .hasMessageContainingAll("host-0 exited", "failed with -Xmx256m");
    assertThat(cluster.readStatus().problems())
        .singleElement()
        .asString()
        .contains("every node is stopped");
  }

  @Test
  void statusNamesMissingQuorumAndEachBadNode() throws Exception {
    LocalCluster cluster =
        LocalCluster.create(directory.resolve("cluster"), ClusterShape.of(3, 0, 0, 1, 0));
    cluster.startNode("store-0", createLauncher("exec sleep 100"));
    try {
      assertThat(String.join("\n", cluster.readStatus().problems()))
          .contains(
              "0 of 3 stores respond, and a quorum is 2",
              "store-0: GET /v1/status failed",
              "store-1: stopped");
    } finally {
      cluster.kill();
    }
  }

  @Test
  void rejectsMovedCluster() throws IOException {
    LocalCluster.create(directory.resolve("old"), SMALL);
    Files.move(directory.resolve("old"), directory.resolve("new"));
    assertThatThrownBy(() -> LocalCluster.open(directory.resolve("new")))
        .hasMessageContaining("moved or copied");
  }

  @Test
  void replacesRevokedAdminToken() throws IOException {
    LocalCluster cluster = LocalCluster.create(directory, SMALL);
    String oldToken = cluster.getToken();
    cluster.getAuthority().updateTokenKeys(issuer -> issuer.addKey().removeOldKeys());
    cluster.renewToken();

    TokenVerifier verifier = new TokenVerifier(cluster.readConfig("host-0").keys().tokenKeys());
    assertThat(verifier.verify(cluster.getToken()).scope()).isEqualTo(Scope.ADMIN);
    assertThatThrownBy(() -> verifier.verify(oldToken)).hasMessageContaining("revoked");
  }

  private NodeLauncher createLauncher(String script) throws IOException {
    Path executable = Files.writeString(directory.resolve("piton"), "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(executable, PosixFilePermissions.fromString("rwx------"));
    return new NodeLauncher(executable, Map.of("PATH", System.getenv("PATH")));
  }
}
