package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.NodeConfig;
import dev.piton.io.FileOperations;
import dev.piton.security.KeyStores;
import dev.piton.security.TlsContexts;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Follows docs/deployment.md, with each machine a loopback address. */
class DeployedClusterTest {
  private static final List<String> ROLES = List.of("store", "central", "region", "host");

  private final ScratchDirectory scratch = ScratchDirectory.create();
  private final Path deployment = scratch.getPath().resolve("deployment");
  private final Path topology = scratch.getPath().resolve("topology.toml");
  private final List<RunningCommand> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(RunningCommand::close);
    scratch.close();
  }

  @Test
  void servesFromCopiedDirectoriesAndRenewsCertificatesWhileRunning() throws Exception {
    // A local cluster that never starts reserves the ports.
    LocalCluster ports =
        LocalCluster.create(scratch.getPath().resolve("ports"), ClusterShape.of(1, 1, 1, 1, 1));
    StringBuilder text = new StringBuilder();
    ROLES.forEach(role -> text.append(formatNode(role, ports.readConfig(role + "-0"))));
    Files.writeString(topology, text);
    runPiton("deploy", topology, deployment);
    for (String role : ROLES) {
      Path configFile = copyNodeDirectory(role).resolve("node.toml");
      nodes.add(
          TestCommand.of(Distribution.getExecutable(), "serve", "--config", configFile).start());
    }
    runPiton("cluster", "init", deployment);
    String token = runPiton("token", "issue", deployment, "--subject", "ci", "--land", ".").strip();
    HttpApi host = new HttpApi(ports.getNode("host-0").url().toString(), token);
    Polling.waitUntil(
        "main to be readable",
        () -> host.sendRequest("GET", "/v1/main", new byte[0]).statusCode() == 200);
    host.landFiles("before", Map.of("a", "1"));

    assertThat(runPiton("deploy", topology, deployment, "--renew")).doesNotContain("restart");
    ROLES.forEach(this::copyNodeDirectory);

    int regionPort = ports.getNode("region-0").tlsUrl().getPort();
    Certificate renewed = KeyStores.readCertificate(deployment.resolve("nodes/region/node.p12"));
    Polling.waitUntil(
        "the renewed certificate",
        () ->
            renewed.equals(
                readCertificate(
                    TlsContexts.createClientContext(deployment.resolve("authority/ca.pem")),
                    "region",
                    regionPort)));
    Path raftKeyStore = deployment.resolve("nodes/store/raft.p12");
    assertThat(
            readCertificate(
                createRaftContext(raftKeyStore),
                "store",
                ports.readConfig("store-0").getRaft().listen().port()))
        .isEqualTo(KeyStores.readCertificate(raftKeyStore));
    host.landFiles("after", Map.of("a", "2"));
    CommandResult file =
        TestCommand.of(Distribution.getExecutable(), "cat", "a")
            .withVariable("PITON_URL", "https://" + getAddress("region") + ":" + regionPort)
            .withVariable("PITON_TOKEN", token)
            .withVariable("PITON_CA_FILE", deployment.resolve("authority/ca.pem"))
            .runSuccessfully();
    assertThat(file.getStdout()).isEqualTo("2");

    Polling.waitUntil(
        "no problems", () -> runPiton("cluster", "status", deployment).contains("No problems."));
    runPiton("token", "rotate", deployment);
    assertThat(runPiton("cluster", "status", deployment))
        .contains("store: rejects new tokens")
        .doesNotContain("no leader", "failed", "not ready");
    ROLES.forEach(this::copyNodeDirectory);
    Path oldDeployment = scratch.getPath().resolve("old-deployment");
    TestCommand.of("cp", "-a", deployment, oldDeployment).runSuccessfully();
    runPiton("token", "revoke", deployment);
    assertThat(runPiton("cluster", "status", deployment)).contains("host: accepts revoked tokens");
    ROLES.forEach(this::copyNodeDirectory);
    assertThat(runPiton("cluster", "status", deployment)).contains("No problems.");
    assertRevocationOutlastsOldDeployment(host, oldDeployment);
    Path restored = scratch.getPath().resolve("restored");
    runPiton("deploy", topology, restored);
    assertThat(runPiton("cluster", "status", restored))
        .contains("another deployment")
        .doesNotContain("no leader");
    nodes.removeFirst().close();
    assertThat(runPiton("cluster", "status", deployment))
        .contains("no leader", "store: GET /v1/status failed")
        .doesNotContain("host: ");

    TestCommand.of("cp", "-r", restored.resolve("nodes/host"), scratch.getPath()).runSuccessfully();
    assertThat(nodes.getLast().waitForExit().stderr()).contains("the configuration now has epoch=");
  }

  @Test
  void onlyTheFirstInitBeginsAHistory() throws Exception {
    LocalCluster ports =
        LocalCluster.create(scratch.getPath().resolve("ports"), ClusterShape.of(1, 0, 0, 1, 0));
    Files.writeString(topology, formatNode("store", ports.readConfig("store-0")));
    runPiton("deploy", topology, deployment);
    String token = runPiton("token", "issue", deployment, "--subject", "ci", "--admin").strip();
    HttpApi store = new HttpApi(ports.getNode("store-0").url().toString(), token);
    startEmptyStore(store);
    assertThat(runPiton("cluster", "status", deployment)).contains("piton cluster init");

    assertThat(runPiton("cluster", "init", deployment)).startsWith("Began history");
    String tip = store.landFiles("first", Map.of("a", "1"));
    assertThat(runPiton("cluster", "init", deployment, "--json")).contains("\"action\":\"none\"");
    assertThat(store.readTip()).isEqualTo(tip);

    nodes.removeFirst().close();
    FileOperations.deleteRecursively(scratch.getPath().resolve("data-store"));
    FileOperations.deleteRecursively(scratch.getPath().resolve("store"));
    startEmptyStore(store);
    CommandResult second =
        TestCommand.of(Distribution.getExecutable(), "cluster", "init", deployment).run();
    assertThat(second.assertExitCode(1).stderr()).contains("every store is empty");
    assertThat(store.sendRequest("GET", "/v1/main", new byte[0]).statusCode()).isEqualTo(503);
  }

  private void startEmptyStore(HttpApi api) {
    Path configFile = copyNodeDirectory("store").resolve("node.toml");
    RunningCommand store =
        TestCommand.of(Distribution.getExecutable(), "serve", "--config", configFile).start();
    nodes.add(store);
    Polling.waitUntil(
        "the gate's warning", () -> store.readStderr().contains("run `piton cluster init DIR`. O"));
    // The gate starts before the HTTP server.
    Polling.waitUntil(
        "the store's port",
        () -> {
          try {
            return api.sendRequest("GET", "/healthz", new byte[0]).statusCode() > 0;
          } catch (UncheckedIOException _) {
            return false;
          }
        });
    for (String target : List.of("/healthz", "/v1/main")) {
      assertThat(api.sendRequest("GET", target, new byte[0]).statusCode()).isEqualTo(503);
    }
  }

  /** {@code host} has a token of the revoked key, which every file of {@code old} still has. */
  private void assertRevocationOutlastsOldDeployment(HttpApi host, Path old) {
    runPiton("deploy", topology, old);
    TestCommand.of("cp", "-r", old.resolve("nodes/host"), scratch.getPath()).runSuccessfully();
    assertThat(runPiton("cluster", "status", old)).contains("host: has revoked a key");
    assertThat(host.sendRequest("GET", "/v1/main", new byte[0]).statusCode()).isEqualTo(401);

    Polling.waitUntil(
        "the record", () -> Files.exists(scratch.getPath().resolve("data-host/revoked-keys")));
    nodes.removeLast().close();
    Path configFile = scratch.getPath().resolve("host/node.toml");
    nodes.add(
        TestCommand.of(Distribution.getExecutable(), "serve", "--config", configFile).start());
    Polling.waitUntil(
        "the stale file",
        () -> runPiton("cluster", "status", deployment).contains("host: rejects a revoked key"));
    assertThat(host.sendRequest("GET", "/v1/main", new byte[0]).statusCode()).isEqualTo(401);
    copyNodeDirectory("host");
    Polling.waitUntil(
        "no problems", () -> runPiton("cluster", "status", deployment).contains("No problems."));
  }

  private String formatNode(String role, NodeConfig ports) {
    return """
    [[nodes]]
    name = "%1$s"
    role = "%1$s"
    address = "%2$s"
    data_directory = "%3$s/data-%1$s"
    socket = "%3$s/%1$s.sock"
    http_port = %4$d
    tls_port = %5$d
    """
            .formatted(
                role,
                getAddress(role),
                scratch.getPath(),
                ports.listeners().http().port(),
                ports.listeners().tls().port())
        + (ports.raft() == null ? "" : "raft_port = " + ports.raft().listen().port() + "\n");
  }

  private Path copyNodeDirectory(String name) {
    TestCommand.of("cp", "-r", deployment.resolve("nodes").resolve(name), scratch.getPath())
        .runSuccessfully();
    return scratch.getPath().resolve(name);
  }

  private static SSLContext createRaftContext(Path keyStore) throws Exception {
    char[] password = KeyStores.PASSWORD.toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(keyStore.toFile(), password), password);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(KeyStore.getInstance(keyStore.resolveSibling("raft-trust.p12").toFile(), password));
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  private static Certificate readCertificate(SSLContext context, String role, int port)
      throws IOException {
    var sockets = context.getSocketFactory();
    try (SSLSocket socket = (SSLSocket) sockets.createSocket(getAddress(role), port)) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private static String getAddress(String role) {
    return "127.0.0." + (2 + ROLES.indexOf(role));
  }

  private static String runPiton(Object... arguments) {
    return TestCommand.of(Distribution.getExecutable(), arguments).runSuccessfully().getStdout();
  }
}
