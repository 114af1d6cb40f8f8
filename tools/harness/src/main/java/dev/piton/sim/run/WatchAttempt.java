package dev.piton.sim.run;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.WatchListener;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.history.HistoryRecord.WatchEvent;
import dev.piton.sim.trace.TraceEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One watch of a trace. It resumes on the next host after a transient error, and also periodically,
 * so that every run covers resumption. Not thread-safe.
 */
final class WatchAttempt implements WatchListener {
  private static final long CONNECTION_LIFETIME_MICROS = 4_000_000;
  private static final long CATCH_UP_TIMEOUT_MICROS = 50_000_000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Ends a connection from inside its listener. */
  private static final class DisconnectException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final List<SimulatedHost> hosts;
  private final TraceEvent.Watch watch;
  private final long endMicros;
  private final List<WatchEvent> events = new ArrayList<>();
  private long lastEventSequence;
  private long throughSequence;
  private long disconnectMicros;
  private int connectionCount;

  /** Main's tip after the watch's duration, which the watch must reach. */
  private long finalSequence = Long.MAX_VALUE;

  /** The first connection goes to the first of {@code hosts}. */
  WatchAttempt(List<SimulatedHost> hosts, TraceEvent.Watch watch, long afterSequence) {
    this.hosts = hosts;
    this.watch = watch;
    lastEventSequence = afterSequence;
    throughSequence = afterSequence;
    endMicros = RunClock.readMicros() + watch.durationMillis() * 1000;
  }

  List<WatchEvent> getEvents() {
    return events;
  }

  int getConnectionCount() {
    return connectionCount;
  }

  /** Returns false if the watch does not reach the final sequence within the timeout. */
  boolean followMain() throws InterruptedException {
    List<RepositoryPath> paths = watch.paths().stream().map(RepositoryPath::of).toList();
    for (int index = 0; throughSequence < finalSequence; index++) {
      if (Thread.interrupted() || RunClock.readMicros() > endMicros + CATCH_UP_TIMEOUT_MICROS) {
        return false;
      }
      if (!watchHost(hosts.get(index % hosts.size()), paths)) {
        Thread.sleep(RETRY_DELAY);
      }
    }
    return true;
  }

  /** Returns false if {@code host} is down or unavailable. */
  private boolean watchHost(SimulatedHost host, List<RepositoryPath> paths)
      throws InterruptedException {
    host.waitUntilResumed();
    Repository repository = host.getRepository();
    if (repository == null) {
      return false;
    }
    try {
      long nowMicros = RunClock.readMicros();
      disconnectMicros = nowMicros + CONNECTION_LIFETIME_MICROS;
      if (nowMicros < endMicros) {
        disconnectMicros = Math.min(disconnectMicros, endMicros);
      } else if (finalSequence == Long.MAX_VALUE) {
        finalSequence = repository.readMain().sequence();
      }
      connectionCount++;
      host.getQueries(repository).watchChangesets(lastEventSequence, paths, this);
      throw new IllegalStateException("watchChangesets returned without an exception");
    } catch (DisconnectException _) {
      return true;
    } catch (RuntimeException e) {
      if (repository.equals(host.getRepository())
          && !(e instanceof PitonException error && error.getCode().isTransient())) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public void acceptChangeset(LogEntry entry) {
    lastEventSequence = requireNonNull(entry.sequence());
    addEvent(lastEventSequence, entry.changeset().toString());
  }

  @Override
  public void acceptHeartbeat(long sequence) {
    addEvent(sequence, null);
  }

  private void addEvent(long sequence, @Nullable String changeset) {
    long nowMicros = RunClock.readMicros();
    events.add(new WatchEvent(nowMicros, sequence, changeset));
    throughSequence = Math.max(throughSequence, sequence);
    if (throughSequence >= finalSequence || nowMicros >= disconnectMicros) {
      throw new DisconnectException();
    }
  }
}
