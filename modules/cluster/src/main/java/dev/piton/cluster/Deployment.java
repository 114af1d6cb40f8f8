package dev.piton.cluster;

import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfigFile;
import dev.piton.config.Role;
import dev.piton.config.StoreLayout;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The result of turning a topology file into one directory per node.
 *
 * @param removedNodes names that have a directory but are no longer in the topology
 * @param layout the failures that the stores survive, in words
 */
public record Deployment(List<NodeUpdate> nodes, List<String> removedNodes, String layout) {

  /** What the operator has to do on a node's machine. */
  public enum Action {
    NONE,
    /** Copy the directory; the running node reloads it. */
    COPY,
    /** Copy the directory and restart the node. */
    RESTART,
    /** Copy the directory and enable the unit. */
    INSTALL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The files of one node that have changed since the last complete report, by name. */
  public record NodeUpdate(
      String name, String role, int region, String address, Action action, List<String> files) {}

  /** Returns whether the topology has a {@code min_round_trip_ms}, which has no effect. */
  public static boolean declaresRoundTrips(Path topologyFile) throws IOException {
    return TopologyFile.read(topologyFile).declaresRoundTrips();
  }

  /**
   * Rejects a topology in which one region has a majority of the stores, unless it had one in the
   * last deployment, or this is the first and every store is there.
   */
  public static void checkLayout(Path topologyFile, Path outputDirectory) {
    StoreLayout layout = TopologyFile.read(topologyFile).topology().getStoreLayout();
    StoreLayout previous = layout.spansRegions() ? StoreLayout.EMPTY : layout;
    try {
      previous = Inventory.read(outputDirectory).getStoreLayout();
    } catch (ConfigException _) {
      // The inventory is absent or damaged, and the deployment writes it anew.
    }
    Optional<String> regression = layout.findRegression(previous);
    if (regression.isPresent()) {
      throw new ConfigException(topologyFile, regression.get());
    }
  }

  /**
   * Writes {@code outputDirectory}, or updates it under the same epoch and authorities.
   *
   * @param renewCertificates whether to reissue certificates that are not yet near their expiry
   * @param reporter shows the result to the operator. Unless it returns, the next run reports the
   *     same changes
   */
  public static Deployment write(
      Path topologyFile,
      Path outputDirectory,
      boolean renewCertificates,
      Consumer<Deployment> reporter)
      throws IOException {
    TopologyFile file = TopologyFile.read(topologyFile);
    if (LocalCluster.exists(outputDirectory)) {
      throw new ConfigException(outputDirectory, "holds a local cluster, not a deployment");
    }
    Path directory = Files.createDirectories(outputDirectory).toRealPath();
    try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
      Duration renewalWindow =
          renewCertificates
              ? NodeProvisioner.CERTIFICATE_VALIDITY.multipliedBy(2)
              : NodeProvisioner.DEFAULT_RENEWAL_WINDOW;
      ClusterAuthority authority = loadAuthority(directory);
      authority.checkNoKeyIsRevoked();
      if (authority.findHistory().isPresent()) {
        checkRaftPorts(topologyFile, file.topology(), directory);
      }
      authority.repairCaCertificate();
      NodeProvisioner provisioner = new NodeProvisioner(authority, renewalWindow);
      DeploymentBaseline baseline = DeploymentBaseline.loadOrCreate(directory);
      List<NodeUpdate> updates = new ArrayList<>();
      for (NodeSpec node : file.topology().nodes()) {
        updates.add(
            writeNode(
                file,
                node,
                NodeDirectory.of(directory, node.name()),
                provisioner,
                baseline.getFiles(node.name())));
      }
      Inventory.of(file.topology()).write(directory);
      Deployment deployment =
          new Deployment(
              updates,
              findRemovedNodes(directory, file.topology()),
              file.topology()
                  .getStoreLayout()
                  .describeTolerance(file.topology().listCentralRegions()));
      reporter.accept(deployment);
      DeploymentBaseline.deleteFile(directory);
      return deployment;
    }
  }

