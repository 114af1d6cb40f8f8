package dev.piton.systemtests.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/** A process of {@code piton serve --join}. Closing kills it. */
final class JoinedHost implements AutoCloseable {
  private final TestCluster cluster;
  private final String name;
  private final Path directory;
  private RunningCommand process;

  JoinedHost(TestCluster cluster, String name, String token) throws IOException {
    this(cluster, name, token, listTlsUrls(cluster, "region"));
  }

  JoinedHost(TestCluster cluster, String name, String token, String urls) throws IOException {
    this.cluster = cluster;
    this.name = name;
    directory = Files.createDirectory(cluster.allocatePath());
    writeToken(token);
    process = startProcess(urls);
  }

  static String listTlsUrls(TestCluster cluster, String role) {
    return JsonMapper.shared()
        .readTree(cluster.getDirectory().resolve("cluster.json"))
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("role").asString().equals(role))
        .map(node -> node.get("tls_url").asString())
        .collect(Collectors.joining(","));
  }

  private RunningCommand startProcess(String urls) {
    return cluster
        .createCommand(
            "serve",
            "--join",
            urls,
            "--ca-file",
            cluster.getDirectory().resolve("authority/ca.pem"),
            "--token-file",
            directory.resolve("token"),
            "--data-directory",
            directory.resolve("data"),
            "--socket",
            directory.resolve("host.sock"),
            "--name",
            name)
        .withVariable("PITON_JAVA_OPTIONS", "-Xmx256m -Dpiton.warmUpSeconds=0")
        .start();
  }

  void restart() {
    process.close();
    process = startProcess(listTlsUrls(cluster, "region"));
  }

  RunningCommand getProcess() {
    return process;
  }

  /** Saves the file as an editor on Windows would. */
  void writeToken(String token) throws IOException {
    Files.writeString(directory.resolve("token"), "\uFEFF" + token + "\r\n\r\n");
  }

  TestCommand createCommand(Object... arguments) {
    return cluster
        .createCommand(arguments)
        .withVariable("PITON_URL", "unix://" + directory.resolve("host.sock"));
  }

  /** Returns the status of a GET on the socket, or 0 without a response. */
  int readStatus(String target, String token) {
    return Integer.parseInt(
        TestCommand.of(
                "curl",
                "-s",
                "-o",
                "/dev/null",
                "-w",
                "%{http_code}",
                "--unix-socket",
                directory.resolve("host.sock"),
                "-H",
                "Authorization: Bearer " + token,
                "http://localhost" + target)
            .run()
            .getStdout());
  }

  void waitForHealth(int expectedStatus) {
    Polling.waitUntil(
        name + " to have health=" + expectedStatus,
        () -> {
          assertThat(process.getHandle().isAlive()).as(process.readStderr()).isTrue();
          return readStatus("/healthz", "") == expectedStatus;
        });
  }

  @Override
  public void close() {
    process.close();
  }
}
