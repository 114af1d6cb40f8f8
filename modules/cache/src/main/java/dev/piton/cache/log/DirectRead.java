package dev.piton.cache.log;

import static dev.piton.cache.log.SystemCalls.callKernel;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.piton.io.BlockingCalls;
import dev.piton.io.DiskReads;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Reads the spans of a batch from the device in parallel, by Linux's asynchronous I/O with {@code
 * O_DIRECT}. That takes a fifth of the CPU time of a load into the page cache, which allocates,
 * accounts and later reclaims each page. An instance is a kernel context and a buffer. It returns
 * to the pool only after the last of its requests has ended, since the device writes to the buffer.
 */
final class DirectRead {
  private static final int BLOCK_BYTES = 4 << 10;
  private static final int BUFFER_BYTES = 2 << 20;
  private static final int MAX_REQUEST_COUNT = 128;

  /** Older kernels refuse a nonblocking request that exceeds the device's limit. */
  private static final int MAX_REQUEST_BYTES = 128 << 10;

  /** A shorter gap costs less than one more request. */
  private static final int MAX_GAP_BYTES = 16 << 10;

  private static final int MAX_INSTANCE_COUNT =
      Math.clamp(8L * Runtime.getRuntime().availableProcessors(), 16, 64);

  /** Longer than a read of a solid-state disk. A hand-off costs two more wake-ups. */
  private static final Duration MAX_INLINE_WAIT = Duration.ofMillis(1);

  // The layout of struct iocb, whose opcode 0 is a read, and of struct io_event.
  private static final int IOCB_BYTES = 64;
  private static final int IOCB_FLAGS = 12;
  private static final int IOCB_DESCRIPTOR = 20;
  private static final int IOCB_ADDRESS = 24;
  private static final int IOCB_LENGTH = 32;
  private static final int IOCB_OFFSET = 40;
  private static final int EVENT_BYTES = 32;
  private static final int EVENT_RESULT = 16;

  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private static final Deque<DirectRead> IDLE_INSTANCES = new ConcurrentLinkedDeque<>();
  private static final AtomicInteger INSTANCE_COUNT = new AtomicInteger();

  /** Neighboring spans of a segment, from a block's start to the end of the last. */
  private static final class Range {
    final Segment segment;
    final int offset;
    final int bufferOffset;
    final List<FrameBatch.Span> spans = new ArrayList<>();
    int length;

    Range(Segment segment, int offset, int bufferOffset) {
      this.segment = segment;
      this.offset = offset;
      this.bufferOffset = bufferOffset;
    }

    int getBufferEnd() {
      return bufferOffset + alignUp(length);
    }
  }

  private final long context;
  private final MemorySegment buffer = Arena.global().allocate(BUFFER_BYTES, BLOCK_BYTES);
  private final MemorySegment requests = allocateWords(MAX_REQUEST_COUNT * IOCB_BYTES);
  private final MemorySegment requestAddresses = allocateWords(MAX_REQUEST_COUNT * Long.BYTES);
  private final MemorySegment events = allocateWords(MAX_REQUEST_COUNT * EVENT_BYTES);
  private final MemorySegment inlineTimeout = allocateWords(2 * Long.BYTES);
  private long pendingCount;
  private boolean hasFailed;

  private DirectRead(long context) {
    this.context = context;
    inlineTimeout.set(JAVA_LONG, Long.BYTES, MAX_INLINE_WAIT.toNanos());
    for (long index = 0; index < MAX_REQUEST_COUNT; index++) {
      requestAddresses.setAtIndex(JAVA_LONG, index, requests.address() + index * IOCB_BYTES);
      requests.set(JAVA_INT, index * IOCB_BYTES + IOCB_FLAGS, SystemCalls.RWF_NOWAIT);
    }
  }

  private static MemorySegment allocateWords(int sizeBytes) {
    return Arena.global().allocate(sizeBytes, Long.BYTES);
  }

  private static int alignUp(int sizeBytes) {
    return (sizeBytes + BLOCK_BYTES - 1) & -BLOCK_BYTES;
  }

  /**
   * Copies {@code spans} to {@code output}. Returns false if the kernel refuses or fails any
   * request, or they exceed the limits; a read through the page cache then finds the cause.
   */
  static boolean tryReadSpans(List<FrameBatch.Span> spans, byte[] output, DiskReads reads)
      throws TimeoutException {
    List<Range> ranges = mergeSpans(spans);
    int requestCount = 0;
    for (Range range : ranges) {
      requestCount += Math.ceilDiv(range.length, MAX_REQUEST_BYTES);
    }
    boolean fits =
        requestCount <= MAX_REQUEST_COUNT && ranges.getLast().getBufferEnd() <= BUFFER_BYTES;
    DirectRead read = fits ? acquireInstance() : null;
    return read != null && read.readRanges(ranges, output, reads);
  }

