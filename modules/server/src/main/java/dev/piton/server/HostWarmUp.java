package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Deadline;
import dev.piton.api.HistoryId;
import dev.piton.api.Repository;
import dev.piton.api.Scope;
import dev.piton.api.query.Queries;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.config.HostPort;
import dev.piton.config.NodeConfig;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.security.CertificateAuthority;
import dev.piton.security.NodeIdentity;
import dev.piton.security.TlsContexts;
import dev.piton.security.TokenIssuer;
import dev.piton.security.TokenVerifier;
import dev.piton.server.admission.AdmissionLimits;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.http.Route;
import dev.piton.server.observability.Meters;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile a host's request paths before the host reports that it is ready. Jobs of the
 * real launcher run against a second host cache in this process, whose upstream serves a {@link
 * SampleRepository} over TLS on loopback. Both have temporary keys and their own counters, and
 * share only code with the real host. The warm-up continues after readiness, until the real host
 * has a job.
 */
final class HostWarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HostWarmUp.class);

  /**
   * The longest that readiness waits. With several cores it is 0, which skips the warm-up: the
   * compiler then runs beside the first jobs. Set it on a machine whose jobs fill all its cores.
   */
  private static final Duration TIMEOUT =
      Duration.ofSeconds(
          Long.getLong(
              "piton.warmUpSeconds", Runtime.getRuntime().availableProcessors() == 1 ? 20 : 0));

  /** Above the 32 calls after which {@code resident-few-cores.options} compiles a method. */
  private static final int ROUND_COUNT = 50;

  /** These load the classes, and compile what runs once per file, which is most of the gain. */
  private static final int READY_ROUND_COUNT = 12;

  /** Less than the sample, so that eviction runs too. */
  private static final long CACHE_MEMORY_BYTES = 2 << 20;

  private static final long MAX_CACHE_DISK_BYTES = 64 << 20;
  private static final Duration KEY_VALIDITY = Duration.ofDays(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
  private static final String NAME = "warm-up";
  private static final String LOOPBACK_ADDRESS = "127.0.0.1";

  private final NodeConfig config;
  private final HostRoutes hostRoutes;
  private final Path launcher;
  private final Path directory;
  private final Deadline deadline = Deadline.after(TIMEOUT);
  private final SampleRepository sample = new SampleRepository();
  private final Thread thread = Thread.ofPlatform().name(NAME).daemon().unstarted(this::runWarmUp);
  private volatile int finishedRoundCount;
  private volatile boolean hasRealJob;

  HostWarmUp(NodeConfig config, HostRoutes hostRoutes, Path launcher) {
    this.launcher = launcher;
    this.config = config;
    this.hostRoutes = hostRoutes;
    this.directory = config.dataDirectory().resolve(NAME);
  }

  /** Does nothing unless the node is a host with a socket. The caller has locked its directory. */
  void start() {
    if (config.role() == Role.HOST && config.listeners().socket() != null && TIMEOUT.isPositive()) {
      thread.start();
    }
  }

  boolean delaysReadiness() {
    return thread.isAlive() && !deadline.isExpired() && finishedRoundCount < READY_ROUND_COUNT;
  }

  /** Returns the routes for the real host, whose jobs this must know of. */
  HostRoutes observeRoutes() {
    return new HostRoutes() {
      @Override
      public List<Route> createRoutes(Repository repository, Queries queries) {
        return hostRoutes.createRoutes(repository, queries).stream()
            .map(route -> route.withPrologue(() -> hasRealJob = true))
            .toList();
      }

      @Override
      public void addMetrics(Meters meters) {
        hostRoutes.addMetrics(meters);
      }
    };
  }

  private void runWarmUp() {
    long startNanos = System.nanoTime();
    try {
      // A killed node leaves the directory behind.
      FileOperations.deleteRecursively(directory);
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      try {
        serveSample();
      } finally {
        FileOperations.deleteRecursively(directory);
      }
      LOG.info(
          "warmed up: round_count={} duration_ms={}",
          finishedRoundCount,
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    } catch (InterruptedException _) {
      LOG.info("interrupted during the warm-up");
    } catch (IOException | RuntimeException e) {
      LOG.warn("the warm-up failed, so the first jobs will be slower: {}", e.toString());
    }
  }

  private void serveSample() throws IOException, InterruptedException {
    TokenIssuer issuer = TokenIssuer.create();
    String token = issuer.issueToken(NAME, Scope.READ, Instant.now().plus(KEY_VALIDITY));
    NodeConfig.KeyFiles keys = createKeys(issuer);
    SSLContext tlsContext = TlsContexts.createNodeContext(keys);
    HostPort upstreamAddress = allocateAddress();
    // Not in the directory, whose path may be too long for a socket.
    Path socket = Path.of(config.listeners().socket() + ".warm");
    NodeConfig upstreamConfig =
        createConfig(new NodeConfig.Listeners(null, upstreamAddress, null), keys);
    NodeConfig hostConfig =
        createConfig(new NodeConfig.Listeners(null, null, socket), keys)
            .withUpstreams(List.of(upstreamAddress.toUrl("https")));
    TokenVerifier verifier = new TokenVerifier(keys.tokenKeys());
    AdmissionLimits limits = AdmissionLimits.ofThisMachine();
    try (ApiServer _ =
            new ApiServer(
                upstreamConfig,
                tlsContext,
                verifier,
                new SampleBackend(upstreamConfig, sample),
                limits,
                HostRoutes.NONE);
        HttpTransport transport = new HttpTransport(tlsContext);
        Backend cache =
            trustEmptyPolicy(
                CacheBackend.open(
                    hostConfig,
                    Files.createDirectory(directory.resolve("cache")),
                    CacheHistory.createInMemory(HistoryId.NONE),
                    new ClusterClock(null),
                    transport,
                    () -> false));
        ApiServer _ = new ApiServer(hostConfig, tlsContext, verifier, cache, limits, hostRoutes);
        PitonClient client =
            new PitonClient(ClientOptions.of("unix://" + socket, token), transport);
        InputStream metrics = client.openStream("/metrics")) {
      metrics.transferTo(OutputStream.nullOutputStream());
      runRounds("unix://" + socket, token);
    }
  }

  private static CacheBackend trustEmptyPolicy(CacheBackend cache) {
    cache.trustEmptyPolicy();
    return cache;
  }

  private NodeConfig.KeyFiles createKeys(TokenIssuer issuer) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create(directory.resolve("ca.p12"), NAME);
    Path keyStore = directory.resolve("node.p12");
    authority.issueKeyStore(
        keyStore,
        new NodeIdentity(NAME, Role.HOST),
        List.of(LOOPBACK_ADDRESS),
        Instant.now().plus(KEY_VALIDITY));
    return new NodeConfig.KeyFiles(
        keyStore,
        Files.writeString(directory.resolve("ca.pem"), authority.formatCertificatePem()),
        Files.writeString(directory.resolve("token-keys.json"), issuer.formatPublicKeys()));
  }

  private static HostPort allocateAddress() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.ofLiteral(LOOPBACK_ADDRESS))) {
      return new HostPort(LOOPBACK_ADDRESS, probe.getLocalPort());
    }
  }

  private NodeConfig createConfig(NodeConfig.Listeners listeners, NodeConfig.KeyFiles keys) {
    return new NodeConfig(
        NAME,
        Role.HOST,
        config.region(),
        NAME,
        directory,
        listeners,
        List.of(),
        null,
        keys,
        new NodeConfig.Capacity(
            CACHE_MEMORY_BYTES, Math.min(config.getCacheDiskBytes(), MAX_CACHE_DISK_BYTES), null));
  }

  private void runRounds(String url, String token) throws IOException, InterruptedException {
    // Outside its distribution, the launcher cannot fall back to a daemon or a JVM.
    String program =
        Files.copy(launcher, Files.createDirectory(directory.resolve("bin")).resolve("piton"))
            .toString();
    ProcessBuilder builder =
        new ProcessBuilder()
            .directory(directory.toFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    builder.environment().clear();
    builder.environment().put("PITON_URL", url);
    builder.environment().put("PITON_TOKEN", token);
    sample.addModule(0);
    for (int round = 1; round <= (hasRealJob ? READY_ROUND_COUNT : ROUND_COUNT); round++) {
      sample.addModule(round);
      // The cache holds the previous module and misses the new one.
      String oldModule = SampleRepository.formatModulePath(round - 1);
      String newModule = SampleRepository.formatModulePath(round);
      String file = SampleRepository.formatFilePath(round - round % 2, 0);
      List<List<String>> commands =
          List.of(
              List.of(program, "cat", file),
              List.of(program, "blame", file),
              List.of(program, "checkout", "job-" + round, oldModule, newModule));
      if (!runJobs(builder, commands)) {
        return;
      }
      finishedRoundCount = round;
    }
  }

  /** Runs {@code commands} concurrently, and returns false if the deadline came first. */
  private boolean runJobs(ProcessBuilder builder, List<List<String>> commands)
      throws IOException, InterruptedException {
    List<Process> jobs = new ArrayList<>();
    try {
      for (List<String> command : commands) {
        jobs.add(builder.command(command).start());
      }
      for (Process job : jobs) {
        if (!job.waitFor(deadline.getRemainingNanos(), TimeUnit.NANOSECONDS)) {
          return false;
        }
        if (job.exitValue() != 0) {
          throw new IOException(
              "a job ended with exit_code=%d: %s"
                  .formatted(
                      job.exitValue(), new String(job.getErrorStream().readAllBytes(), UTF_8)));
        }
      }
      return true;
    } finally {
      // No job may write while the directory is deleted.
      jobs.forEach(job -> job.destroyForcibly().onExit().join());
    }
  }

  /** Stops the jobs and deletes their files. */
  @Override
  public void close() throws InterruptedException {
    if (thread.isAlive()) {
      thread.interrupt();
      thread.join(STOP_TIMEOUT);
    }
  }

  private record SampleBackend(NodeConfig config, Repository repository) implements Backend {
    @Override
    public Repository getRepository() {
      return repository;
    }

    @Override
    public NodeStatus getStatus() {
      return NodeStatus.of(config, true, false, false, 0, 0, 0, null);
    }

    @Override
    public void addMetrics(Meters meters) {}

    @Override
    public void updatePeers(NodeConfig newConfig) {}

    @Override
    public void close() {}
  }
}
