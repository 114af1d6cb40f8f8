package dev.piton.cluster;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Scope;
import dev.piton.config.BucketConfig;
import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfig.KeyFiles;
import dev.piton.config.NodeConfigFile;
import dev.piton.config.NodeConfigWriter;
import dev.piton.config.Role;
import dev.piton.io.AtomicFiles;
import dev.piton.io.FileOperations;
import dev.piton.security.NodeIdentity;
import dev.piton.security.TokenIssuer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A cluster whose nodes are detached processes on this machine's loopback interface.
 *
 * <p>All state is in the directory, so any number of threads and processes may use one cluster.
 */
public final class LocalCluster {
  /** The subject of the token in {@code cluster.json}. */
  private static final String ADMIN_SUBJECT = "admin";

  /** Exists while an empty cluster is being created. */
  private static final String CREATION_MARKER_NAME = ".creating";

  private static final Duration TOKEN_VALIDITY = Duration.ofDays(365);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  /** Fills the data directory of a store that has never run. */
  @FunctionalInterface
  public interface StoreInitializer {
    void initializeStore(NodeConfig config) throws IOException;
  }

  private final Path directory;

  private LocalCluster(Path directory) {
    this.directory = directory;
  }

  public static boolean exists(Path directory) {
    return Files.exists(ClusterFile.getPath(directory));
  }

  /** Writes keys, configuration and {@code cluster.json} under a new epoch, and starts nothing. */
  public static LocalCluster create(Path directory, ClusterShape shape) throws IOException {
    return createFiles(directory, shape, null);
  }

  /** Writes {@code cluster.json} last, so a cluster with an uninitialized store cannot start. */
  public static LocalCluster create(
      Path directory, ClusterShape shape, StoreInitializer initializer) throws IOException {
    return createFiles(directory, shape, initializer);
  }

  private static LocalCluster createFiles(
      Path directory, ClusterShape shape, @Nullable StoreInitializer initializer)
      throws IOException {
    Path realDirectory = Files.createDirectories(directory).toRealPath();
    try (DirectoryLock _ = DirectoryLock.acquire(realDirectory)) {
      deleteInterruptedCreation(realDirectory);
      for (Path path :
          List.of(
              ClusterFile.getPath(realDirectory),
              ClusterAuthority.getDirectory(realDirectory),
              NodeDirectory.getParentDirectory(realDirectory),
              LocalTopology.getDataDirectory(realDirectory, ""))) {
        if (Files.exists(path)) {
          throw new ConfigException(path, "already exists; a new cluster needs a new directory");
        }
      }
      if (initializer == null) {
        // After an interrupted restore, an empty cluster would be mistaken for the restored one.
        AtomicFiles.writeText(realDirectory.resolve(CREATION_MARKER_NAME), "", AtomicFiles.PUBLIC);
      }
      ClusterAuthority authority = ClusterAuthority.create(realDirectory);
      Topology topology = LocalTopology.create(realDirectory, shape, authority.readEpoch());
      NodeProvisioner provisioner =
          new NodeProvisioner(authority, NodeProvisioner.DEFAULT_RENEWAL_WINDOW);
      List<LocalNode> nodes = new ArrayList<>();
      for (NodeSpec node : topology.nodes()) {
        NodeDirectory nodeDirectory = NodeDirectory.of(realDirectory, node.name());
        provisioner.writeNode(topology, node, nodeDirectory);
        Files.createDirectories(node.dataDirectory());
        if (node.role() == Role.STORE && initializer != null) {
          initializer.initializeStore(NodeConfigFile.read(nodeDirectory.getConfigFile()));
        }
        nodes.add(describeNode(node, nodeDirectory, realDirectory));
      }
      new ClusterFile(issueAdminToken(authority.readTokenIssuer()), shape, nodes)
          .write(realDirectory);
      Files.deleteIfExists(realDirectory.resolve(CREATION_MARKER_NAME));
    }
    return new LocalCluster(realDirectory);
  }

  private static void deleteInterruptedCreation(Path directory) throws IOException {
    if (exists(directory) || !Files.exists(directory.resolve(CREATION_MARKER_NAME))) {
      return;
    }
    Path dataDirectory = LocalTopology.getDataDirectory(directory, "");
    if (Files.exists(dataDirectory)) {
      for (Path nodeData : FileOperations.listDirectory(dataDirectory)) {
        Files.delete(nodeData); // Fails if a node has run after all.
      }
      Files.delete(dataDirectory);
    }
    FileOperations.deleteRecursively(NodeDirectory.getParentDirectory(directory));
    FileOperations.deleteRecursively(ClusterAuthority.getDirectory(directory));
  }

