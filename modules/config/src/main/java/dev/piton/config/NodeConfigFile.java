package dev.piton.config;

import dev.piton.config.NodeConfig.Capacity;
import dev.piton.config.NodeConfig.KeyFiles;
import dev.piton.config.NodeConfig.Listeners;
import dev.piton.config.NodeConfig.Raft;
import dev.piton.config.NodeConfig.StorePeer;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads and validates a node's TOML file; docs/configuration.md describes the keys. */
public final class NodeConfigFile {

  private NodeConfigFile() {}

  /** Throws a {@link ConfigException} that names the file, the key and the value. */
  public static NodeConfig read(Path file) {
    TomlTable root =
        TomlTable.read(file)
            .allowKeys(
                "name",
                "role",
                "region",
                "epoch",
                "data_directory",
                "upstreams",
                "listen",
                "keys",
                "capacity",
                "raft",
                "bucket",
                "regions");
    String name = root.getValue("name", Values::parseName);
    Role role = root.getValue("role", Role::parse);
    if (role != Role.STORE && root.hasKey("raft")) {
      throw root.createError("raft", "only a store has Raft settings");
    }
    if (role != Role.STORE && root.hasKey("bucket")) {
      throw root.createError("bucket", "only a store uses the bucket");
    }
    readObsoleteRegions(root);
    int region = root.findValue("region", Values::parseRegion).orElse(0);
    return new NodeConfig(
        name,
        role,
        region,
        root.getValue("epoch", Values::parseEpoch),
        root.getValue("data_directory", root::resolvePath),
        readListeners(root, role),
        readUpstreams(root, role),
        role == Role.STORE ? readRaft(root.getTable("raft"), name, region) : null,
        readKeys(root.getTable("keys")),
        readCapacity(root.getTable("capacity")),
        BucketConfig.readOptionalTable(root));
  }

  /**
   * Returns whether a {@code regions} table has {@code min_round_trip_ms}, which existing files may
   * have and which has no effect.
   */
  public static boolean readObsoleteRegions(TomlTable root) {
    List<TomlTable> tables = root.getTables("regions");
    tables.forEach(table -> table.allowKeys("region", "min_round_trip_ms"));
    return tables.stream().anyMatch(table -> table.hasKey("min_round_trip_ms"));
  }

  /** Reads a {@code capacity} table, which topology files have too. */
  public static Capacity readCapacity(TomlTable table) {
    table.allowKeys("cache_memory", "cache_disk", "disk_reserve", "warm_git_trees");
    return new Capacity(
        table.findValue("cache_memory", Values::parseSize).orElse(null),
        table.findValue("cache_disk", Values::parseSize).orElse(null),
        table.findValue("disk_reserve", Values::parseSize).orElse(null),
        table.isTrue("warm_git_trees"));
  }

  private static Listeners readListeners(TomlTable root, Role role) {
    TomlTable table = root.getTable("listen").allowKeys("http", "tls", "socket");
    HostPort http = table.findValue("http", HostPort::parse).orElse(null);
    HostPort tls = table.findValue("tls", HostPort::parse).orElse(null);
    Path socket = table.findValue("socket", table::resolvePath).orElse(null);
    if (http != null && !http.isLoopback()) {
      throw table.createError("http", "plain HTTP is allowed on loopback only; use listen.tls");
    }
    if (socket != null && !Values.isValidSocketPath(socket)) {
      throw table.createError(
          "socket", "the absolute path exceeds " + Values.MAX_SOCKET_PATH_BYTES + " bytes");
    }
    if (tls == null && role != Role.HOST) {
      throw table.createError("tls", "the downstream tier connects to this listener");
    }
    if (http == null && tls == null && socket == null) {
      throw root.createError("listen", "expected at least one of http, tls and socket");
    }
    if (http != null && tls != null && http.equals(tls)) {
      throw table.createError("tls", "listen.http has the same address");
    }
    return new Listeners(http, tls, socket);
  }

  private static List<URI> readUpstreams(TomlTable root, Role role) {
    List<URI> upstreams = root.getValues("upstreams", Values::parseNodeUrl);
    if (role == Role.STORE && !upstreams.isEmpty()) {
      throw root.createError("upstreams", "a store has no upstream");
    }
    if (role != Role.STORE && upstreams.isEmpty()) {
      throw root.createError("upstreams", "a cache needs at least one upstream URL");
    }
    if (Set.copyOf(upstreams).size() != upstreams.size()) {
      throw root.createError("upstreams", "a URL is listed twice");
    }
    return upstreams;
  }

  private static KeyFiles readKeys(TomlTable table) {
    table.allowKeys("key_store", "ca_certificate", "token_keys");
    return new KeyFiles(
        table.getValue("key_store", table::resolvePath),
        table.getValue("ca_certificate", table::resolvePath),
        table.getValue("token_keys", table::resolvePath));
  }

  private static Raft readRaft(TomlTable table, String nodeName, int nodeRegion) {
    table.allowKeys("listen", "key_store", "trust_store", "stores", "lost_stores", "leader_region");
    List<StorePeer> stores = new ArrayList<>();
    Set<String> names = new HashSet<>();
    Set<HostPort> addresses = new HashSet<>();
    for (TomlTable entry : table.getTables("stores")) {
      entry.allowKeys("name", "raft_address", "url", "region");
      StorePeer store =
          new StorePeer(
              entry.getValue("name", Values::parseName),
              entry.getValue("raft_address", HostPort::parseDestination),
              entry.getValue("url", Values::parseNodeUrl),
              entry.findValue("region", Values::parseRegion).orElse(nodeRegion));
      if (!names.add(store.name())) {
        throw entry.createError("name", "another store has this name");
      }
      if (!addresses.add(store.raftAddress())) {
        throw entry.createError("raft_address", "another store has this address");
      }
      stores.add(store);
    }
    if (!names.contains(nodeName)) {
      throw table.createError("stores", "expected an entry for this store, name=" + nodeName);
    }
    List<String> lostStores = table.getValues("lost_stores", text -> text);
    if (table
        .getValues("lost_stores", text -> Values.parseName(text.replaceFirst("#[0-9]{1,9}$", "")))
        .contains(nodeName)) {
      throw table.createError("lost_stores", "expected names of other stores");
    }
    return new Raft(
        table.getValue("listen", HostPort::parse),
        table.getValue("key_store", table::resolvePath),
        table.getValue("trust_store", table::resolvePath),
        stores,
        lostStores,
        table.findValue("leader_region", Values::parseRegion).orElse(null));
  }
}
