package dev.piton.server;

import dev.piton.api.HistoryId;
import dev.piton.client.HttpTransport;
import dev.piton.config.ConfigException;
import dev.piton.config.DataDirectory;
import dev.piton.config.NodeConfig;
import dev.piton.config.ReloadingFile;
import dev.piton.config.Role;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.SupersededException;
import dev.piton.model.PitonException;
import dev.piton.security.TlsContexts;
import dev.piton.server.access.HostEnrollment;
import dev.piton.server.access.JoinOptions;
import dev.piton.server.admission.AdmissionLimits;
import dev.piton.server.store.SpaceRecovery;
import dev.piton.server.store.StoreRecovery;
import dev.piton.server.store.StoreRestorer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node of any role. */
public final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  /** Data that is damaged again this soon points at the disk, which another copy would not cure. */
  private static final Duration MIN_RECOVERY_INTERVAL = Duration.ofSeconds(10);

  private static final Duration RELOAD_INTERVAL = Duration.ofMillis(500);

  private final Supplier<NodeConfig> configSource;
  private final @Nullable HostEnrollment enrollment;
  private final SSLContext tlsContext;
  private final HttpTransport transport;
  private final HostRoutes hostRoutes;
  private final NodeTokenKeys tokenKeys;

  /** The configuration of the start, with the current peers. */
  private NodeConfig config;

  private NodeConfig lastReadConfig;

  private Node(
      Supplier<NodeConfig> configSource,
      @Nullable HostEnrollment enrollment,
      NodeConfig config,
      SSLContext tlsContext,
      HttpTransport transport,
      HostRoutes hostRoutes) {
    this.hostRoutes = config.role() == Role.HOST ? hostRoutes : HostRoutes.NONE;
    this.configSource = configSource;
    this.enrollment = enrollment;
    this.config = config;
    this.lastReadConfig = config;
    this.tlsContext = tlsContext;
    this.transport = transport;
    tokenKeys = new NodeTokenKeys(config);
    transport.setRevocationTracker(tokenKeys);
    this.hostRoutes.useRevokedKeyIds(tokenKeys.getVerifier()::readRevokedKeyIds);
  }

  /**
   * Serves until the calling thread is interrupted, then drains and returns.
   *
   * @param launcher the distribution's {@code bin/piton}, whose jobs warm up a host
   * @throws IOException if the node cannot start or cannot continue
   */
  public static void runNode(
      ReloadingFile<NodeConfig> configFile, HostRoutes hostRoutes, Path launcher)
      throws IOException {
    NodeConfig config = configFile.getValue();
    SSLContext tlsContext = TlsContexts.createNodeContext(config.keys());
    runWithTransport(
        tlsContext,
        transport -> {
          Node node =
              new Node(
                  configFile::reloadIfChanged, null, config, tlsContext, transport, hostRoutes);
          if (config.role() == Role.STORE) {
            node.discardUnmarkedState();
            try (DataDirectory directory = DataDirectory.open(config)) {
              StoreRestorer.checkNoIncompleteRestore(directory.getStateDirectory());
              node.runStore(directory.getStateDirectory());
            }
          } else {
            node.runCache(launcher);
          }
        });
  }

  /** As {@link #runNode}, for a host that has no node directory. */
  public static void runJoinedHost(JoinOptions options, HostRoutes hostRoutes, Path launcher)
      throws IOException {
    SSLContext tlsContext = TlsContexts.createJoinContext(options.caFile());
    runWithTransport(
        tlsContext,
        transport -> {
          try (HostEnrollment enrollment = new HostEnrollment(options, transport)) {
            enrollment.join();
            new Node(
                    enrollment::getConfig,
                    enrollment,
                    enrollment.getConfig(),
                    tlsContext,
                    transport,
                    hostRoutes)
                .runCache(launcher);
          }
        });
  }

  @FunctionalInterface
  private interface NodeTask {
    void runTask(HttpTransport transport) throws IOException, InterruptedException;
  }

  private static void runWithTransport(SSLContext tlsContext, NodeTask task) throws IOException {
    try (HttpTransport transport =
        new HttpTransport(
            tlsContext, HttpTransport.ReceiveWindows.ofHeap(Runtime.getRuntime().maxMemory()))) {
      task.runTask(transport);
    } catch (InterruptedException e) {
      LOG.info("interrupted before the node had started or drained");
    } catch (IOException | UncheckedIOException e) {
      if (!isCausedByInterrupt(e)) {
        throw e;
      }
      LOG.info("interrupted before the node had started");
    }
    LOG.info("stopped");
  }

  /** Recovery syncs files, and an interrupt closes the channel that it is using. */
  private static boolean isCausedByInterrupt(@Nullable Throwable failure) {
    return failure instanceof InterruptedException
        || failure instanceof ClosedByInterruptException
        || (failure != null && isCausedByInterrupt(failure.getCause()));
  }

  private void runCache(Path launcher) throws IOException, InterruptedException {
    try (DataDirectory directory = openCacheDirectory();
        HostWarmUp warmUp = new HostWarmUp(config, hostRoutes, launcher)) {
      CacheBackend backend = openCache(directory, HistoryId.NONE, warmUp);
      if (directory != null) {
        warmUp.start();
      }
      try (ApiServer server = startCacheServer(backend, warmUp.observeRoutes())) {
        reportStatus(backend);
        CacheHistory history = backend.getHistory();
        while (serveUntilStopped(backend, server, history.getReplacement())) {
          HistoryId restoredId = history.getReplacement().join();
          LOG.warn("dropping the cache, since the stores were restored as history={}", restoredId);
          backend.evictMemory();
          backend.close();
          history.awaitRecord();
          backend = openCache(directory, restoredId, warmUp);
          history = backend.getHistory();
          backend.awaitClusterTime();
          server.replaceBackend(backend);
          reportStatus(backend);
        }
      } finally {
        backend.close();
      }
    }
  }

  private void reportStatus(CacheBackend backend) {
    if (enrollment != null) {
      backend.reportTo(enrollment);
    }
  }

  private CacheBackend openCache(
      @Nullable DataDirectory directory, HistoryId replacementId, HostWarmUp warmUp) {
    CacheHistory history = CacheHistory.createInMemory(replacementId);
    Path stateDirectory = null;
    try {
      if (directory != null) {
        history = CacheHistory.open(directory.getStateDirectory(), config.epoch(), replacementId);
        stateDirectory = directory.getStateDirectory();
      }
    } catch (IOException | UncheckedIOException e) {
      logUnusableDisk(e);
    }
    ClusterClock clock =
        new ClusterClock(stateDirectory == null ? null : stateDirectory.resolveSibling("clock"));
    CacheBackend backend =
        CacheBackend.open(
            config,
            stateDirectory,
            history,
            clock,
            transport,
            () -> !warmUp.delaysReadiness() && tokenKeys.hasValidKey());
    if (config.role() == Role.REGION) {
      backend.acceptJoins(tokenKeys.getVerifier());
    }
    hostRoutes.useCache(backend.getRepository());
    return backend;
  }

  /** Returns null if the disk is unusable, since a cache can serve from memory alone. */
  private @Nullable DataDirectory openCacheDirectory() {
    try {
      return DataDirectory.open(config);
    } catch (IOException | UncheckedIOException e) {
      logUnusableDisk(e);
      return null;
    }
  }

  private void logUnusableDisk(Exception cause) {
    LOG.error(
        "cannot open data_directory={}; caching in memory only until the next start: {}",
        config.dataDirectory(),
        cause.toString());
  }

  /** An only store keeps its state, and fails to open its directory. */
  private void discardUnmarkedState() throws IOException, InterruptedException {
    if (config.getRaft().stores().size() == 1) {
      return;
    }
    try (DataDirectory directory =
        DataDirectory.lockIfMarkerIsDamaged(config.dataDirectory()).orElse(null)) {
      if (directory != null) {
        StoreRecovery.discardUnmarkedState(
            this::reloadConfig, directory.getStateDirectory(), transport);
      }
    }
  }

  private void runStore(Path stateDirectory) throws IOException, InterruptedException {
    SpaceRecovery.finishDeletion(stateDirectory);
    Instant lastRecovery = Instant.MIN;
    boolean mayRetryStart = true;
    while (true) {
      CompletableFuture<Throwable> failure = new CompletableFuture<>();
      try (Backend backend =
              StoreBackend.open(
                  config, stateDirectory, transport, tokenKeys::hasValidKey, failure::complete);
          ApiServer server = startServer(backend, hostRoutes)) {
        mayRetryStart = false;
        if (!serveUntilStopped(backend, server, failure)) {
          return;
        }
        Throwable cause = failure.join();
        LOG.error("the store cannot continue", cause);
        throw cause instanceof CorruptLogException corruption
            ? corruption
            : new IOException("the store cannot continue: " + cause.getMessage(), cause);
      } catch (CorruptLogException e) {
        StoreRecovery.repairLogFiles(config, stateDirectory);
        if (mayRetryStart) { // The damage may have been in those files alone.
          LOG.warn("starting again after checking the log's small files: {}", e.getMessage());
          mayRetryStart = false;
          continue;
        }
        if (lastRecovery.plus(MIN_RECOVERY_INTERVAL).isAfter(Instant.now())) {
          throw e;
        }
        StoreRecovery.discardState(this::reloadConfig, stateDirectory, transport, e);
        lastRecovery = Instant.now();
      } catch (IOException e) {
        if (e.getCause() instanceof SpaceRecovery.StateTooLargeException proof) {
          proof.deleteState(stateDirectory);
        } else if (!(e.getCause() instanceof SupersededException)) {
          StoreRecovery.awaitFreeSpace(config, stateDirectory, transport, e);
        }
      }
    }
  }

  private ApiServer startCacheServer(CacheBackend backend, HostRoutes routes)
      throws IOException, InterruptedException {
    backend.awaitClusterTime();
    return startServer(backend, routes);
  }

  private ApiServer startServer(Backend backend, HostRoutes routes) throws IOException {
    ApiServer server =
        new ApiServer(
            config,
            tlsContext,
            tokenKeys.getVerifier(),
            backend,
            AdmissionLimits.ofThisMachine(),
            routes);
    LOG.info("serving role={} {}", config.role().getWireName(), config.listeners());
    return server;
  }

  /** Returns true once {@code failure} is done, or false after an interrupt and a drain. */
  private boolean serveUntilStopped(Backend backend, ApiServer server, CompletableFuture<?> failure)
      throws IOException, InterruptedException {
    try {
      waitForFailure(backend, server, failure);
      return true;
    } catch (ExecutionException e) {
      throw new IOException("the node cannot continue", e);
    } catch (InterruptedException e) {
      LOG.info("draining");
      backend.prepareShutdown();
      server.drainRequests(DRAIN_TIMEOUT);
      tokenKeys.saveRevocations();
      return false;
    }
  }

  private void waitForFailure(Backend backend, ApiServer server, CompletableFuture<?> failure)
      throws ExecutionException, InterruptedException {
    if (isJvmShuttingDown()) {
      throw new InterruptedException("a library consumed the interrupt while the node started");
    }
    while (true) {
      try {
        failure.get(RELOAD_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException _) {
        server.abortOverdueRequests(backend.getDiskStallTime());
        tokenKeys.saveRevocations();
        backend.runPeriodicTasks();
        reloadPeers(backend::updatePeers);
      }
    }
  }

  private static boolean isJvmShuttingDown() {
    try {
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return false;
    } catch (IllegalStateException shutdownInProgress) {
      return true;
    }
  }

  private NodeConfig reloadConfig() {
    reloadPeers(_ -> {});
    return config;
  }

  private void reloadPeers(Consumer<NodeConfig> peerUpdater) {
    NodeConfig newConfig = configSource.get();
    if (newConfig.equals(lastReadConfig)) {
      return;
    }
    lastReadConfig = newConfig;
    if (newConfig.name().equals(config.name()) && !newConfig.epoch().equals(config.epoch())) {
      // Its state, connections and trusted authority all belong to the history that was replaced.
      throw new ConfigException(
          config.dataDirectory(),
          "has the state of epoch=%s, but the configuration now has epoch=%s; start the node again"
              .formatted(config.epoch(), newConfig.epoch()));
    }
    // The peers in another node's file must not replace the right ones.
    if (newConfig.name().equals(config.name()) && newConfig.role() == config.role()) {
      NodeConfig reloadedConfig = config.withReloadedKeysOf(newConfig);
      try {
        peerUpdater.accept(reloadedConfig);
        config = reloadedConfig;
      } catch (IllegalArgumentException | PitonException e) {
        LOG.warn("keeping the previous peers: {}", e.getMessage());
        return;
      }
    }
    if (!config.equals(newConfig)) {
      LOG.warn("the configuration has changes that take effect only after a restart");
    }
  }
}
