package dev.piton.cluster;

import dev.piton.config.BucketConfig;
import dev.piton.config.HostPort;
import dev.piton.config.NodeConfig.Listeners;
import dev.piton.config.NodeConfigFile;
import dev.piton.config.Role;
import dev.piton.config.TomlTable;
import dev.piton.config.Values;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An operator's description of a deployment; docs/deployment.md lists the keys.
 *
 * @param installDirectory where every machine has the distribution
 * @param configDirectory where every machine has its nodes' directories
 * @param user the account that runs the nodes
 * @param declaresRoundTrips whether it has a {@code min_round_trip_ms}, which has no effect
 */
record TopologyFile(
    Topology topology,
    Path installDirectory,
    Path configDirectory,
    String user,
    boolean declaresRoundTrips) {
  // Each role has its own default ports, so one machine can run a node of every role.
  private static final int FIRST_TLS_PORT = 7440;
  private static final int FIRST_HTTP_PORT = 7080;
  private static final int RAFT_PORT = 7400;
  private static final Path HOST_SOCKET = Path.of("/run/piton/host.sock");

  static TopologyFile read(Path file) {
    TomlTable root =
        TomlTable.read(file)
            .allowKeys(
                "install_directory",
                "config_directory",
                "user",
                "nodes",
                "regions",
                "leader_region",
                "bucket");
    List<TomlTable> tables = root.getTables("nodes");
    List<NodeSpec> nodes = new ArrayList<>();
    Map<String, String> ownersByResource = new HashMap<>();
    for (TomlTable table : tables) {
      NodeSpec node = readNode(table);
      checkUnique(node, table, ownersByResource);
      nodes.add(node);
    }
    long storeCount = nodes.stream().filter(node -> node.role() == Role.STORE).count();
    if (storeCount < 1 || storeCount > Topology.MAX_STORE_COUNT) {
      throw root.createError(
          "nodes", "expected 1 to " + Topology.MAX_STORE_COUNT + " stores, found " + storeCount);
    }
    for (int index = 0; index < nodes.size(); index++) {
      checkUpstream(nodes.get(index), tables.get(index), nodes);
    }
    return new TopologyFile(
        new Topology(nodes, readLeaderRegion(root, nodes), BucketConfig.readOptionalTable(root)),
        root.findValue("install_directory", TopologyFile::parsePath).orElse(Path.of("/opt/piton")),
        root.findValue("config_directory", TopologyFile::parsePath).orElse(Path.of("/etc/piton")),
        root.findValue("user", Values::parseName).orElse("piton"),
        NodeConfigFile.readObsoleteRegions(root));
  }

  private static @Nullable Integer readLeaderRegion(TomlTable root, List<NodeSpec> nodes) {
    Integer region = root.findValue("leader_region", Values::parseRegion).orElse(null);
    if (region != null
        && nodes.stream().noneMatch(node -> node.role() == Role.STORE && node.region() == region)) {
      throw root.createError("leader_region", "no store is in this region");
    }
    return region;
  }

  private static NodeSpec readNode(TomlTable table) {
    table.allowKeys(
        "name",
        "role",
        "region",
        "address",
        "bind",
        "tls_port",
        "http_port",
        "raft_port",
        "socket",
        "data_directory",
        "heap",
        "capacity");
    String name = table.getValue("name", Values::parseName);
    Role role = table.getValue("role", Role::parse);
    String address = table.getValue("address", HostPort::parseDestinationHost);
    String bindHost = table.findValue("bind", HostPort::parseHost).orElse(address);
    if (role != Role.STORE && table.hasKey("raft_port")) {
      throw table.createError("raft_port", "only a store runs Raft");
    }
    if (role == Role.STORE && address.contains(":")) {
      throw table.createError("address", "Raft needs a DNS name or an IPv4 address");
    }
    Path socket =
        table
            .findValue("socket", TopologyFile::parseSocketPath)
            .orElse(role == Role.HOST ? HOST_SOCKET : null);
    return new NodeSpec(
        name,
        role,
        table.findValue("region", Values::parseRegion).orElse(0),
        address,
        new Listeners(
            readAddress(
                table, "http_port", PortAllocator.LOOPBACK, FIRST_HTTP_PORT + getPortOffset(role)),
            readAddress(table, "tls_port", bindHost, FIRST_TLS_PORT + getPortOffset(role)),
            socket),
        role == Role.STORE ? readAddress(table, "raft_port", bindHost, RAFT_PORT) : null,
        table
            .findValue("data_directory", TopologyFile::parsePath)
            .orElse(SystemdUnit.STATE_ROOT.resolve("piton").resolve(name)),
        NodeConfigFile.readCapacity(table.getTable("capacity")),
        table.findValue("heap", TopologyFile::parseHeap).orElse(null));
  }

  private static int getPortOffset(Role role) {
    return switch (role) {
      case HOST -> 0;
      case REGION -> 1;
      case CENTRAL -> 2;
      case STORE -> 3;
    };
  }

  private static HostPort readAddress(TomlTable table, String key, String host, int defaultPort) {
    return new HostPort(
        host,
        table.findValue(key, text -> Values.parseInteger(text, 1, 65535)).orElse(defaultPort));
  }

  /** Rejects a name, or a port or path on one machine, that an earlier node uses. */
  private static void checkUnique(NodeSpec node, TomlTable table, Map<String, String> owners) {
    record Claim(String key, @Nullable Object value) {}
    if (owners.putIfAbsent(node.name().toLowerCase(Locale.ROOT), node.name()) != null) {
      throw table.createError("name", "another node has this name");
    }
    for (Claim claim :
        List.of(
            new Claim("tls_port", node.listeners().tls()),
            new Claim("http_port", node.listeners().http()),
            new Claim("raft_port", node.raftListen()),
            new Claim("socket", node.listeners().socket()),
            new Claim("data_directory", node.dataDirectory()))) {
      if (claim.value() != null) {
        String resource =
            (claim.value() instanceof HostPort listener ? "port " + listener.port() : claim.value())
                + " on "
                + node.address();
        String owner = owners.putIfAbsent(resource, node.name());
        if (owner != null) {
          throw table.createError(claim.key(), resource + " is already used by " + owner);
        }
      }
    }
  }

  private static void checkUpstream(NodeSpec node, TomlTable table, List<NodeSpec> nodes) {
    if (node.role() == Role.STORE || nodes.stream().anyMatch(node::hasUpstream)) {
      return;
    }
    throw table.createError(
        "role",
        "%s needs a node with role \"%s\"%s"
            .formatted(
                node.name(),
                node.role().getUpstreamRole().orElseThrow().getWireName(),
                node.role() == Role.HOST ? " in region " + node.region() : ""));
  }

  /** The restriction keeps a path literal in every systemd directive, whose quoting rules vary. */
  private static Path parsePath(String text) {
    if (!text.matches("/[\\p{L}\\p{N} ._+@/-]+")) {
      throw new IllegalArgumentException(
          "expected an absolute path of letters, digits, spaces and ._+@/-");
    }
    return Path.of(text).normalize();
  }

  private static Path parseSocketPath(String text) {
    Path path = parsePath(text);
    if (!Values.isValidSocketPath(path)) {
      throw new IllegalArgumentException("exceeds " + Values.MAX_SOCKET_PATH_BYTES + " bytes");
    }
    return path;
  }

  private static long parseHeap(String text) {
    long heapBytes = Values.parseSize(text);
    if (heapBytes < ClusterShape.MIN_HEAP_BYTES) {
      throw new IllegalArgumentException(
          "expected at least " + (ClusterShape.MIN_HEAP_BYTES >> 20) + " MiB");
    }
    return heapBytes;
  }
}
