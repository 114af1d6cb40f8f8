package dev.piton.cluster;

import dev.piton.config.ConfigException;
import dev.piton.config.Role;
import dev.piton.config.StoreLayout;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** {@code inventory.json} of a deployment: how to reach each node. */
record Inventory(List<Entry> nodes) {
  /**
   * @param url the node's TLS listener; in a local cluster, its HTTP listener
   */
  record Entry(String name, String role, int region, URI url) {
    static Entry of(LocalNode node) {
      return new Entry(node.name(), node.role().getWireName(), node.region(), node.url());
    }
  }

  Inventory {
    nodes = List.copyOf(nodes);
  }

  static Inventory of(Topology topology) {
    return new Inventory(
        topology.nodes().stream()
            .map(node ->
                new Entry(node.name(), node.role().getWireName(), node.region(), node.getTlsUrl()))
            .toList());
  }

  StoreLayout getStoreLayout() {
    return new StoreLayout(
        nodes.stream()
            .filter(node -> node.role().equals(Role.STORE.getWireName()))
            .map(Entry::region)
            .toList());
  }

  static Path getFile(Path directory) {
    return directory.resolve("inventory.json");
  }

  static Inventory read(Path directory) {
    try {
      return JsonMapper.shared().readValue(getFile(directory), Inventory.class);
    } catch (JacksonException e) {
      throw new ConfigException(getFile(directory), "is damaged; run `piton deploy` again", e);
    }
  }

  void write(Path directory) throws IOException {
    NodeProvisioner.writeIfChanged(
        getFile(directory),
        JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }
}
