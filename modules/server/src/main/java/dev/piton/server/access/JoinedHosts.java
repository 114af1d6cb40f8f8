package dev.piton.server.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Caller;
import dev.piton.api.HostService;
import dev.piton.api.ServiceRegistry;
import dev.piton.config.NodeConfig;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.security.TokenVerifier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A region cache's list of the hosts that have joined it, in memory only. Thread-safe. */
public final class JoinedHosts {
  private static final Logger LOG = LoggerFactory.getLogger(JoinedHosts.class);
  private static final int MAX_HOST_COUNT = 10_000;
  private static final int MAX_REPORT_LENGTH = 128;

  /** One host in {@code GET /v1/status}. {@code ageMillis} is the time since its report. */
  public record Entry(
      String name, String subject, String state, long sequence, String release, long ageMillis) {}

  private record Key(String subject, String name) {}

  private record Received(HostService.Report report, long timeNanos) {}

  private final Cache<Key, Received> reports =
      Caffeine.newBuilder()
          .maximumSize(MAX_HOST_COUNT)
          .expireAfterWrite(HostService.REPORT_LIFETIME)
          .executor(Runnable::run)
          .build();

  public void addHandler(ServiceRegistry registry, NodeConfig config, TokenVerifier verifier) {
    registry.addHandler(
        HostService.REPORT,
        (caller, report) -> {
          recordReport(caller, report);
          return new HostService.Enrollment(
              config.epoch(), config.region(), verifier.formatPublicKeys());
        });
  }

  private void recordReport(Caller caller, HostService.Report report) {
    if (!caller.isHost()) {
      throw new PitonException(
          ErrorCode.FORBIDDEN,
          "the token of subject=%s may not join as a host; it, or its rule, needs --host"
              .formatted(PitonException.quoteValue(caller.subject())));
    }
    Limits.checkLimit(
        "report length",
        (long) report.name().length() + report.state().length() + report.release().length(),
        MAX_REPORT_LENGTH);
    if (reports
            .asMap()
            .put(new Key(caller.subject(), report.name()), new Received(report, System.nanoTime()))
        == null) {
      LOG.info("host={} has joined with subject={}", report.name(), caller.subject());
    }
  }

  /**
   * Includes the hosts that have just left, since another cache may hold an older report of theirs.
   */
  public List<Entry> listHosts() {
    List<Entry> entries = new ArrayList<>();
    reports
        .asMap()
        .forEach((key, received) -> {
          HostService.Report report = received.report();
          long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - received.timeNanos());
          entries.add(
              new Entry(
                  key.name(),
                  key.subject(),
                  report.state(),
                  report.sequence(),
                  report.release(),
                  ageMillis));
        });
    return entries;
  }
}
