package dev.piton.cluster;

import dev.piton.config.NodeConfig.Capacity;
import dev.piton.config.NodeConfig.Listeners;
import dev.piton.config.Role;
import dev.piton.config.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Places the nodes of a {@link ClusterShape} on this machine. */
final class LocalTopology {
  private LocalTopology() {}

  static Topology create(Path directory, ClusterShape shape, String epoch) throws IOException {
    PortAllocator ports = new PortAllocator(directory);
    int cacheCount =
        shape.centralCount() + shape.getNodeCount(Role.REGION) + shape.getNodeCount(Role.HOST);
    // The nodes share one disk, which the default of a dedicated machine would overcommit.
    long cacheDiskBytes = directory.toFile().getUsableSpace() / 2 / Math.max(1, cacheCount);
    List<NodeSpec> nodes = new ArrayList<>();
    for (Role role : Role.values()) {
      for (int index = 0; index < shape.getNodeCount(role); index++) {
        String name = role.getWireName() + "-" + index;
        Path socket = role == Role.HOST ? chooseSocketPath(directory, name, epoch) : null;
        nodes.add(
            new NodeSpec(
                name,
                role,
                shape.getRegion(role, index),
                PortAllocator.LOOPBACK,
                new Listeners(ports.allocateAddress(), ports.allocateAddress(), socket),
                role == Role.STORE ? ports.allocateAddress() : null,
                getDataDirectory(directory, name),
                role == Role.STORE ? Capacity.DEFAULT : new Capacity(null, cacheDiskBytes, null),
                shape.getHeapBytes(role)));
      }
    }
    return new Topology(nodes, shape.leaderRegion(), null);
  }

  static Path getDataDirectory(Path directory, String nodeName) {
    return directory.resolve("data").resolve(nodeName);
  }

  private static Path chooseSocketPath(Path directory, String nodeName, String epoch)
      throws IOException {
    Path socket = directory.resolve(nodeName + ".sock");
    return Values.isValidSocketPath(socket)
        ? socket
        : RuntimeDirectory.createIfAbsent().resolve(epoch + "-" + nodeName + ".sock");
  }
}