  public static LocalCluster open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new ConfigException(directory, "no cluster.json; `piton cluster up` creates a cluster");
    }
    LocalCluster cluster = new LocalCluster(directory.toRealPath());
    // A copy would otherwise signal the original's processes and write to its data.
    for (LocalNode node : cluster.getNodes()) {
      if (!node.configFile().startsWith(cluster.directory)) {
        throw new ConfigException(
            directory,
            "the cluster was moved or copied; it expects config_file=" + node.configFile());
      }
    }
    return cluster;
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterAuthority getAuthority() {
    return ClusterAuthority.open(directory);
  }

  public ClusterShape getShape() {
    return ClusterFile.read(directory).shape();
  }

  /** Returns the token with admin scope. */
  public String getToken() {
    return ClusterFile.read(directory).token();
  }

  /** Returns the nodes from the top tier down, named {@code ROLE-INDEX}. */
  public List<LocalNode> getNodes() {
    return ClusterFile.read(directory).nodes();
  }

  public List<LocalNode> getNodes(Role role) {
    return getNodes().stream().filter(node -> node.role() == role).toList();
  }

  public LocalNode getNode(String name) {
    List<LocalNode> nodes = getNodes();
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "node=" + name + " is not one of " + nodes.stream().map(LocalNode::name).toList()));
  }

  public NodeConfig readConfig(String name) {
    return NodeConfigFile.read(getNode(name).configFile());
  }

  /** Rewrites a node's configuration, for example to route a link through a proxy. */
  public void updateConfig(String name, UnaryOperator<NodeConfig> update) throws IOException {
    try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
      NodeConfigWriter.write(update.apply(readConfig(name)), getNode(name).configFile());
    }
  }

  /** Gives every store {@code bucket}. Throws if that would change a running store. */
  public void setBucket(BucketConfig bucket) throws IOException {
    try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
      for (LocalNode store : getNodes(Role.STORE)) {
        Path copy = NodeDirectory.of(directory, store.name()).getBucketCredentials();
        if (store.readProcessState() != ProcessState.STOPPED
            && !(bucket.withCredentialsFile(copy).equals(readConfig(store.name()).bucket())
                && (bucket.credentialsFile() == null
                    || Files.mismatch(bucket.credentialsFile(), copy) < 0))) {
          throw new ConfigException(
              directory,
              "its stores run with other bucket settings; run `piton cluster down` first");
        }
      }
      for (LocalNode store : getNodes(Role.STORE)) {
        NodeProvisioner.writeConfig(
            readConfig(store.name()), bucket, NodeDirectory.of(directory, store.name()));
      }
    }
  }

  /** Issues credentials for a host that the caller runs itself. Many hosts may share them. */
  public KeyFiles issueHostKeys(String name) throws IOException {
    NodeIdentity identity = new NodeIdentity(name, Role.HOST);
    if (getNodes().stream().anyMatch(node -> node.name().equals(name))) {
      throw new IllegalArgumentException("name=" + name + " belongs to a node of the cluster");
    }
    NodeDirectory nodeDirectory = NodeDirectory.of(directory, name);
    try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
      createProvisioner().writeKeys(identity, PortAllocator.LOOPBACK, nodeDirectory);
    }
    return nodeDirectory.getKeyFiles();
  }

  /** Replaces the token in {@code cluster.json} if it is revoked or about to expire. */
  public void renewToken() throws IOException {
    try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
      ClusterFile cluster = ClusterFile.read(directory);
      TokenIssuer issuer = getAuthority().readTokenIssuer();
      Instant deadline = Instant.now().plus(NodeProvisioner.DEFAULT_RENEWAL_WINDOW);
      if (!issuer.isValidAt(cluster.token(), deadline)) {
        new ClusterFile(issueAdminToken(issuer), cluster.shape(), cluster.nodes()).write(directory);
      }
    }
  }

  public void start(NodeLauncher launcher) throws IOException, InterruptedException {
    start(launcher, _ -> {});
  }

  /**
   * Renews expiring credentials, starts every stopped node, begins or records the history, and
   * returns once all are ready. On failure or interruption it kills the nodes that it started.
   */
  public void start(NodeLauncher launcher, Consumer<String> progress)
      throws IOException, InterruptedException {
    renewToken();
    List<LocalNode> startedNodes = new ArrayList<>();
    try {
      try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
        if (isReset()) {
          getAuthority().deleteHistory();
        }
        getAuthority().repairCaCertificate();
        NodeProvisioner provisioner = createProvisioner();
        for (LocalNode node : getNodes()) {
          provisioner.writeKeys(
              new NodeIdentity(node.name(), node.role()),
              PortAllocator.LOOPBACK,
              NodeDirectory.of(directory, node.name()));
          if (node.readProcessState() == ProcessState.STOPPED) {
            launchNode(node, launcher, startedNodes::add);
          }
        }
      }
      String token = ClusterFile.read(directory).token();
      HistoryInitializer initializer = new HistoryInitializer(getAuthority(), getInventory());
      NodeProcesses.waitUntilReady(
          getNodes(),
          () -> initializer.runStep().isPresent(),
          node -> NodeProbe.isHealthy(node) || isRemovedStore(node, token),
          READY_TIMEOUT,
          progress);
    } catch (IOException | InterruptedException | RuntimeException e) {
      NodeProcesses.killNodes(startedNodes);
      throw e;
    }
  }

  /** A store that the leader does not count as a voter never becomes ready. */
  private boolean isRemovedStore(LocalNode node, String token) {
    if (node.role() != Role.STORE) {
      return false;
    }
    List<JsonNode> leaders = new ArrayList<>();
    for (LocalNode other : getNodes()) {
      try {
        if (other.role() == Role.STORE && !other.name().equals(node.name())) {
          leaders.add(NodeProbe.readStatus(other.url(), token, null).status());
        }
      } catch (IOException _) {
        // It is still starting.
      }
    }
    leaders.removeIf(status -> !status.path("leader").asBoolean(false));
    return !leaders.isEmpty()
        && !MembershipProblems.findVoters(List.of(node.name()), leaders).contains(node.name());
  }

  /** Returns whether {@link #stop} has run, and every data directory has been emptied since. */
  private boolean isReset() throws IOException {
    for (LocalNode node : getNodes()) {
      Path markers =
          NodeDirectory.of(directory, node.name()).getKeyFiles().getStartedEpochsDirectory();
      for (Path path : List.of(node.dataDirectory(), markers)) {
        if (Files.isDirectory(path) && !FileOperations.listDirectory(path).isEmpty()) {
          return false;
        }
      }
    }
    return true;
  }

  List<Inventory.Entry> getInventory() {
    return getNodes().stream().map(Inventory.Entry::of).toList();
  }

  /** Starts a stopped node on its old ports, and does not wait for it to be ready. */
  public Process startNode(String name, NodeLauncher launcher) throws IOException {
    try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
      LocalNode node = getNode(name);
      if (node.readProcessState() != ProcessState.STOPPED) {
        throw new IllegalStateException(name + " is already running with pid=" + node.pid());
      }
      return launchNode(node, launcher, _ -> {});
    }
  }

  /** Returns the last whole lines of a node's log, or an empty string if it has none. */
  public String readLogTail(String name) {
    return NodeProcesses.readLogTail(getNode(name));
  }

  public void waitUntilReady(String name, Duration timeout)
      throws IOException, InterruptedException {
    NodeProcesses.waitUntilReady(
        List.of(getNode(name)), () -> true, NodeProbe::isHealthy, timeout, _ -> {});
  }

  /** Sends SIGTERM and returns once the node has exited. */
  public void stopNode(String name) throws IOException, InterruptedException {
    NodeProcesses.stopNodes(List.of(getNode(name)));
  }

  /** Sends SIGKILL and returns once the node has exited. */
  public void killNode(String name) throws IOException, InterruptedException {
    NodeProcesses.killNodes(List.of(getNode(name)));
  }

  /**
   * Drains and stops every node, and keeps the data. Deletes each store's record of started epochs,
   * so that emptying every data directory resets the cluster. A store with data writes it again.
   */
  public void stop() throws IOException, InterruptedException {
    NodeProcesses.stopNodes(getNodes());
    for (LocalNode store : getNodes(Role.STORE)) {
      FileOperations.deleteRecursively(
          NodeDirectory.of(directory, store.name()).getKeyFiles().getStartedEpochsDirectory());
    }
  }

  /** Kills every node, which is quicker than {@link #stop} for a temporary cluster. */
  public void kill() throws IOException, InterruptedException {
    NodeProcesses.killNodes(getNodes());
  }

  public ClusterStatus readStatus() {
    return ClusterStatus.read(ClusterFile.read(directory));
  }

  /** Requires the directory lock. {@code onLaunch} runs before anything else can fail. */
  private Process launchNode(LocalNode node, NodeLauncher launcher, Consumer<LocalNode> onLaunch)
      throws IOException {
    if (node.socket() != null && !node.socket().startsWith(directory)) {
      RuntimeDirectory.createIfAbsent();
    }
    Process process = launcher.launchNode(node, directory);
    try (OutputStream permission = process.getOutputStream()) {
      LocalNode started = node.withProcess(process.pid());
      onLaunch.accept(started);
      ClusterFile.read(directory).withNode(started).write(directory);
      permission.write('\n');
    }
    return process;
  }

  private NodeProvisioner createProvisioner() {
    return new NodeProvisioner(getAuthority(), NodeProvisioner.DEFAULT_RENEWAL_WINDOW);
  }

  private static String issueAdminToken(TokenIssuer issuer) {
    return issuer.issueToken(ADMIN_SUBJECT, Scope.ADMIN, Instant.now().plus(TOKEN_VALIDITY));
  }

  private static LocalNode describeNode(
      NodeSpec node, NodeDirectory nodeDirectory, Path directory) {
    return new LocalNode(
        node.name(),
        node.role(),
        node.region(),
        null,
        null,
        requireNonNull(node.listeners().http()).toUrl("http"),
        node.getTlsUrl(),
        node.listeners().socket(),
        node.dataDirectory(),
        nodeDirectory.getConfigFile(),
        directory.resolve("logs").resolve(node.name() + ".log"),
        requireNonNull(node.heapBytes()));
  }
}
