package dev.piton.mount;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Deadline;
import dev.piton.api.JobScheduler;
import dev.piton.api.RequestContext;
import dev.piton.model.BlobId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one FUSE connection until the kernel ends it. A few platform threads read the device and
 * answer from the cache. A request that would wait for the upstream moves to a virtual thread, so
 * that an outage delays no hit, and so does one whose job must wait for smaller ones. Thread-safe.
 */
final class FuseSession {
  private static final Logger LOG = LoggerFactory.getLogger(FuseSession.class);

  /** A miss fails with EIO after this long. */
  private static final Duration MISS_TIMEOUT = Duration.ofSeconds(9);

  /**
   * After that, misses of the same node fail at once for this long. The kernel repeats a failed
   * read, and sends the lookups of one name in turn, each of which would wait again.
   */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(1);

  private static final Duration CALLER_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int REQUEST_BUFFER_BYTES = 64 << 10;
  private static final int USUAL_MAX_READ_BYTES = 128 << 10;
  private static final int READER_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  private final int device;
  private final ReaderTurns turns;
  private final NodeTable nodes;
  private final FuseHandler handler;
  private final Supplier<Source> source;
  private final MountCounters counters;
  private final MountJobs jobs;
  private final Cache<Long, Boolean> failedNodes =
      Caffeine.newBuilder().expireAfterWrite(FAILURE_RETENTION).executor(Runnable::run).build();

  /** The threads that may use the device. The last one closes it. */
  private final AtomicInteger userCount = new AtomicInteger(READER_COUNT);

  FuseSession(
      int device,
      NodeTable nodes,
      Supplier<Source> source,
      MountCounters counters,
      MountJobs jobs) {
    this.jobs = jobs;
    this.counters = counters;
    this.device = device;
    this.turns = new ReaderTurns(device);
    this.nodes = nodes;
    this.handler = new FuseHandler(nodes);
    this.source = source;
  }

  void startReaders() {
    for (int index = 0; index < READER_COUNT; index++) {
      int readerIndex = index;
      MountThreads.createFactory("fuse-" + index)
          .newThread(() ->
              ScopedValue.where(RequestContext.CURRENT, new CacheOnlyContext())
                  .run(() -> readRequests(readerIndex)))
          .start();
    }
  }

  /** Frees the kernel's inodes of a view, except those in use. It waits for lookups in the root. */
  void dropView(View view) {
    sendNotifications(reply -> reply.sendInvalidation(device, view.getName()));
  }

  /** Drops the cached pages of the selected files. It waits for the reads of those in progress. */
  void dropPages(Predicate<BlobId> isSelected) {
    sendNotifications(reply ->
        nodes.visitNodes((id, node) -> {
          if (!node.isDirectory() && isSelected.test(new BlobId(node.content()))) {
            reply.sendPageInvalidation(device, id);
          }
        }));
  }

  private void sendNotifications(Consumer<FuseReply> sender) {
    if (userCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0) {
      try (Arena arena = Arena.ofConfined()) {
        sender.accept(new FuseReply(arena, 0));
      } finally {
        releaseDevice();
      }
    }
  }

  /** Returns false once the kernel has ended the connection. */
  boolean isOpen() {
    return userCount.get() > 0;
  }

  int getNodeCount() {
    return nodes.getNodeCount();
  }

  private void releaseDevice() {
    if (userCount.decrementAndGet() == 0) {
      var _ = Libc.CLOSE.invoke(device);
    }
  }

