package dev.piton.consensus;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.piton.consensus.recovery.RecoveryGate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.LoggerFactory;

/** Records the warnings of every recovery gate in this process until it is closed. Thread-safe. */
final class GateWarnings extends AppenderBase<ILoggingEvent> implements AutoCloseable {
  private final Logger logger = (Logger) LoggerFactory.getLogger(RecoveryGate.class);
  private final Level previousLevel = logger.getLevel();
  private final List<String> messages = new CopyOnWriteArrayList<>();

  GateWarnings() {
    start();
    logger.setLevel(Level.WARN);
    logger.addAppender(this);
  }

  @Override
  protected void append(ILoggingEvent event) {
    messages.add(event.getFormattedMessage());
  }

  /** Returns the first warning that contains {@code text}. */
  String waitForWarning(String text) {
    RaftTestCluster.waitUntil(text, () -> messages.stream().anyMatch(line -> line.contains(text)));
    return messages.stream().filter(line -> line.contains(text)).findFirst().orElseThrow();
  }

  @Override
  public void close() {
    logger.detachAppender(this);
    logger.setLevel(previousLevel);
  }
}