  /** A restarted store would dial ports on which its peers do not listen yet, and stay unready. */
  private static void checkRaftPorts(Path topologyFile, Topology topology, Path directory) {
    List<NodeSpec> stores =
        topology.nodes().stream().filter(node -> node.role() == Role.STORE).toList();
    List<String> changedNames =
        stores.stream()
            .filter(store -> hasNewRaftPort(store, NodeDirectory.of(directory, store.name())))
            .map(NodeSpec::name)
            .toList();
    if (changedNames.size() > 1 && 2 * changedNames.size() >= stores.size()) {
      throw new ConfigException(
          topologyFile,
          "changes raft_port of stores=%s at once, which no rolling restart can apply. Change one store in each run"
              .formatted(changedNames));
    }
  }

  private static boolean hasNewRaftPort(NodeSpec store, NodeDirectory directory) {
    try {
      NodeConfig.Raft raft = NodeConfigFile.read(directory.getConfigFile()).raft();
      return raft != null && raft.listen().port() != store.getRaftAddress().port();
    } catch (ConfigException _) {
      return false; // The store is new, or the deployment replaces its damaged file.
    }
  }

  private static ClusterAuthority loadAuthority(Path directory) throws IOException {
    if (Files.exists(ClusterAuthority.getDirectory(directory))) {
      return ClusterAuthority.open(directory);
    }
    if (Files.exists(NodeDirectory.getParentDirectory(directory))) {
      throw new ConfigException(
          ClusterAuthority.getDirectory(directory),
          "is missing; restore it, because new keys would lock out the deployed nodes");
    }
    return ClusterAuthority.create(directory);
  }

  private static NodeUpdate writeNode(
      TopologyFile file,
      NodeSpec node,
      NodeDirectory directory,
      NodeProvisioner provisioner,
      DeploymentBaseline.NodeFiles oldFiles)
      throws IOException {
    String unitName = SystemdUnit.getFileName(node);
    boolean isNew = !oldFiles.digests().containsKey(unitName);
    provisioner.writeNode(file.topology(), node, directory);
    NodeProvisioner.writeIfChanged(
        directory.path().resolve(unitName), SystemdUnit.format(file, node));
    if (node.role() == Role.HOST) {
      NodeProvisioner.writeIfChanged(
          directory.path().resolve(MountHelperUnit.getFileName(node)),
          MountHelperUnit.format(file, node));
    }
    NodeConfig oldConfig = oldFiles.parseConfig(directory);
    List<Path> writtenFiles =
        DeploymentBaseline.NodeFiles.read(directory).listChangedFiles(oldFiles).stream()
            .map(directory.path()::resolve)
            .toList();
    Set<Path> reloadedFiles =
        new HashSet<>(
            List.of(
                directory.getKeyFiles().keyStore(),
                directory.getKeyFiles().tokenKeys(),
                directory.getRaftKeyStore()));
    NodeConfig newConfig = NodeConfigFile.read(directory.getConfigFile());
    if (oldConfig != null && oldConfig.withReloadedKeysOf(newConfig).equals(newConfig)) {
      reloadedFiles.add(directory.getConfigFile());
    }
    Action action;
    if (isNew) {
      action = Action.INSTALL;
    } else if (writtenFiles.isEmpty()) {
      action = Action.NONE;
    } else {
      action = reloadedFiles.containsAll(writtenFiles) ? Action.COPY : Action.RESTART;
    }
    return new NodeUpdate(
        node.name(),
        node.role().getWireName(),
        node.region(),
        node.address(),
        action,
        writtenFiles.stream().map(path -> path.getFileName().toString()).toList());
  }

  private static List<String> findRemovedNodes(Path directory, Topology topology)
      throws IOException {
    Set<String> names = topology.nodes().stream().map(NodeSpec::name).collect(Collectors.toSet());
    return FileOperations.listDirectory(NodeDirectory.getParentDirectory(directory)).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> !names.contains(name))
        .toList();
  }
}
