package dev.piton.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.cluster.Deployment.Action;
import dev.piton.cluster.Deployment.NodeUpdate;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfigFile;
import dev.piton.io.AtomicFiles;
import dev.piton.security.CertificateAuthority;
import dev.piton.security.KeyStores;
import dev.piton.security.TokenIssuer;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class DeploymentTest {
  private static final String NODES =
      """
      {name = "store-0", role = "store", address = "10.0.0.1", heap = "2 GiB"},
      {name = "central-0", role = "central", address = "10.0.0.1"},
      {name = "region-0", role = "region", address = "a.example.com"},
      {name = "region-1", role = "region", region = 1, address = "b.example.com"},
      {name = "host-0", role = "host", region = 1, address = "10.1.0.1"},
      """;

  @TempDir private Path directory;

  @Test
  void deploysTheExampleTopology() throws IOException {
    Deployment.write(
        Path.of("../../examples/topology.toml"), directory.resolve("output"), false, _ -> {});
    assertThat(readConfig("store-4").getRaft().stores()).hasSize(5);
    assertThat(readConfig("host-3").getCacheDiskBytes()).isEqualTo(20L << 30);
  }

  @Test
  void connectsEachNodeToTheTierAbove() throws IOException {
    deployNodes(NODES, false);
    assertThat(readConfig("host-0").upstreams())
        .containsExactly(URI.create("https://b.example.com:7441"));
    assertThat(readConfig("region-1").upstreams())
        .containsExactly(URI.create("https://10.0.0.1:7442"));
    assertThat(readConfig("central-0").upstreams())
        .containsExactly(URI.create("https://10.0.0.1:7443"));
    assertThat(getNodePath("store-0").resolve("piton-store-0.service"))
        .content()
        .contains("serve --config \"/etc/piton/store-0/node.toml\"", "-Xmx2048m")
        .contains("ReadWritePaths=\"-/etc/piton/store-0/started-epochs\"\n");
    assertThat(readConfig("store-0").keys().getStartedEpochsDirectory()).isEmptyDirectory();
  }

  @Test
  void hostGetsUnitOfItsMountHelper() throws IOException {
    deployNodes(NODES, false);
    assertThat(getNodePath("host-0").resolve("piton-host-0-mounts.service"))
        .content()
        .contains(
            "/libexec/piton-mount-helper\" \"" + readConfig("host-0").dataDirectory() + "\"\n")
        .doesNotContain("User=");
  }

  @Test
  void onlyStoresGetKeysOfTheRaftAuthority() throws Exception {
    deployNodes(NODES, false);
    assertThat(getNodePath("central-0").toFile().list())
        .containsExactlyInAnyOrder(
            "node.toml", "node.p12", "ca.pem", "token-keys.json", "piton-central-0.service");
    NodeConfig store = readConfig("store-0");
    try (InputStream pem = Files.newInputStream(store.keys().caCertificate())) {
      var nodeAuthorityKey =
          CertificateFactory.getInstance("X.509").generateCertificate(pem).getPublicKey();
      KeyStores.readCertificate(store.keys().keyStore()).verify(nodeAuthorityKey);
      assertThatThrownBy(
              () -> KeyStores.readCertificate(store.getRaft().keyStore()).verify(nodeAuthorityKey))
          .isInstanceOf(SignatureException.class);
    }
    assertThat(Files.getPosixFilePermissions(store.getRaft().keyStore()))
        .isEqualTo(AtomicFiles.PRIVATE);
  }

  @Test
  void addingCachesTouchesNoStore() throws IOException {
    deployNodes(NODES, false);
    String addedNodes =
        """
        {name = "central-1", role = "central", address = "10.0.0.2"},
        {name = "host-1", role = "host", address = "10.1.0.2"},
        """;
    assertThat(deployNodes(NODES + addedNodes, false).nodes())
        .extracting(NodeUpdate::action)
        .containsExactly(
            Action.NONE,
            Action.NONE,
            Action.COPY,
            Action.COPY,
            Action.NONE,
            Action.INSTALL,
            Action.INSTALL);
    assertThat(deployNodes(NODES, false).removedNodes()).containsExactly("central-1", "host-1");
  }

  @Test
  void asksForRestartOnlyAfterChangeThatNodeDoesNotReload() throws IOException {
    deployNodes(NODES, false);
    String nodes = NODES + "{name = 'store-1', role = 'store', address = '10.0.0.2'},";
    assertThat(deployNodes(nodes, true).nodes())
        .extracting(NodeUpdate::action)
        .containsOnly(Action.COPY, Action.INSTALL);
    assertThat(
            deployNodes(
                    nodes.replace("heap = \"2 GiB\"", "heap = \"2 GiB\", http_port = 7000"), false)
                .nodes()
                .getFirst()
                .action())
        .isEqualTo(Action.RESTART);
  }

  @Test
  void reissuesCertificatesOnRequestOrForNewAddress() throws IOException {
    deployNodes(NODES, false);
    assertThat(deployNodes(NODES, true).nodes().getLast())
        .isEqualTo(
            new NodeUpdate("host-0", "host", 1, "10.1.0.1", Action.COPY, List.of("node.p12")));
    assertThat(deployNodes(NODES.replace("10.1.0.1", "10.1.0.9"), false).nodes().getLast().files())
        .containsExactly("node.p12", "node.toml");
  }

  @Test
  void repeatsTheActionsOfARunThatDidNotReportThem() throws IOException {
    deployNodes(NODES, false);
    String nodes =
        NODES.replace("heap = ", "http_port = 7000, heap = ")
            + "{name = 'central-1', role = 'central', address = '10.0.0.2'},";
    Path file = Files.writeString(directory.resolve("topology.toml"), "nodes = [" + nodes + "]");
    assertThatThrownBy(() ->
            Deployment.write(
                file,
                directory.resolve("output"),
                false,
                _ -> {
                  throw new IllegalStateException("closed output");
                }))
        .hasMessage("closed output");

    assertThat(deployNodes(nodes, false).nodes())
        .extracting(NodeUpdate::action)
        .containsExactly(
            Action.RESTART, Action.NONE, Action.COPY, Action.COPY, Action.NONE, Action.INSTALL);
    assertThat(deployNodes(nodes, false).nodes())
        .extracting(NodeUpdate::action)
        .containsOnly(Action.NONE);
  }

  @Test
  void repairsTrustStoresAndReplacesAnExposedKey() throws IOException {
    deployNodes(NODES, false);
    Path trustStore = getNodePath("store-0").resolve("raft-trust.p12");
    Path certificate = Files.writeString(directory.resolve("output/authority/ca.pem"), "");
    Files.writeString(trustStore, "");
    assertThat(deployNodes(NODES, false).nodes().getFirst().action()).isEqualTo(Action.RESTART);
    assertThat(certificate).hasSameBinaryContentAs(getNodePath("store-0").resolve("ca.pem"));

    CertificateAuthority.create(directory.resolve("other.p12"), "other")
        .writeTrustStore(trustStore);
    Files.setPosixFilePermissions(getNodePath("store-0").resolve("node.p12"), AtomicFiles.PUBLIC);
    assertThat(deployNodes(NODES, false).nodes().getFirst().files())
        .containsExactly("node.p12", "raft-trust.p12");
  }

  @Test
  void rejectsToReplaceMissingAuthority() throws IOException {
    deployNodes(NODES, false);
    Files.move(directory.resolve("output/authority"), directory.resolve("moved"));
    assertThatThrownBy(() -> deployNodes(NODES, false))
        .hasMessageContaining("authority: is missing");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "region-1" | "Region-0" | nodes[3].name = "Region-0": another node
          "host-0" | "../host" | nodes[4].name = "../host"
          b.example.com | a.example.com | port 7441 on a.example.com is already used by region-0
          "host", region = 1 | "host", region = 2 | host-0 needs a node with role "region" in region 2
          "store", | "host", | expected 1 to 9 stores, found 0
          heap = "2 GiB" | heap = 2 | nodes[0].heap = 2: expected a unit
          "2 GiB" | "0.05 GiB" | expected at least 64 MiB
          b.example.com | 0.0.0.0 | address = "0.0.0.0": expected the address of one machine
          b.example.com | b.example.com:7441 | without a scheme or a port
          heap = "2 GiB" | data_directory = "/a\\nUser=root" | nodes[0].data_directory
          """)
  void rejectsBadTopologyBeforeWriting(String target, String replacement, String expected) {
    assertThatThrownBy(() -> deployNodes(NODES.replace(target, replacement), false))
        .hasMessageContainingAll("topology.toml", expected);
    assertThat(directory.resolve("output")).doesNotExist();
  }

  @Test
  void declaredRoundTripIsAcceptedAndChangesNoNode() throws IOException {
    deployNodes(NODES, false);

    Deployment deployment = deployRegions("{region = 1, min_round_trip_ms = 80}, {region = 0}");

    assertThat(deployment.nodes()).allMatch(node -> node.action() == Deployment.Action.NONE);
    assertThatThrownBy(() -> deployRegions("{region = 1, leader = true}"))
        .hasMessageContaining("regions[0].leader");
  }

  @Test
  void authorityFromBeforeARevocationDoesNotRestoreTheKey() throws IOException {
    deployNodes(NODES, false);
    ClusterAuthority authority = ClusterAuthority.open(directory.resolve("output"));
    Path signingKeys = directory.resolve("output/authority/token-signing-keys.json");
    for (boolean isSavedAfterRotation : List.of(false, true)) {
      TokenIssuer original = authority.readTokenIssuer();
      TokenIssuer rotated = authority.updateTokenKeys(TokenIssuer::addKey);
      authority.updateTokenKeys(TokenIssuer::removeOldKeys);
      (isSavedAfterRotation ? rotated : original).write(signingKeys);

      assertThatThrownBy(() -> deployNodes(NODES, false)).hasMessageContaining("were revoked");
      authority.updateTokenKeys(TokenIssuer::addKey);
      deployNodes(NODES, false);

      assertThat(
              JsonMapper.shared()
                  .readTree(getNodePath("host-0").resolve("token-keys.json"))
                  .findValuesAsString("kid"))
          .isEqualTo(authority.readTokenIssuer().getKeyIds())
          .doesNotContainAnyElementsOf(original.getKeyIds());
    }
  }

  @Test
  void nodeDirectoriesFromBeforeARevocationDoNotRevokeTheCurrentKey() throws IOException {
    List<Deployment.NodeUpdate> nodes = deployNodes(NODES, false).nodes();
    ClusterAuthority authority = ClusterAuthority.open(directory.resolve("output"));
    TokenIssuer original = authority.readTokenIssuer();
    authority.updateTokenKeys(TokenIssuer::addKey);
    TokenIssuer current = authority.updateTokenKeys(TokenIssuer::removeOldKeys);
    for (Deployment.NodeUpdate node : nodes) {
      Files.writeString(
          getNodePath(node.name()).resolve("token-keys.json"), original.formatPublicKeys());
    }

    assertThat(authority.updateTokenKeys(TokenIssuer::addKey).getKeyIds())
        .containsAll(current.getKeyIds());
    assertThat(authority.readTokenIssuer().getRevokedKeyIds()).isEqualTo(original.getKeyIds());
  }

  @Test
  void refusesToGiveARegionAMajorityThatItDidNotHave() throws IOException {
    assertThatThrownBy(() -> deployStores("00111", ""))
        .hasMessageContaining("region 1 would have 3 of 5");
    assertThat(deployStores("000", "").layout()).contains("The loss of region 0 stops main");
    deployStores("00011", "");
    assertThat(deployStores("00112", "").layout()).contains("or of any one region");

    for (String regions : List.of("00111", "00000")) {
      assertThatThrownBy(() -> deployStores(regions, ""))
          .hasMessageContaining("--allow-region-majority");
    }
  }

  @Test
  void leaderRegionReachesTheStoresWithoutARestart() throws IOException {
    deployStores("012", "");

    assertThat(deployStores("012", "leader_region = 2\n").nodes())
        .allMatch(node -> node.action() == Deployment.Action.COPY);
    assertThat(readConfig("store-1").getRaft().leaderRegion()).isEqualTo(2);
    assertThat(readConfig("store-1").getRaft().stores())
        .extracting(NodeConfig.StorePeer::region)
        .containsExactly(0, 1, 2);
    assertThatThrownBy(() -> deployStores("012", "leader_region = 3\n"))
        .hasMessageContaining("leader_region = 3: no store is in this region");
  }

  /** {@code regions} has one digit for each store. */
  private Deployment deployStores(String regions, String topLevelKeys) throws IOException {
    StringBuilder text = new StringBuilder(topLevelKeys);
    for (int index = 0; index < regions.length(); index++) {
      text.append(
          "[[nodes]]\nname = 'store-%d'\nrole = 'store'\nregion = %c\naddress = '10.0.0.%d'\n"
              .formatted(index, regions.charAt(index), index + 1));
    }
    Path file = Files.writeString(directory.resolve("topology.toml"), text);
    Deployment.checkLayout(file, directory.resolve("output"));
    return Deployment.write(file, directory.resolve("output"), false, _ -> {});
  }

  private Deployment deployRaftPorts(int... ports) throws IOException {
    return deployNodes(
        IntStream.range(0, ports.length)
            .mapToObj(index ->
                "{ name = \"s%d\", role = \"store\", address = \"10.0.0.%d\", raft_port = %d },\n"
                    .formatted(index, index + 1, ports[index]))
            .collect(Collectors.joining()),
        false);
  }

  @Test
  void refusesNewRaftPortsForSeveralStoresOfAStartedCluster() throws IOException {
    deployRaftPorts(9000, 9000, 9000);
    deployRaftPorts(9001, 9001, 9001);
    ClusterAuthority.open(directory.resolve("output")).writeHistory("1".repeat(32));

    assertThatThrownBy(() -> deployRaftPorts(9002, 9002, 9001))
        .hasMessageContaining("raft_port of stores=[s0, s1]");

    deployRaftPorts(9002, 9001, 9001);
    assertThat(readConfig("s0").getRaft().listen().port()).isEqualTo(9002);
  }

  private Deployment deployRegions(String regions) throws IOException {
    return deployNodes(NODES + "]\nregions = [" + regions, false);
  }

  private Deployment deployNodes(String nodes, boolean renewCertificates) throws IOException {
    Path file =
        Files.writeString(directory.resolve("topology.toml"), "nodes = [\n" + nodes + "]\n");
    return Deployment.write(file, directory.resolve("output"), renewCertificates, _ -> {});
  }

  private Path getNodePath(String name) {
    return directory.resolve("output/nodes").resolve(name);
  }

  private NodeConfig readConfig(String name) {
    return NodeConfigFile.read(getNodePath(name).resolve("node.toml"));
  }
}
