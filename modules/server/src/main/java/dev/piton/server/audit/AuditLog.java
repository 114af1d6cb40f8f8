package dev.piton.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Caller;
import dev.piton.api.HostService;
import dev.piton.api.ServiceCall;
import dev.piton.client.protocol.FeedProtocol;
import dev.piton.client.protocol.FetchProtocol;
import dev.piton.io.BackgroundThreads;
import dev.piton.server.http.RequestRecord;
import dev.piton.server.observability.RateLimit;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records each request of a client in {@code audit/audit.log}. A request never waits for the disk:
 * if the queue is full or a write fails, the next line counts what was dropped. Thread-safe.
 */
public final class AuditLog implements Consumer<RequestRecord>, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(200);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_QUEUED_BYTES = 4 << 20;
  private static final long MAX_FILE_BYTES = 64 << 20;
  private static final int OLD_FILE_COUNT = 3;

  /** Senders without a token must not be able to rotate the other lines away. */
  private static final int MAX_ANONYMOUS_LINES_PER_SECOND = 20;

  /** They read nothing of the repository, and monitoring repeats them. */
  private static final Set<String> IGNORED_PATHS = Set.of("/metrics", "/v1/status");

  private final String nodeName;
  private final Path directory;
  private final Path file;
  private final long maxFileBytes;
  private final RateLimit anonymousLines = new RateLimit(MAX_ANONYMOUS_LINES_PER_SECOND);
  private final LongAdder droppedCount = new LongAdder();
  private final Thread writer =
      BackgroundThreads.createLoop("audit-writer", this::writeQueuedLines);

  // Guarded by this.
  private List<byte[]> queue = new ArrayList<>();
  private int queuedBytes;
  private boolean isClosed;

  // For the writer only.
  private long reportedDroppedCount;
  private boolean hasFailed;

  /** The files take at most 1% of the file system of {@code dataDirectory}. */
  public AuditLog(String nodeName, Path dataDirectory) {
    this(
        nodeName,
        dataDirectory,
        Math.clamp(
            dataDirectory.toFile().getTotalSpace() / 100 / (OLD_FILE_COUNT + 1),
            64 << 10,
            MAX_FILE_BYTES));
  }

  AuditLog(String nodeName, Path dataDirectory, long maxFileBytes) {
    this.nodeName = nodeName;
    this.directory = dataDirectory.resolve("audit");
    this.file = directory.resolve("audit.log");
    this.maxFileBytes = maxFileBytes;
    writer.start();
  }

  public long getDroppedCount() {
    return droppedCount.sum();
  }

  @Override
  public void accept(RequestRecord request) {
    Caller caller = request.caller();
    if (caller == null || request.isAnonymous()) {
      // A successful exchange has proved who sent it.
      if (request.outcome() == null && !anonymousLines.tryAcquire()) {
        droppedCount.increment();
        return;
      }
    } else if (isRoutine(caller, request)) {
      return;
    }
    enqueueLine(AuditEntry.formatLine(nodeName, request));
  }

  /**
   * A node's RPCs serve many jobs, each of which is in that node's log. A joined host reports every
   * second.
   */
  private static boolean isRoutine(Caller caller, RequestRecord request) {
    String path = request.route() == null ? "" : request.route().path();
    return IGNORED_PATHS.contains(path)
        || (caller.token().isEmpty()
            && (path.startsWith("/v1/rpc/")
                || path.equals(FetchProtocol.PATH)
                || path.equals(FeedProtocol.PATH)))
        || (caller.isHost()
            && request.read() != null
            && request.read().getArguments().stream().anyMatch(AuditLog::isHostReport));
  }

  private static boolean isHostReport(Object argument) {
    return argument instanceof ServiceCall call && call.name().equals(HostService.REPORT.name());
  }

  private synchronized void enqueueLine(byte[] line) {
    if (queuedBytes + line.length > MAX_QUEUED_BYTES) {
      droppedCount.increment();
      return;
    }
    queue.add(line);
    queuedBytes += line.length;
    if (queue.size() == 1 || queuedBytes > MAX_QUEUED_BYTES / 4) {
      notifyAll();
    }
  }

  /** Waits for a line, and then briefly for more, so that a busy node makes few system calls. */
  @SuppressWarnings(
      "WaitNotInLoop") // An early end of the second wait only makes the batch smaller.
  private synchronized List<byte[]> takeLines() throws InterruptedException {
    while (queue.isEmpty() && !isClosed) {
      wait();
    }
    if (!isClosed && queuedBytes <= MAX_QUEUED_BYTES / 4) {
      wait(WRITE_INTERVAL.toMillis());
    }
    List<byte[]> lines = queue;
    queue = new ArrayList<>();
    queuedBytes = 0;
    return lines;
  }

  private void writeQueuedLines() {
    try {
      for (List<byte[]> lines = takeLines(); !lines.isEmpty(); lines = takeLines()) {
        try {
          appendLines(lines);
          hasFailed = false;
        } catch (IOException e) {
          droppedCount.add(lines.size());
          if (!hasFailed) {
            LOG.warn("cannot write the audit log in file={}: {}", file, e.toString());
          }
          hasFailed = true;
        }
      }
    } catch (InterruptedException _) {
      // Nothing interrupts this thread.
    }
  }

  /** Opens the file for each batch, so that a collector may move it away. */
  private void appendLines(List<byte[]> lines) throws IOException {
    if (file.toFile().length() >= maxFileBytes) {
      rotateFiles();
    }
    if (!Files.isDirectory(directory)) {
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    long totalDroppedCount = droppedCount.sum();
    try (OutputStream output =
        new BufferedOutputStream(
            Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND),
            32 << 10)) {
      if (hasFailed) {
        output.write('\n'); // The failed write may have left a part of a line.
      }
      if (totalDroppedCount > reportedDroppedCount) {
        output.write(
            "{\"time\":\"%s\",\"node\":\"%s\",\"dropped\":%d}\n"
                .formatted(Instant.now(), nodeName, totalDroppedCount - reportedDroppedCount)
                .getBytes(UTF_8));
      }
      for (byte[] line : lines) {
        output.write(line);
      }
    }
    reportedDroppedCount = totalDroppedCount;
  }

  private void rotateFiles() throws IOException {
    for (int index = OLD_FILE_COUNT; index > 0; index--) {
      Path source = index == 1 ? file : Path.of(file + "." + (index - 1));
      if (Files.exists(source)) {
        Files.move(source, Path.of(file + "." + index), StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  /** Writes the queued lines, unless the disk hangs. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    try {
      writer.join(CLOSE_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
