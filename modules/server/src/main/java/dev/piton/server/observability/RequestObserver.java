package dev.piton.server.observability;

import static java.util.Objects.requireNonNull;

import dev.piton.api.RequestWaits;
import dev.piton.client.protocol.ErrorBody;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.ReadRecord;
import dev.piton.server.http.RequestRecord;
import dev.piton.server.http.Route;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.spi.LoggingEventBuilder;

/** Turns finished requests into metrics and log lines. Thread-safe. */
public final class RequestObserver implements Consumer<RequestRecord> {
  private static final Logger LOG = LoggerFactory.getLogger("dev.piton.requests");
  private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_FAILED_OR_SLOW_LINES_PER_SECOND = 20;
  private static final int MAX_TARGET_LENGTH = 512;
  private static final Duration[] BUCKETS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 150, 250, 500, 1000, 2500, 5000, 10_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final MeterRegistry registry;
  private final Map<String, EndpointMeters> metersByEndpoint = new ConcurrentHashMap<>();
  private final Map<RequestClass, Counter> shedCounters = new HashMap<>();

  /** An overloaded node must not spend its time, or its disk, on saying so. */
  private final RateLimit failedOrSlowLines = new RateLimit(MAX_FAILED_OR_SLOW_LINES_PER_SECOND);

  /** Resolves each meter once, since a lookup by name and tags costs more than recording. */
  private final class EndpointMeters {
    private final String endpoint;
    private final Timer duration;
    private final Counter sentBytes;
    private final Map<Integer, Counter> countsByStatus = new ConcurrentHashMap<>();

    EndpointMeters(String endpoint) {
      this.endpoint = endpoint;
      duration =
          Timer.builder("piton.request.duration")
              .description("Time from a request's headers to its last byte, queueing included")
              .tag("endpoint", endpoint)
              .serviceLevelObjectives(BUCKETS)
              .register(registry);
      sentBytes =
          Counter.builder("piton.response.bytes")
              .description("Bytes of response bodies")
              .tag("endpoint", endpoint)
              .register(registry);
    }

    Counter getCounter(int status) {
      return countsByStatus.computeIfAbsent(
          status,
          _ ->
              Counter.builder("piton.requests")
                  .description("Finished requests; status 499 is an aborted response")
                  .tags("endpoint", endpoint, "status", Integer.toString(status))
                  .register(registry));
    }
  }

  public RequestObserver(MeterRegistry registry) {
    this.registry = registry;
    for (RequestClass requestClass : RequestClass.values()) {
      shedCounters.put(
          requestClass,
          Counter.builder("piton.shed.requests")
              .description("Requests rejected with 429")
              .tag("class", requestClass.getWireName())
              .register(registry));
    }
  }

  @Override
  public void accept(RequestRecord request) {
    Route route = request.route();
    String endpoint = route == null ? "none" : route.method() + " " + route.path();
    EndpointMeters meters = metersByEndpoint.computeIfAbsent(endpoint, EndpointMeters::new);
    meters.getCounter(request.status()).increment();
    meters.sentBytes.increment((double) request.sentBytes());
    boolean isStream = route != null && route.requestClass() == RequestClass.STREAM;
    if (route != null && request.status() == ErrorBody.getStatus(ErrorCode.OVERLOADED)) {
      requireNonNull(shedCounters.get(route.requestClass())).increment();
    } else if (!isStream) {
      meters.duration.record(request.durationNanos(), TimeUnit.NANOSECONDS);
    }
    boolean isFailedOrSlow =
        isFailure(request) || (!isStream && request.durationNanos() > SLOW_NANOS);
    Level level =
        request.outcome() != null || (isFailedOrSlow && failedOrSlowLines.tryAcquire())
            ? Level.INFO
            : Level.DEBUG;
    if (LOG.isEnabledForLevel(level)) {
      logRequest(LOG.atLevel(level), endpoint, request);
    }
  }

  private static boolean isFailure(RequestRecord request) {
    return switch (request.failure()) {
      case null -> false;
      case PitonException error ->
          switch (error.getCode()) {
            case UNAUTHENTICATED, FORBIDDEN, OVERLOADED, UNAVAILABLE -> true;
            case INVALID_REQUEST, NOT_FOUND, CONFLICT, REDACTED, TOO_LARGE ->
                request.status() == RequestRecord.ABORTED;
          };
      // A client that leaves is routine: hedged reads are abandoned, and streams end no other way.
      case IOException _, UncheckedIOException _ -> false;
      default -> true;
    };
  }

  /** Returns null, which the log omits, below a millisecond. */
  private static @Nullable Long findWaitMillis(RequestRecord request, RequestWaits.Cause cause) {
    long waitMillis = TimeUnit.NANOSECONDS.toMillis(request.waits().getNanos(cause));
    return waitMillis == 0 ? null : waitMillis;
  }

  private static void logRequest(LoggingEventBuilder line, String endpoint, RequestRecord request) {
    boolean isUnderstood = request.isUnderstood();
    String target = request.target();
    ReadRecord read = isUnderstood ? request.read() : null;
    line.addKeyValue("endpoint", endpoint)
        .addKeyValue(
            "target",
            isUnderstood ? target.substring(0, Math.min(target.length(), MAX_TARGET_LENGTH)) : null)
        .addKeyValue("changeset", read == null ? null : read.formatChangesets())
        // Long to format, so not for the slow requests of an overloaded node.
        .addKeyValue(
            "arguments", read == null || !LOG.isDebugEnabled() ? null : read.formatArguments())
        .addKeyValue("subject", request.subject())
        .addKeyValue("status", request.status())
        .addKeyValue("duration_ms", TimeUnit.NANOSECONDS.toMillis(request.durationNanos()))
        .addKeyValue("admission_wait_ms", findWaitMillis(request, RequestWaits.Cause.ADMISSION))
        .addKeyValue("main_wait_ms", findWaitMillis(request, RequestWaits.Cause.MAIN))
        .addKeyValue("upstream_wait_ms", findWaitMillis(request, RequestWaits.Cause.UPSTREAM))
        .addKeyValue("client_wait_ms", findWaitMillis(request, RequestWaits.Cause.CLIENT))
        .addKeyValue("sent_bytes", request.sentBytes())
        .addKeyValue("error", request.findQuotableError())
        .log(Objects.requireNonNullElse(request.outcome(), "request"));
  }
}
