package dev.piton.client.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Deadline;
import dev.piton.client.routing.RoutingPolicy.Probing;
import dev.piton.client.transport.Attempt;
import dev.piton.client.transport.Call;
import dev.piton.client.transport.Endpoint;
import dev.piton.model.Digest;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Connects an {@link EndpointSelector} to the real clock and to the nodes: it holds the endpoints,
 * and sends their probes. Thread-safe.
 */
public final class Router implements AutoCloseable {
  private static final long KEEP_ALIVE_MILLIS = 20_000;
  private static final Duration MONITOR_INTERVAL = Duration.ofMillis(50);

  /**
   * @param affinityKey if not null, ranks the nodes by rendezvous hashing
   * @param timeout how long a call may go without a response
   */
  public record Options(@Nullable String affinityKey, RoutingPolicy policy, Duration timeout) {}

  private final Options options;
  private final Function<String, Endpoint> endpointFactory;
  private final EndpointSelector<Endpoint> selector;
  private final AttemptPlanner.Context<Endpoint> context;
  private final @Nullable Thread monitorThread;
  private volatile List<Endpoint> endpoints = List.of();
  private volatile boolean isClosed;

  public Router(List<String> urls, Options options, Function<String, Endpoint> endpointFactory) {
    this.options = options;
    this.endpointFactory = endpointFactory;
    Random random = new Random();
    this.selector = new EndpointSelector<>(options.policy(), System::nanoTime, random);
    this.context =
        new AttemptPlanner.Context<>(
            selector, new HedgeBudget(System.nanoTime()), System::nanoTime, random);
    replaceUrls(urls);
    this.monitorThread =
        options.policy() == RoutingPolicy.APPLICATION
            ? null
            : Thread.ofVirtual().name("piton-upstream-monitor").start(this::runMonitorLoop);
  }

  /** Calls in progress finish on a node that is no longer listed; its connections then time out. */
  public synchronized void replaceUrls(List<String> urls) {
    Map<String, Endpoint> known = new HashMap<>();
    endpoints.forEach(endpoint -> known.put(endpoint.toString(), endpoint));
    endpoints =
        rankUrls(urls, options.affinityKey()).stream()
            .distinct()
            .map(url -> known.computeIfAbsent(url, endpointFactory))
            .toList();
    selector.replaceEndpoints(endpoints);
  }

  /**
   * Ranks {@code urls} by rendezvous hashing on {@code key}, or keeps their order if it is null.
   */
  public static List<String> rankUrls(List<String> urls, @Nullable String key) {
    return urls.stream()
        .sorted(
            Comparator.comparingLong(
                url -> key == null ? 0 : Digest.compute((key + ' ' + url).getBytes(UTF_8)).word0()))
        .toList();
  }

  /**
   * A node keeps connections to every upstream node open, so that a failover costs no handshake.
   */
  private void runMonitorLoop() {
    try {
      while (true) {
        for (Endpoint endpoint : endpoints) {
          selector.requestProbe(endpoint);
          endpoint.openDataConnections();
        }
        sendDueProbes();
        long delayMillis =
            context.random().nextLong(KEEP_ALIVE_MILLIS * 3 / 4, KEEP_ALIVE_MILLIS * 5 / 4);
        Deadline nextKeepAlive = Deadline.after(Duration.ofMillis(delayMillis));
        while (options.policy().probing == Probing.CONTINUOUS && !nextKeepAlive.isExpired()) {
          Thread.sleep(MONITOR_INTERVAL);
          sendDueProbes();
          boolean isUrgent = selector.isEveryEndpointDown();
          for (Endpoint endpoint : endpoints) {
            endpoint.repairConnections(isUrgent, () -> selector.requestProbe(endpoint));
          }
        }
        Thread.sleep(Duration.ofNanos(nextKeepAlive.getRemainingNanos()));
      }
    } catch (InterruptedException _) {
      // The router is closed.
    }
  }

  /** Probes every node that has no pending probe. */
  public void probeEndpoints() {
    endpoints.forEach(selector::requestProbe);
    sendDueProbes();
  }

  void sendDueProbes() {
    if (isClosed) {
      return;
    }
    for (Endpoint endpoint : selector.startDueProbes()) {
      endpoint.sendProbe(result -> {
        if (selector.recordProbe(endpoint, result)) {
          sendDueProbes();
        }
      });
    }
  }

  /** Returns the whole body of a successful response. */
  public byte[] exchange(Call call) {
    return new CallExecutor(this, call).readResponse();
  }

  /**
   * As {@link #exchange(Call)}, with no other node than {@code endpoint}, and so with no probe
   * while it waits.
   */
  public byte[] exchange(Call call, Endpoint endpoint) {
    return new CallExecutor(this, call, endpoint, null).readResponse();
  }

  /** Returns a successful response for streaming. The caller closes it. */
  public Attempt openStream(Call call) {
    return new CallExecutor(this, call).openResponse();
  }

  /**
   * As {@link #openStream}, for a response that may pause for {@code readTimeout} while its node
   * responds to probes.
   */
  public InputStream openProbedStream(Call call, Duration readTimeout) {
    Attempt attempt = openStream(call);
    attempt.setReadTimeout(readTimeout);
    attempt.setReplaceable(() -> {
      boolean isTimedOut =
          selector.checkIdleTimeout(attempt.getEndpoint(), options.timeout().toNanos());
      sendDueProbes();
      return isTimedOut;
    });
    return new FilterInputStream(attempt) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int byteCount = in.read(bytes, offset, length);
        selector.recordResponse(attempt.getEndpoint());
        return byteCount;
      }
    };
  }

  /** Returns whether a stream that waits for data from {@code endpoint} should resume elsewhere. */
  public boolean shouldFailOver(Endpoint endpoint, Call.Kind kind) {
    return selector.shouldFailOver(
        endpoint,
        selector.rankEndpoints(kind).getFirst(),
        EndpointSelector.getFailoverDelayNanos(kind));
  }

  /** Records that a stream from {@code endpoint} failed. */
  public void recordFailure(Endpoint endpoint) {
    selector.recordFailure(endpoint);
    sendDueProbes();
  }

  /** Returns the nodes in the order of preference. */
  public List<Endpoint> rankEndpoints() {
    return selector.rankEndpoints(Call.Kind.FETCH);
  }

  /** Returns whether the probes find every node down or itself isolated. */
  public boolean isEveryEndpointDown() {
    return selector.isEveryEndpointDown();
  }

  /** Returns whether the last completed probe of every node failed. */
  public boolean hasEveryProbeFailed() {
    return selector.hasEveryProbeFailed();
  }

  public int getEndpointCount() {
    return endpoints.size();
  }

  public Options getOptions() {
    return options;
  }

  AttemptPlanner.Context<Endpoint> getContext() {
    return context;
  }

  @Override
  public void close() {
    isClosed = true;
    if (monitorThread != null) {
      monitorThread.interrupt();
    }
    endpoints.forEach(Endpoint::closeConnections);
  }

  @Override
  public String toString() {
    return endpoints.toString();
  }
}
