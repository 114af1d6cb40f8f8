package dev.piton.server.access;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.HostService;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.config.ConfigException;
import dev.piton.config.NodeConfig;
import dev.piton.config.Role;
import dev.piton.io.AtomicFiles;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.CorruptDataException;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.server.endpoint.NodeStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A joined host's membership: it gets the epoch and the token keys from a region cache, and reports
 * its state there every second. Thread-safe.
 */
public final class HostEnrollment implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HostEnrollment.class);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

  private final JoinOptions options;
  private final String name;
  private final Path recordFile;
  private final NodeConfig.KeyFiles keys;
  private final HostCredential credential;
  private final RegionAddresses addresses;
  private final PitonClient client;
  private final Thread thread = BackgroundThreads.createLoop("host-enrollment", this::sendReports);

  private volatile List<URI> upstreams;
  private volatile HostService.@Nullable Enrollment enrollment;
  private volatile @Nullable String refusal;
  private volatile @Nullable Supplier<NodeStatus> status;
  private volatile boolean isClosed;

  /** Clients that {@code transport} creates later authenticate as this host. */
  public HostEnrollment(JoinOptions options, HttpTransport transport) throws IOException {
    this.options = options;
    name = options.readName();
    recordFile = options.dataDirectory().resolve("joined/enrollment");
    keys =
        new NodeConfig.KeyFiles(
            null, options.caFile(), recordFile.resolveSibling("token-keys.json"));
    credential = new HostCredential(options.tokenFile());
    addresses = new RegionAddresses(options.regionUrls(), InetAddress::getAllByName);
    upstreams = addresses.resolveUrls();
    client =
        new PitonClient(
            new ClientOptions(
                listUrls(), null, null, name, RoutingPolicy.APPLICATION, REPORT_TIMEOUT),
            transport);
    transport.setHostToken(credential::getToken);
  }

  /**
   * Returns once a region cache has accepted this host, or none responds and one did in an earlier
   * run. Throws a refusal of the token or of the cache's certificate.
   */
  public void join() throws IOException, InterruptedException {
    while (enrollment == null) {
      try {
        sendReport(createReport());
      } catch (PitonException e) {
        if (!e.getCode().isTransient()) {
          throw e;
        }
        checkCertificate(e);
        LOG.warn("cannot join yet: {}", e.getMessage());
        enrollment = readRecord();
        if (enrollment == null) {
          Thread.sleep(REPORT_INTERVAL);
        }
      }
    }
    thread.start();
  }

  private void checkCertificate(PitonException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        throw new ConfigException(
            options.caFile(),
            "does not certify a region cache at urls=%s: %s"
                .formatted(options.regionUrls(), cause.getMessage()),
            failure);
      }
    }
  }

  /** Returns the current configuration of a host that has joined. */
  public NodeConfig getConfig() {
    HostService.Enrollment current = requireNonNull(enrollment);
    return new NodeConfig(
        name,
        Role.HOST,
        current.region(),
        current.epoch(),
        options.dataDirectory(),
        options.listeners(),
        upstreams,
        null,
        keys,
        options.capacity());
  }

  /** Returns why the region rejects this host, which then gets no policy and must serve nothing. */
  public Optional<String> findRefusal() {
    return Optional.ofNullable(refusal);
  }

  /** Reports {@code newStatus} from now on. */
  public void setStatus(Supplier<NodeStatus> newStatus) {
    status = newStatus;
    LockSupport.unpark(thread);
  }

  private void sendReports() {
    boolean wasAccepted = true;
    while (true) {
      LockSupport.parkNanos(REPORT_INTERVAL.toNanos());
      if (isClosed) {
        return;
      }
      try {
        sendReport(createReport());
        wasAccepted = true;
      } catch (IOException | RuntimeException e) {
        if (wasAccepted && !isClosed) {
          LOG.warn("no region cache has accepted this host's report: {}", e.getMessage());
        }
        wasAccepted = false;
      }
    }
  }

  private HostService.Report createReport() {
    Supplier<NodeStatus> source = status;
    NodeStatus current = source == null ? null : source.get();
    return new HostService.Report(
        name,
        current != null && current.ready() ? "ready" : "not-ready",
        current == null ? 0 : current.sequence(),
        NodeStatus.RELEASE);
  }

  private void sendReport(HostService.Report report) throws IOException {
    upstreams = addresses.resolveUrls();
    client.replaceUrls(listUrls());
    HostService.Enrollment response;
    try {
      response =
          HostService.REPORT.call(
              client, Caller.ofToken(credential.refreshToken(client, refusal != null)), report);
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.UNAUTHENTICATED || e.getCode() == ErrorCode.FORBIDDEN) {
        refusal = "the region rejects this host's token: " + e.getMessage();
        Files.deleteIfExists(recordFile);
      }
      throw e;
    }
    if (!response.equals(enrollment) || refusal != null) {
      Files.createDirectories(recordFile.getParent());
      AtomicFiles.writeText(keys.tokenKeys(), response.tokenKeys(), AtomicFiles.PUBLIC);
      AtomicFiles.writeBytes(
          recordFile, HostService.Enrollment.CODEC.encode(response), AtomicFiles.PUBLIC);
      enrollment = response;
      refusal = null;
    }
  }

  private HostService.@Nullable Enrollment readRecord() {
    try {
      return HostService.Enrollment.CODEC.decode(Files.readAllBytes(recordFile));
    } catch (IOException | CorruptDataException _) {
      return null;
    }
  }

  private List<String> listUrls() {
    return upstreams.stream().map(URI::toString).toList();
  }

  /** Tells the region that this host has left. */
  @Override
  public void close() throws InterruptedException {
    isClosed = true;
    try (client) {
      if (thread.isAlive()) {
        thread.interrupt();
        thread.join(REPORT_TIMEOUT);
        HostService.REPORT.call(
            client,
            Caller.ofToken(credential.getToken()),
            new HostService.Report(name, HostService.Report.LEFT, 0, NodeStatus.RELEASE));
      }
    } catch (PitonException e) {
      LOG.info("the region will drop this host after its last report: {}", e.getMessage());
    }
  }
}
