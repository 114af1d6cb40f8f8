package dev.piton.cli.hosted;

import static java.util.Objects.requireNonNull;

import dev.piton.api.JobScheduler;
import dev.piton.api.Repository;
import dev.piton.api.query.Queries;
import dev.piton.cli.framework.Invocation;
import dev.piton.model.PitonException;
import dev.piton.mount.MountCounters;
import dev.piton.mount.MountService;
import dev.piton.server.HostRoutes;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import dev.piton.server.observability.Meters;
import dev.piton.workspace.files.MemoryCharge;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;

/**
 * The commands that a host cache runs for the jobs of its machine, so that they start no JVM. Each
 * is one request, authenticated and admitted like the endpoint that it corresponds to. Thread-safe.
 */
public final class HostedCommands implements HostRoutes {
  /** As {@code launcher/host.c} lists them. They only read, so any valid token may run them. */
  private static final Map<String, RequestClass> CLASSES =
      Map.of(
          "checkout", RequestClass.BULK,
          "mount", RequestClass.READ,
          "unmount", RequestClass.BULK,
          "cat", RequestClass.READ,
          "blame", RequestClass.READ,
          "ls", RequestClass.BULK,
          "log", RequestClass.BULK,
          "show", RequestClass.BULK,
          "grep", RequestClass.QUERY,
          "diff", RequestClass.QUERY);

  private static final String PATH_PREFIX = "/v1/rpc/command-2-";

  private final ToIntBiFunction<List<String>, Invocation> runner;
  private final MountService mounts;

  /** {@code runner} runs a command line, and returns its exit code. */
  public HostedCommands(ToIntBiFunction<List<String>, Invocation> runner, MountService mounts) {
    this.runner = runner;
    this.mounts = mounts;
  }

  @Override
  public void useCache(Repository cache) {
    mounts.serveObjects(cache);
  }

  @Override
  public void useRevokedKeyIds(Supplier<List<String>> source) {
    mounts.setRevokedKeyIds(source);
  }

  @Override
  public void addMetrics(Meters meters) {
    MountCounters counters = mounts.getCounters();
    meters.addGauge(
        "mount.nodes", "Inodes that the kernel caches for mounts", mounts::getNodeCount);
    meters.addCounter("mount.requests", "FUSE requests", counters.requestCount()::doubleValue);
    meters.addCounter(
        "mount.misses", "FUSE requests that missed the cache", counters.missCount()::doubleValue);
    meters.addCounter(
        "mount.failures",
        "FUSE requests that failed with EIO",
        counters.failureCount()::doubleValue);
  }

  public static Set<String> getNames() {
    return CLASSES.keySet();
  }

  @Override
  public List<Route> createRoutes(Repository repository, Queries queries) {
    return CLASSES.keySet().stream()
        .map(name ->
            new Route(
                "POST",
                PATH_PREFIX + name,
                requireNonNull(CLASSES.get(name)),
                List.of(),
                Long.MAX_VALUE,
                exchange -> serveCommand(name, repository, queries, exchange)))
        .toList();
  }

  private void serveCommand(String name, Repository repository, Queries queries, Exchange exchange)
      throws IOException {
    try (JobScheduler.Job job = JobScheduler.SHARED.beginJob()) {
      MemoryCharge.beginCharging()
          .where(JobScheduler.CURRENT, job)
          .run(
              () -> new JobSession(repository, queries, mounts, exchange).runCommand(name, runner));
    } catch (UncheckedIOException e) {
      throw e.getCause() instanceof EOFException
          ? PitonException.invalidRequest("the job's request is incomplete")
          : e;
    }
  }
}
