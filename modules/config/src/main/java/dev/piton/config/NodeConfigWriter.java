package dev.piton.config;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.piton.config.NodeConfig.Raft;
import dev.piton.config.NodeConfig.StorePeer;
import dev.piton.io.AtomicFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.StringNode;

/**
 * Writes the file that {@link NodeConfigFile} reads, laid out in sections for an operator to edit.
 * A path under the file's directory is written relative to it, so the directory can be copied.
 */
public final class NodeConfigWriter {
  private final StringBuilder text = new StringBuilder();
  private final Path file;

  private NodeConfigWriter(Path file) {
    this.file = file.toAbsolutePath().normalize();
  }

  /** Replaces {@code file} atomically. */
  public static void write(NodeConfig config, Path file) throws IOException {
    AtomicFiles.writeText(file, format(config, file), AtomicFiles.PUBLIC);
  }

  public static String format(NodeConfig config, Path file) {
    NodeConfigWriter writer = new NodeConfigWriter(file);
    writer.appendConfig(config);
    return writer.text.toString();
  }

  private void appendConfig(NodeConfig config) {
    appendEntry("name", config.name());
    appendEntry("role", config.role().getWireName());
    appendEntry("region", config.region());
    appendEntry("epoch", config.epoch());
    appendEntry("data_directory", config.dataDirectory());
    appendEntry("upstreams", config.upstreams().isEmpty() ? null : config.upstreams());
    text.append("\n[listen]\n");
    appendEntry("http", config.listeners().http());
    appendEntry("tls", config.listeners().tls());
    appendEntry("socket", config.listeners().socket());
    text.append("\n[keys]\n");
    appendEntry("key_store", config.keys().keyStore());
    appendEntry("ca_certificate", config.keys().caCertificate());
    appendEntry("token_keys", config.keys().tokenKeys());
    text.append("\n[capacity]\n");
    appendEntry("cache_memory", Values.formatSize(config.capacity().cacheMemoryBytes()));
    appendEntry("cache_disk", Values.formatSize(config.capacity().cacheDiskBytes()));
    appendEntry("disk_reserve", Values.formatSize(config.capacity().diskReserveBytes()));
    appendEntry("warm_git_trees", config.capacity().warmsGitTrees() ? true : null);
    BucketConfig bucket = config.bucket();
    if (bucket != null) {
      text.append("\n[bucket]\n");
      appendEntry("url", bucket.formatUrl());
      appendEntry("endpoint", bucket.endpoint());
      appendEntry("region", bucket.region());
      appendEntry("credentials_file", bucket.credentialsFile());
      appendEntry("evict", bucket.evicts() ? true : null);
      appendEntry("retention_days", bucket.retentionDays());
    }
    if (config.role() == Role.STORE) {
      appendRaft(config.getRaft(), config.region());
    }
  }

  private void appendRaft(Raft raft, int nodeRegion) {
    text.append("\n[raft]\n");
    appendEntry("listen", raft.listen());
    appendEntry("key_store", raft.keyStore());
    appendEntry("trust_store", raft.trustStore());
    appendEntry("lost_stores", raft.lostStores().isEmpty() ? null : raft.lostStores());
    appendEntry("leader_region", raft.leaderRegion());
    for (StorePeer store : raft.stores()) {
      text.append("\n[[raft.stores]]\n");
      appendEntry("name", store.name());
      appendEntry("raft_address", store.raftAddress());
      appendEntry("url", store.url());
      appendEntry("region", store.region() == nodeRegion ? null : store.region());
    }
  }

  private void appendEntry(String key, @Nullable Object value) {
    if (value != null) {
      text.append(key).append(" = ").append(formatValue(value)).append('\n');
    }
  }

  private String formatValue(Object value) {
    Path directory = requireNonNull(file.getParent());
    return switch (value) {
      case Number _, Boolean _ -> value.toString();
      case List<?> list -> list.stream().map(this::formatValue).collect(joining(", ", "[", "]"));
      case Path path when path.startsWith(directory) && !path.equals(directory) ->
          formatValue(directory.relativize(path).toString());
      // A JSON string is a TOML basic string.
      default -> StringNode.valueOf(value.toString()).toString();
    };
  }
}
