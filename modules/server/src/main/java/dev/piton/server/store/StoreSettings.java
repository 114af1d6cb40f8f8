package dev.piton.server.store;

import dev.piton.config.NodeConfig;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.TlsOptions;
import dev.piton.consensus.Voter;
import dev.piton.security.KeyStores;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Derives a store's directories and log options from its configuration. */
public final class StoreSettings {
  private StoreSettings() {}

  public static Path getDatabaseDirectory(Path stateDirectory) {
    return stateDirectory.resolve("database");
  }

  /** Holds temporary databases, which a store deletes at its start. */
  public static Path getCheckpointsDirectory(Path stateDirectory) {
    return stateDirectory.resolve("checkpoints");
  }

  public static List<Voter> listConfiguredVoters(NodeConfig config) {
    return config.getRaft().stores().stream()
        .map(peer -> new Voter(peer.name(), peer.raftAddress().host(), peer.raftAddress().port()))
        .toList();
  }

  /** Returns the options of a replica that only continues a log. */
  public static ReplicatedLogOptions createLogOptions(NodeConfig config, Path stateDirectory) {
    return createLogOptions(config, stateDirectory, () -> false);
  }

  public static ReplicatedLogOptions createLogOptions(
      NodeConfig config, Path stateDirectory, BooleanSupplier mayBeginLog) {
    NodeConfig.Raft raft = config.getRaft();
    return new ReplicatedLogOptions(
        getLogDirectory(stateDirectory),
        config.name(),
        new InetSocketAddress(raft.listen().host(), raft.listen().port()),
        listConfiguredVoters(config),
        new TlsOptions(raft.keyStore(), raft.trustStore(), KeyStores.PASSWORD),
        Set.copyOf(raft.lostStores()),
        ReplicatedLogOptions.DEFAULT_ELECTION_TIMEOUT,
        ReplicatedLogOptions.DEFAULT_SNAPSHOT_THRESHOLD_BYTES,
        mayBeginLog);
  }

  static Path getLogDirectory(Path stateDirectory) {
    return stateDirectory.resolve("raft");
  }
}
