package dev.piton.server.observability;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import java.io.OutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logback's configuration, found as a service. A process logs nothing until it becomes a node,
 * because a client command reports to its user by other means.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.OFF);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * Writes one JSON object per line to {@code output}. Libraries log only warnings.
   *
   * @param logsEveryRequest otherwise only writes, failures and slow requests are logged
   */
  public static void startLogging(String nodeName, OutputStream output, boolean logsEveryRequest) {
    LoggerContext loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();
    OutputStreamAppender<ILoggingEvent> appender = new OutputStreamAppender<>();
    appender.setContext(loggerContext);
    appender.setEncoder(new JsonLogEncoder(nodeName));
    appender.setOutputStream(output);
    appender.addFilter(new SelfElectionFilter());
    appender.start();
    var root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.setLevel(Level.WARN);
    // It warns of every failed call to a peer that is down.
    loggerContext.getLogger("com.alipay.sofa").setLevel(Level.ERROR);
    loggerContext.getLogger("dev.piton").setLevel(logsEveryRequest ? Level.DEBUG : Level.INFO);
  }

  /**
   * Drops SOFAJRaft's error for the first vote of an only voter, which Piton reports as failed so
   * that the recovery gate precedes the election. A write that does fail stops the store with an
   * error of its own.
   */
  private static final class SelfElectionFilter extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
      return "Node {} failed to persist term={} and votedFor={}, stepping down."
              .equals(event.getMessage())
          ? FilterReply.DENY
          : FilterReply.NEUTRAL;
    }
  }
}