  private static List<Range> mergeSpans(List<FrameBatch.Span> spans) {
    List<FrameBatch.Span> sorted = new ArrayList<>(spans);
    sorted.sort(Comparator.comparingLong(span -> (long) span.segment.number << 32 | span.offset));
    List<Range> ranges = new ArrayList<>();
    Range range = null;
    for (FrameBatch.Span span : sorted) {
      if (range == null
          || !range.segment.equals(span.segment)
          || span.offset > range.offset + range.length + MAX_GAP_BYTES) {
        int bufferOffset = range == null ? 0 : range.getBufferEnd();
        range = new Range(span.segment, span.offset & -BLOCK_BYTES, bufferOffset);
        ranges.add(range);
      }
      range.length = Math.max(range.length, span.offset + span.length - range.offset);
      range.spans.add(span);
    }
    return ranges;
  }

  /** A context that the kernel refuses counts toward the limit, so few calls fail. */
  private static @Nullable DirectRead acquireInstance() {
    DirectRead idle = IDLE_INSTANCES.poll();
    if (idle != null
        || INSTANCE_COUNT.getAndUpdate(count -> Math.min(count + 1, MAX_INSTANCE_COUNT))
            == MAX_INSTANCE_COUNT) {
      return idle;
    }
    MemorySegment context = allocateWords(Long.BYTES);
    return callKernel(SystemCalls.IO_SETUP, MAX_REQUEST_COUNT, context.address(), 0, 0, 0, 0) == 0
        ? new DirectRead(context.get(JAVA_LONG, 0))
        : null;
  }

  private boolean readRanges(List<Range> ranges, byte[] output, DiskReads reads)
      throws TimeoutException {
    boolean hasEnded =
        reads.runInlineRead(() -> {
          submitRequests(ranges);
          // The wait blocks this carrier, so another must be free.
          return (!Thread.currentThread().isVirtual()
                  || SCHEDULER.getMountedVirtualThreadCount() < SCHEDULER.getParallelism())
              && awaitRequests(inlineTimeout.address());
        });
    if (!hasEnded) {
      awaitOffloaded(reads);
    }
    boolean isRead = !hasFailed;
    for (int index = 0; isRead && index < ranges.size(); index++) {
      Range range = ranges.get(index);
      for (FrameBatch.Span span : range.spans) {
        int start = range.bufferOffset + span.offset - range.offset;
        MemorySegment.copy(buffer, JAVA_BYTE, start, output, span.outputOffset, span.length);
      }
    }
    IDLE_INSTANCES.push(this);
    return isRead;
  }

  private void awaitOffloaded(DiskReads reads) throws TimeoutException {
    // After a timeout, the offloaded call may start late or never. A task runs only once.
    FutureTask<Boolean> wait = new FutureTask<>(this::awaitAllRequests);
    BlockingCalls.Call<Boolean, RuntimeException> runWait =
        () -> {
          wait.run();
          return true;
        };
    try {
      reads.runOffloadedRead(runWait);
    } catch (TimeoutException e) {
      var _ =
          BlockingCalls.startCall(() -> runWait.run() && wait.get() && IDLE_INSTANCES.offer(this));
      throw e;
    }
  }

  private void submitRequests(List<Range> ranges) {
    List<Segment> acquired = new ArrayList<>();
    long count = 0;
    for (Range range : ranges) {
      long descriptor = range.segment.acquireDirectDescriptor();
      if (descriptor >= 0) {
        acquired.add(range.segment);
      }
      for (int start = 0; start < range.length; start += MAX_REQUEST_BYTES) {
        int length = Math.min(range.length - start, MAX_REQUEST_BYTES);
        long request = IOCB_BYTES * count++;
        // The event returns this word. A file's last block may be short.
        requests.set(JAVA_LONG, request, length);
        requests.set(JAVA_INT, request + IOCB_DESCRIPTOR, (int) descriptor);
        requests.set(
            JAVA_LONG, request + IOCB_ADDRESS, buffer.address() + range.bufferOffset + start);
        requests.set(JAVA_LONG, request + IOCB_LENGTH, alignUp(length));
        requests.set(JAVA_LONG, request + IOCB_OFFSET, range.offset + start);
      }
    }
    long addresses = requestAddresses.address();
    pendingCount =
        Math.max(0, callKernel(SystemCalls.IO_SUBMIT, context, count, addresses, 0, 0, 0));
    hasFailed = pendingCount < count;
    // The kernel holds the files of pending requests.
    acquired.forEach(Segment::release);
  }

  /** Returns whether all have ended before the timeout at {@code timeoutAddress} or a signal. */
  private boolean awaitRequests(long timeoutAddress) {
    long count =
        callKernel(
            SystemCalls.IO_GETEVENTS,
            context,
            pendingCount,
            pendingCount,
            events.address(),
            timeoutAddress,
            0);
    for (long event = 0; event < count * EVENT_BYTES; event += EVENT_BYTES) {
      hasFailed |= events.get(JAVA_LONG, event + EVENT_RESULT) < events.get(JAVA_LONG, event);
      pendingCount--;
    }
    return pendingCount == 0;
  }

  private boolean awaitAllRequests() {
    while (pendingCount > 0) {
      awaitRequests(0);
    }
    return true;
  }
}
