package dev.piton.config;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One node's configuration, validated by {@link NodeConfigFile#read}. All paths are absolute.
 *
 * @param epoch identifies the cluster's incarnation; a restore starts a new one
 * @param upstreams the upstream nodes; empty on a store
 * @param raft present on a store only
 * @param bucket present on a store with a continuous backup only
 */
public record NodeConfig(
    String name,
    Role role,
    int region,
    String epoch,
    Path dataDirectory,
    Listeners listeners,
    List<URI> upstreams,
    @Nullable Raft raft,
    KeyFiles keys,
    Capacity capacity,
    @Nullable BucketConfig bucket) {
  public NodeConfig(
      String name,
      Role role,
      int region,
      String epoch,
      Path dataDirectory,
      Listeners listeners,
      List<URI> upstreams,
      @Nullable Raft raft,
      KeyFiles keys,
      Capacity capacity) {
    this(
        name, role, region, epoch, dataDirectory, listeners, upstreams, raft, keys, capacity, null);
  }

  public NodeConfig {
    upstreams = List.copyOf(upstreams);
  }

  /**
   * The endpoints that serve the API; at least one is present.
   *
   * @param http plain HTTP, always on loopback
   * @param tls HTTPS for clients with a token, and mutual TLS for nodes
   * @param socket a Unix socket
   */
  public record Listeners(@Nullable HostPort http, @Nullable HostPort tls, @Nullable Path socket) {}

  /**
   * The node's key material.
   *
   * @param optionalKeyStore PKCS12: the node's private key and certificate; null on a joined host
   * @param caCertificate PEM: the authority that signs node certificates
   * @param tokenKeys JSON Web Key Set: the public keys that verify tokens
   */
  public record KeyFiles(@Nullable Path optionalKeyStore, Path caCertificate, Path tokenKeys) {
    public Path keyStore() {
      return requireNonNull(optionalKeyStore, "a joined host has no key store");
    }

    /** Has a file for each epoch in which a store had a history. It outlasts the data directory. */
    public Path getStartedEpochsDirectory() {
      return keyStore().resolveSibling("started-epochs");
    }
  }

  /**
   * A store's consensus settings.
   *
   * @param listen the address to bind, which may differ from the one that peers connect to
   * @param keyStore PKCS12: the store's Raft key and certificate
   * @param trustStore PKCS12: the Raft authority, which signs for stores only
   * @param stores every store, this one included
   * @param lostStores the operator's override: stores that are permanently lost, for which recovery
   *     does not wait. It restores a leader when too few stores remain to pass the recovery gate.
   *     Empty by default, because a write is lost if such a store held its last copy. See
   *     journal/recovery-gate.md
   * @param leaderRegion the region to which leadership moves while it has a healthy voter; null
   *     leaves the leader where it was elected
   */
  public record Raft(
      HostPort listen,
      Path keyStore,
      Path trustStore,
      List<StorePeer> stores,
      List<String> lostStores,
      @Nullable Integer leaderRegion) {
    public Raft {
      lostStores = List.copyOf(lostStores);
      stores = List.copyOf(stores);
    }
  }

  /**
   * How to reach a store.
   *
   * @param url its TLS listener, to which followers forward writes while it leads
   */
  public record StorePeer(String name, HostPort raftAddress, URI url, int region) {}

  /**
   * Explicit sizes. An absent one is derived from the machine by {@link NodeConfig}'s getters.
   *
   * @param warmsGitTrees whether a cache builds the tip's Git trees ahead, so that its first
   *     blobless clone of the plain URL is as fast as later ones. Off by default: it takes 220 MB
   *     for 3 million files, and fixes the Git ids before an operator can anchor them. Turn it on
   *     for region caches that serve such clones. See journal/git-fetch.md
   */
  public record Capacity(
      @Nullable Long cacheMemoryBytes,
      @Nullable Long cacheDiskBytes,
      @Nullable Long diskReserveBytes,
      boolean warmsGitTrees) {
    public static final Capacity DEFAULT = new Capacity(null, null, null);

    public Capacity(
        @Nullable Long cacheMemoryBytes,
        @Nullable Long cacheDiskBytes,
        @Nullable Long diskReserveBytes) {
      this(cacheMemoryBytes, cacheDiskBytes, diskReserveBytes, false);
    }
  }

  /** Returns the Raft settings of a store. */
  public Raft getRaft() {
    if (raft == null) {
      throw new IllegalStateException("role=" + role.getWireName() + " has no Raft settings");
    }
    return raft;
  }

  /** Defaults to a quarter of the heap. */
  public long getCacheMemoryBytes() {
    Long configured = capacity.cacheMemoryBytes();
    return configured != null ? configured : Runtime.getRuntime().maxMemory() / 4;
  }

  /** Defaults to half of the file system, or a tenth on a host, whose jobs need the rest. */
  public long getCacheDiskBytes() {
    Long configured = capacity.cacheDiskBytes();
    return configured != null ? configured : getFileSystemBytes() / (role == Role.HOST ? 10 : 2);
  }

  /** The free space below which a store rejects writes. Defaults to 2%, at most 2 GiB. */
  public long getDiskReserveBytes() {
    Long configured = capacity.diskReserveBytes();
    return configured != null ? configured : Math.min(getFileSystemBytes() / 50, 2L << 30);
  }

  /** Returns a copy with the keys of {@code other} that a running node reloads. */
  public NodeConfig withReloadedKeysOf(NodeConfig other) {
    return raft != null && other.raft != null
        ? withRaft(other.raft.stores(), other.raft.leaderRegion())
        : withUpstreams(other.upstreams);
  }

  public NodeConfig withCapacity(Capacity newCapacity) {
    return new NodeConfig(
        name,
        role,
        region,
        epoch,
        dataDirectory,
        listeners,
        upstreams,
        raft,
        keys,
        newCapacity,
        bucket);
  }

  public NodeConfig withBucket(@Nullable BucketConfig newBucket) {
    return new NodeConfig(
        name,
        role,
        region,
        epoch,
        dataDirectory,
        listeners,
        upstreams,
        raft,
        keys,
        capacity,
        newBucket);
  }

  public NodeConfig withUpstreams(List<URI> newUpstreams) {
    return new NodeConfig(
        name,
        role,
        region,
        epoch,
        dataDirectory,
        listeners,
        newUpstreams,
        raft,
        keys,
        capacity,
        bucket);
  }

  /** Returns a copy of a store's configuration with {@code mapper} applied to every store. */
  public NodeConfig withStores(UnaryOperator<StorePeer> mapper) {
    return withStores(getRaft().stores().stream().map(mapper).toList());
  }

  public NodeConfig withStores(List<StorePeer> stores) {
    return withRaft(stores, getRaft().leaderRegion());
  }

  public NodeConfig withLeaderRegion(@Nullable Integer leaderRegion) {
    return withRaft(getRaft().stores(), leaderRegion);
  }

  private NodeConfig withRaft(List<StorePeer> stores, @Nullable Integer leaderRegion) {
    Raft old = getRaft();
    Raft newRaft =
        new Raft(
            old.listen(), old.keyStore(), old.trustStore(), stores, old.lostStores(), leaderRegion);
    return new NodeConfig(
        name,
        role,
        region,
        epoch,
        dataDirectory,
        listeners,
        upstreams,
        newRaft,
        keys,
        capacity,
        bucket);
  }

  private long getFileSystemBytes() {
    // The data directory may not exist yet; getTotalSpace is 0 for an absent path.
    for (Path path = dataDirectory; path != null; path = path.getParent()) {
      long totalBytes = path.toFile().getTotalSpace();
      if (totalBytes > 0) {
        return totalBytes;
      }
    }
    throw new ConfigException(dataDirectory, "the size of its file system is unknown");
  }
}
