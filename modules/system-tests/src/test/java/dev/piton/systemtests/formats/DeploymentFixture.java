package dev.piton.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Scope;
import dev.piton.cluster.ClusterAuthority;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfigFile;
import dev.piton.config.Role;
import dev.piton.security.KeyStores;
import dev.piton.security.TlsContexts;
import dev.piton.security.TokenVerifier;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Principal;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The output of {@code piton deploy} with a token that it issued, and the {@code cluster.json} of a
 * local cluster. Its private keys were generated for the fixture, and protect nothing.
 */
final class DeploymentFixture {
  private static final List<String> ROLES = List.of("store", "central", "region", "host");
  private static final String DIRECTORY_PLACEHOLDER = "/DIRECTORY";
  private static final Instant TOKEN_EXPIRY = Instant.parse("2200-01-01T00:00:00Z");

  private DeploymentFixture() {}

  static void writeDeployment(TestCluster cluster, Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.writeString(
        directory.resolve("topology.toml"),
        ROLES.stream()
            .map(
                "[[nodes]]\nname = '%1$s'\nrole = '%1$s'\naddress = '%1$s.example.com'\n"
                    ::formatted)
            .collect(Collectors.joining()));
    runDeploy(directory);
    Files.writeString(directory.resolve("revoked-token"), issueToken(directory));
    revokeKey(directory.resolve("output"));
    Files.writeString(directory.resolve("token"), issueToken(directory));
    Files.writeString(
        directory.resolve("cluster.json"),
        Files.readString(cluster.getDirectory().resolve("cluster.json"))
            .replace(cluster.getDirectory().toString(), DIRECTORY_PLACEHOLDER)
            .replace(cluster.getToken(), "token"));
  }

  static void revokeKey(Path deployment) {
    for (String command : List.of("rotate", "revoke")) {
      TestCommand.of(Distribution.getExecutable(), "token", command, deployment).runSuccessfully();
    }
  }

  /** Starts no node, so that the result does not depend on the certificates' expiry. */
  static void assertReadable(Path directory) throws Exception {
    List<String> tokens =
        List.of(Files.readString(directory.resolve("token")), issueToken(directory));
    List<NodeConfig> configs = readConfigs(directory);
    for (NodeConfig config : configs) {
      assertThat(config.role().getWireName()).isEqualTo(config.name());
      assertThat(TlsContexts.createNodeContext(config.keys())).isNotNull();
      TokenVerifier verifier = new TokenVerifier(config.keys().tokenKeys());
      assertThat(tokens).allMatch(token -> verifier.verify(token).subject().equals("ci"));
      if (Files.exists(directory.resolve("revoked-token"))) {
        String revokedToken = Files.readString(directory.resolve("revoked-token"));
        assertThatThrownBy(() -> verifier.verify(revokedToken)).hasMessageContaining("revoked");
        assertThat(verifier.readRevokedKeyIds()).hasSize(1);
      }
    }

    List<Principal> issuers = readIssuers(configs);
    runDeploy(directory, "--renew");
    assertThat(readConfigs(directory)).isEqualTo(configs);
    assertThat(readIssuers(configs)).isEqualTo(issuers);

    Path clusterFile = directory.resolve("cluster.json");
    Files.writeString(
        clusterFile,
        Files.readString(clusterFile)
            .replace(DIRECTORY_PLACEHOLDER, directory.toRealPath().toString()));
    assertThat(LocalCluster.open(directory).getNodes().stream().map(LocalNode::role))
        .containsExactly(Role.values());
  }

  private static void runDeploy(Path directory, String... options) {
    Object[] arguments =
        Stream.concat(Stream.of("deploy", "topology.toml", "output"), Stream.of(options)).toArray();
    TestCommand.of(Distribution.getExecutable(), arguments)
        .inDirectory(directory)
        .runSuccessfully();
  }

  private static String issueToken(Path directory) {
    return ClusterAuthority.open(directory.resolve("output"))
        .readTokenIssuer()
        .issueToken("ci", Scope.READ, TOKEN_EXPIRY);
  }

  private static List<NodeConfig> readConfigs(Path directory) {
    return ROLES.stream()
        .map(role -> NodeConfigFile.read(directory.resolve("output/nodes/" + role + "/node.toml")))
        .toList();
  }

  private static List<Principal> readIssuers(List<NodeConfig> configs) {
    return Stream.concat(
            configs.stream().map(config -> config.keys().keyStore()),
            Stream.of(configs.getFirst().getRaft().keyStore()))
        .<Principal>map(keyStore -> KeyStores.readCertificate(keyStore).getIssuerX500Principal())
        .toList();
  }
}
