package dev.piton.server;

import dev.piton.server.audit.AuditLog;
import dev.piton.server.http.ApiHandler;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the credentials of the responses in progress at an interval, and audits each once. It has
 * its own thread, since the node's main thread is occupied during a drain, a restore or a stall of
 * the disk.
 */
final class AccessSweeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AccessSweeper.class);
  private static final Duration INTERVAL = Duration.ofMillis(200);

  private final ApiHandler handler;
  private final AuditLog auditLog;
  private final Thread thread;
  private volatile boolean isClosed;

  AccessSweeper(ApiHandler handler, AuditLog auditLog) {
    this.auditLog = auditLog;
    this.handler = handler;
    thread = Thread.ofPlatform().name("access-sweeper").daemon().start(this::runSweeps);
  }

  private void runSweeps() {
    while (!isClosed) {
      try {
        handler.reportRunningRequests(auditLog);
        handler.abortUnauthorizedRequests();
      } catch (RuntimeException e) {
        LOG.error("cannot check the requests in progress", e);
      }
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }
}
