package dev.piton.server.observability;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.piton.config.NodeConfig;
import dev.piton.security.KeyStores;
import dev.piton.server.admission.AdmissionController;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.http.ConnectionBudget;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;

/** The metrics that every role has, apart from those of requests. */
public final class NodeMetrics {
  private NodeMetrics() {}

  public static void addProcessMetrics(MeterRegistry registry, Meters meters) {
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    meters.addCounter(
        "background.failures",
        "Unexpected failures of background work",
        () -> (double) ThreadFailures.getFailureCount());
    meters.addCounter(
        "cpu.seconds",
        "Processor time of the node",
        () ->
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
                / 1e3);
  }

  public static void addNodeMetrics(Meters meters, NodeConfig config, Supplier<NodeStatus> status) {
    meters.addGauge(
        "release", "1, with the node's release as a label", () -> 1, "release", NodeStatus.RELEASE);
    meters.addGauge("ready", "1 if the node can serve", () -> status.get().ready() ? 1 : 0);
    meters.addGauge(
        "sequence", "The newest changeset that the node knows", () -> status.get().sequence());
    meters.addCounter(
        "upstream.requests",
        "Requests sent to the upstream",
        () -> (double) status.get().upstreamRequests());
    meters.addCounter(
        "upstream.objects",
        "Objects received from the upstream",
        () -> (double) status.get().upstreamObjects());
    File directory = config.dataDirectory().toFile();
    meters.addGauge(
        "disk.free.bytes",
        "Usable space on the data directory's file system",
        directory::getUsableSpace);
    meters.addGauge(
        "disk.size.bytes", "Size of the data directory's file system", directory::getTotalSpace);
    if (config.keys().optionalKeyStore() != null) {
      addCertificateExpiry(meters, "node", config.keys().keyStore());
    }
  }

  /** Decrypting a key store takes about 10 ms, so it is read again only after it has changed. */
  public static void addCertificateExpiry(Meters meters, String kind, Path keyStore) {
    LoadingCache<Long, Long> expiryByModificationTime =
        Caffeine.newBuilder()
            .maximumSize(1)
            .executor(Runnable::run)
            .build(_ ->
                KeyStores.readCertificate(keyStore).getNotAfter().toInstant().getEpochSecond());
    meters.addGauge(
        "certificate.expiry.timestamp.seconds",
        "When the certificate in the node's key store expires",
        () -> expiryByModificationTime.get(keyStore.toFile().lastModified()),
        "kind",
        kind);
  }

  public static void addAdmissionMetrics(
      Meters meters, AdmissionController admission, ConnectionBudget connections) {
    for (RequestClass requestClass : RequestClass.values()) {
      String name = requestClass.getWireName();
      meters.addGauge(
          "queued.requests",
          "Requests that wait for admission",
          () -> admission.getQueuedCount(requestClass),
          "class",
          name);
      meters.addGauge(
          "running.requests",
          "Requests in progress",
          () -> admission.getRunningCount(requestClass),
          "class",
          name);
    }
    meters.addGauge(
        "idle.requests",
        "Requests that wait for an overdue read of main, without a slot",
        admission::getIdleCount);
    admission
        .getReservedBytes()
        .forEach((budget, reservedBytes) ->
            meters.addGauge(
                "reserved.bytes",
                "Memory that running requests have reserved",
                reservedBytes::getAsLong,
                "budget",
                budget));
    meters.addGauge(
        "connection.bytes", "Memory that clients' connections hold", connections::getChargedBytes);
    meters.addCounter(
        "evicted.connections",
        "Connections closed because the connection memory was in use",
        () -> (double) connections.getEvictedCount());
    meters.addCounter(
        "stalled.requests",
        "Requests aborted because their client stalled while others waited",
        () -> (double) admission.getAbortedCount());
  }
}