  private void readRequests(int readerIndex) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment memory = arena.allocate(REQUEST_BUFFER_BYTES, Long.BYTES);
      ByteBuffer message = memory.asByteBuffer().order(ByteOrder.nativeOrder());
      FuseReply reply = new FuseReply(arena, USUAL_MAX_READ_BYTES);
      while (true) {
        turns.awaitTurn(readerIndex);
        int result = Libc.READ.invoke(device, memory.address(), memory.byteSize());
        if (result >= 0) {
          turns.shareBacklog();
          scheduleRequest(FuseRequest.decode(message), reply);
        } else if (result != -Libc.ENOENT) {
          if (result != -Libc.ENODEV) {
            LOG.error("a read of the FUSE device failed with errno={}", -result);
          }
          return;
        }
      }
    } catch (InterruptedException e) {
      LOG.error("a reader of the FUSE device was interrupted", e);
    } finally {
      releaseDevice();
    }
  }

  private void scheduleRequest(FuseRequest request, FuseReply reply) {
    JobScheduler.Job job = jobs.chargeRequest(request);
    if (job == null) {
      serveRequest(request, reply);
    } else {
      userCount.incrementAndGet();
      Thread.startVirtualThread(() -> serveDeferred(request, job));
    }
  }

  /** The pause has a timeout, which also bounds the delay of a killed caller's exit. */
  private void serveDeferred(FuseRequest request, JobScheduler.Job job) {
    try (Arena arena = Arena.ofConfined()) {
      job.awaitTurn();
      ScopedValue.where(RequestContext.CURRENT, new CacheOnlyContext())
          .run(() -> serveRequest(request, new FuseReply(arena, request.getMaxReadBytes())));
    } finally {
      releaseDevice();
    }
  }

  private void serveRequest(FuseRequest request, FuseReply reply) {
    counters.requestCount().increment();
    try {
      if (reply.canHold(request)) {
        sendReply(request, reply, handler.handleRequest(request, source.get(), reply));
        return;
      }
    } catch (RuntimeException _) {
      // A miss, or a failure that the next attempts meet again and report.
      reply.clear();
    }
    counters.missCount().increment();
    userCount.addAndGet(2);
    MissDeadline deadline = new MissDeadline(MISS_TIMEOUT, System::nanoTime);
    Thread loader = Thread.startVirtualThread(() -> serveMiss(request, deadline));
    Thread.startVirtualThread(() -> watchCaller(request, loader, deadline));
  }

  /** Lets a killed process exit. FUSE_INTERRUPT would not say whether its signal is fatal. */
  private void watchCaller(FuseRequest request, Thread loader, MissDeadline deadline) {
    try (Arena arena = Arena.ofConfined()) {
      while (!loader.join(CALLER_POLL_INTERVAL)) {
        deadline.recordProgress();
        if (Callers.isKilled(request.threadId())) {
          sendReply(request, new FuseReply(arena, 0), Libc.EINTR);
          return;
        }
      }
    } catch (InterruptedException _) {
      // The loader replies by its deadline.
    } finally {
      releaseDevice();
    }
  }

  private void serveMiss(FuseRequest request, MissDeadline deadline) {
    JobScheduler.Job job = jobs.getJob(request);
    job.setBlocked(true);
    try (Arena arena = Arena.ofConfined()) {
      FuseReply reply = new FuseReply(arena, request.getMaxReadBytes());
      int errno = Libc.EIO;
      try {
        if (failedNodes.getIfPresent(request.nodeId()) == null) {
          errno = repeatUntilDeadline(request, job, reply, deadline);
        }
      } catch (RuntimeException e) {
        failedNodes.put(request.nodeId(), true);
        LOG.warn("a read of a mount fails with EIO: {}", e.toString());
      } finally {
        if (errno == Libc.EIO) {
          counters.failureCount().increment();
        }
        job.setBlocked(false);
        sendReply(request, reply, errno);
      }
    } finally {
      releaseDevice();
    }
  }

  private int repeatUntilDeadline(
      FuseRequest request, JobScheduler.Job job, FuseReply reply, MissDeadline deadline) {
    while (true) {
      Source current = source.get();
      try {
        reply.clear();
        Deadline attemptDeadline = Deadline.after(deadline.getRemainingTime());
        return ScopedValue.where(RequestContext.CURRENT, () -> attemptDeadline)
            .call(() -> {
              current.prefetcher().fetchAround(nodes, request, job);
              return handler.handleRequest(request, current, reply);
            });
      } catch (RuntimeException e) {
        if (deadline.getRemainingTime().compareTo(RETRY_DELAY) < 0
            || (e instanceof PitonException error && error.getCode() == ErrorCode.REDACTED)) {
          throw e;
        }
        Deadline.after(RETRY_DELAY).sleepUntilExpired();
      }
    }
  }

  /** ENOENT means that the kernel has given the request up, or has sent it again. */
  private void sendReply(FuseRequest request, FuseReply reply, int errno) {
    int result = errno == FuseHandler.NO_REPLY ? 0 : reply.sendReply(device, request, errno);
    if (result < 0 && result != -Libc.ENOENT && result != -Libc.ENODEV) {
      LOG.error("the reply to opcode={} failed with errno={}", request.opcode(), -result);
    }
  }
}
