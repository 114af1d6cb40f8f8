package dev.piton.sim.machine;

import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfigFile;
import dev.piton.config.Role;
import dev.piton.model.PitonException;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Assigns a trace's hosts to the host nodes of a deployment. Trace host N goes to region N mod 3,
 * and there to node (N div 3) mod the region's host count, with the nodes in order of name length,
 * then name.
 */
final class DeployedHosts {
  private final Map<String, NodeConfig> nodes =
      new TreeMap<>(
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
  private final Map<Integer, List<String>> hostNamesByRegion = new HashMap<>();

  /** Reads {@code nodes/NAME/node.toml} for every node, and no key. */
  DeployedHosts(Path deployment) throws IOException {
    try (Stream<Path> directories = Files.list(deployment.resolve("nodes"))) {
      directories
          .map(directory -> directory.resolve("node.toml"))
          .filter(Files::exists)
          .map(NodeConfigFile::read)
          .forEach(config -> nodes.put(config.name(), config));
    }
    nodes.values().stream()
        .filter(config -> config.role() == Role.HOST)
        .forEach(config ->
            hostNamesByRegion
                .computeIfAbsent(config.region(), _ -> new ArrayList<>())
                .add(config.name()));
  }

  static NodeConfig readNode(Path deployment, String name) {
    Path file = deployment.resolve("nodes").resolve(name).resolve("node.toml");
    if (!Files.exists(file)) {
      throw PitonException.invalidRequest(
          "node=" + name + " is not in the deployment: " + file + " is absent");
    }
    return NodeConfigFile.read(file);
  }

  String getNodeName(int traceHost) {
    int region = traceHost % TraceEvent.REGION_COUNT;
    List<String> names = hostNamesByRegion.get(region);
    if (names == null) {
      throw PitonException.invalidRequest(
          "the trace has host=%d, but the deployment has no host in region=%d"
              .formatted(traceHost, region));
    }
    return names.get(traceHost / TraceEvent.REGION_COUNT % names.size());
  }

  String describeNodes() {
    return Stream.of(Role.values())
        .map(role ->
            nodes.values().stream().filter(node -> node.role() == role).count()
                + " "
                + role.getWireName())
        .collect(Collectors.joining(", "));
  }
}
