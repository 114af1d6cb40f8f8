package dev.piton.workspace.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.JobScheduler;
import dev.piton.api.RequestContext;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The host's side of a command whose effects happen in a job's process; {@code launcher/protocol.h}
 * is the other. Neither side trusts the other. Numbers are little-endian. Not thread-safe.
 *
 * <p>An operation is its code (1 byte), flags (1), two handles (2 each), the size of its name (2),
 * a value (4) and the size of its data (4), then the name and the data. This side chooses the
 * handle of what an operation opens, so it need not wait before using it. The flags give one of
 * four modes:
 *
 * <ul>
 *   <li>With a reply: a result that is a negated errno on failure (4), a size (4) and data.
 *   <li>In a batch, with a reply. The name is then a path, and consecutive ones run in any order.
 *   <li>With its failure ignored.
 *   <li>Deferred: a failure inserts a report among the replies, and cancels everything until {@link
 *       JobOperation#RESUME}.
 * </ul>
 */
public final class JobChannel {
  static final int PARENT_HANDLE = 0;
  static final byte[] NO_DATA = new byte[0];
  static final int MAX_DATA_BYTES = 1 << 20;

  private static final int FLAG_DEFERRED = 0;
  private static final int FLAG_REPLY = 1;
  private static final int FLAG_IGNORE_FAILURE = 2;
  private static final int FLAG_BATCH = 4;

  /** Asks for a birth time in each later status. A launcher of 0.6.0 ignores it. */
  private static final int CONFIRM_WITH_BIRTH_TIMES = 1;

  static final int HEADER_BYTES = 16;
  private static final int REPLY_HEADER_BYTES = 8;
  private static final int DEFERRED_FAILURE = Integer.MIN_VALUE;
  private static final int MAX_HANDLE = 0xffff;
  private static final int MAX_UNCONFIRMED_HANDLE_COUNT = 1024;

  /** Bounds the listeners here and the replies that the job holds; see {@link #sendBatched}. */
  private static final int MAX_PENDING_WEIGHT = 2048;

  private static final int WEIGHT_BYTES = 4 << 10;

  /** A command may hold a few replies at once, beside what it parses from them. */
  private static final long REPLY_SIZE_FACTOR = 4;

  /** Above the limit of any file system. A name is copied into paths and messages. */
  private static final int MAX_NAME_BYTES = 4 << 10;

  /** One operation. {@code name} has the encoding of {@link FileNames}. */
  record Request(
      JobOperation operation, int handle, String name, int otherHandle, int value, byte[] data) {
    Request(JobOperation operation, int handle, String name) {
      this(operation, handle, name, 0, 0, NO_DATA);
    }
  }

  /** What the job sent for one operation, or as its first message. */
  public record Reply(int result, byte[] bytes) {
    /** Returns a new view of the bytes. */
    ByteBuffer wrapBytes() {
      return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    String decodeName(int offset, int length) {
      if (length > MAX_NAME_BYTES) {
        throw PitonException.invalidRequest("the job sent a name of size_bytes=" + length);
      }
      return FileNames.decodeName(bytes, offset, length);
    }
  }

  /** The listener of an operation that was sent. */
  record Pending(int weight, Consumer<Reply> listener) {
    /** The reply may have {@code replyBytes}. */
    static Pending of(Request request, int replyBytes, Consumer<Reply> listener) {
      return new Pending(1 + (replyBytes + request.name().length()) / WEIGHT_BYTES, listener);
    }
  }

  private final InputStream input;
  private final OutputStream output;
  private final Queue<Pending> pending = new ArrayDeque<>();
  private int pendingWeight;
  private boolean isWriting;
  private boolean canCompare;
  private boolean canListMountPoints;

  /**
   * By handle: the path of a name below it. A handle is reused only once no failure can name it.
   */
  private final List<UnaryOperator<String>> describers = new ArrayList<>();

  private final List<Integer> closedHandles = new ArrayList<>();
  private final Deque<Integer> freeHandles = new ArrayDeque<>();
  private @Nullable SystemCallException deferredFailure;
  private @Nullable UncheckedIOException connectionFailure;

  /** {@code output} is buffered. */
  public JobChannel(InputStream input, OutputStream output) {
    this.input = input;
    this.output = output;
    describers.add(UnaryOperator.identity());
  }

  /** Returns the parent of the job's target, which the job opened if {@code exists}. */
  public Directory openParent(String path, int effectiveUserId, boolean exists) {
    RemoteDirectory parent = RemoteDirectory.ofParent(this, path, effectiveUserId);
    describers.set(PARENT_HANDLE, parent::describeChild);
    RequestContext.getCurrent().setHeartbeatSender(this::trySendHeartbeat);
    sendDeferred(new Request(JobOperation.CONFIRM, 0, "", 0, CONFIRM_WITH_BIRTH_TIMES, NO_DATA));
    if (!exists) {
      sendDeferred(new Request(JobOperation.CREATE_PARENT, PARENT_HANDLE, ""));
    }
    return parent;
  }

  /** Declares that the job has {@link JobOperation#COMPARE_DIRECTORY}, which 0.6.0 lacks. */
  public void setCanCompare(boolean value) {
    canCompare = value;
  }

  boolean canCompare() {
    return canCompare;
  }

  /** Declares that the job has {@link JobOperation#LIST_MOUNT_POINTS}, which 0.7.0 lacks. */
  public void setCanListMountPoints(boolean value) {
    canListMountPoints = value;
  }

  boolean canListMountPoints() {
    return canListMountPoints;
  }

  public OutputStream openStdout() {
    return new JobOutput(JobOperation.WRITE_STDOUT);
  }

  public OutputStream openStderr() {
    return new JobOutput(JobOperation.WRITE_STDERR);
  }

  /** Has the job name {@code tips} if it repeats the command to resume its output. */
  public void sendPinnedTips(String tips) {
    sendText(JobOperation.PIN_MAIN, tips);
  }

  /** Ends the command, which has changed nothing that a second run would not also change. */
  public void sendDecline(String reason) {
    sendText(JobOperation.DECLINE, reason);
  }

  public void sendExit(int exitCode) {
    writeRequest(new Request(JobOperation.EXIT, 0, "", 0, exitCode, NO_DATA), FLAG_DEFERRED);
  }

  private void sendText(JobOperation operation, String text) {
    writeRequest(new Request(operation, 0, "", 0, 0, text.getBytes(UTF_8)), FLAG_DEFERRED);
  }

  int allocateHandle() {
    if (closedHandles.size() >= MAX_UNCONFIRMED_HANDLE_COUNT) {
      var _ = call(new Request(JobOperation.CONFIRM, 0, ""));
    }
    if (!freeHandles.isEmpty()) {
      return freeHandles.pop();
    }
    Limits.checkLimit("open files count", describers.size(), MAX_HANDLE);
    describers.add(UnaryOperator.identity());
    return describers.size() - 1;
  }

  void setDescriber(int handle, UnaryOperator<String> describer) {
    describers.set(handle, describer);
  }

  /** Also for a handle whose opening failed. The job closes everything if the connection ends. */
  void closeHandle(int handle) {
    if (connectionFailure == null && handle != PARENT_HANDLE) {
      sendDeferred(new Request(JobOperation.CLOSE, handle, ""));
      closedHandles.add(handle);
    }
  }

  void sendDeferred(Request request) {
    writeRequest(request, FLAG_DEFERRED);
  }

  void sendIgnoringFailure(Request request) {
    writeRequest(request, FLAG_IGNORE_FAILURE);
  }

  /**
   * Sends {@code requests} together, and throws the failure of any deferred operation before them.
   */
  List<Reply> callAll(Request... requests) {
    List<Reply> replies = new ArrayList<>(requests.length);
    for (Request request : requests) {
      writeRequest(request, FLAG_REPLY);
      addPending(new Pending(1, replies::add));
    }
    awaitReplies();
    closedHandles.forEach(freeHandles::push);
    closedHandles.clear();
    return replies;
  }

  Reply call(Request request) {
    return callAll(request).getFirst();
  }

  /** {@code listener} must not throw or use this channel. The reply may have {@code replyBytes}. */
  void sendBatched(Request request, int replyBytes, Consumer<Reply> listener) {
    JobScheduler.beginWork(JobScheduler.FILE_WEIGHT_BYTES + request.data().length + replyBytes);
    writeRequest(request, FLAG_REPLY | FLAG_BATCH);
    addPending(Pending.of(request, replyBytes, listener));
    limitPending();
  }

  /** As {@link #sendBatched}, for operations from {@link #encodeBatched} and their data. */
  void sendEncoded(byte[] bytes, int sizeBytes, List<Pending> listeners) {
    JobScheduler.beginWork(JobScheduler.FILE_WEIGHT_BYTES * listeners.size() + sizeBytes);
    writeBytes(bytes, 0, sizeBytes);
    listeners.forEach(this::addPending);
    limitPending();
  }

  private void limitPending() {
    if (pendingWeight > MAX_PENDING_WEIGHT) {
      readReplies(MAX_PENDING_WEIGHT / 2);
    }
  }

  private void addPending(Pending operation) {
    pending.add(operation);
    pendingWeight += operation.weight();
  }

  /** Waits for every reply, and throws the failure of a deferred operation before them. */
  void awaitReplies() {
    readReplies(0);
    SystemCallException failure = deferredFailure;
    if (failure != null) {
      deferredFailure = null;
      sendDeferred(new Request(JobOperation.RESUME, 0, ""));
      throw failure;
    }
  }

  private void readReplies(int maxRemainingWeight) {
    if (pendingWeight > maxRemainingWeight) {
      flushOutput();
    }
    while (pendingWeight > maxRemainingWeight) {
      Reply reply = readReply();
      if (reply.result() != DEFERRED_FAILURE) {
        pendingWeight -= pending.element().weight();
        pending.remove().listener().accept(reply);
      } else if (deferredFailure == null) {
        deferredFailure = decodeFailure(reply);
      } else {
        throw recordFailure(new IOException("the job reported a second deferred failure"));
      }
    }
  }

  /** Reads the job's first message, or its next reply. */
  public Reply readReply() {
    try {
      ByteBuffer prefix =
          ByteBuffer.wrap(readBytes(REPLY_HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
      int sizeBytes = prefix.getInt(Integer.BYTES);
      if (sizeBytes < 0) {
        throw new IOException("a reply has size_bytes=" + sizeBytes);
      }
      try {
        MemoryCharge.holdTransientBytes(REPLY_SIZE_FACTOR * sizeBytes);
      } catch (PitonException e) {
        input.skipNBytes(sizeBytes);
        dropPending(prefix.getInt(0));
        throw e;
      }
      return new Reply(prefix.getInt(0), readBytes(sizeBytes));
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  private void dropPending(int result) {
    if (result != DEFERRED_FAILURE && !pending.isEmpty()) {
      pendingWeight -= pending.remove().weight();
    }
  }

  private byte[] readBytes(int sizeBytes) throws IOException {
    byte[] bytes = new byte[sizeBytes];
    if (input.readNBytes(bytes, 0, sizeBytes) < sizeBytes) {
      throw new EOFException("the job closed the connection");
    }
    return bytes;
  }

  private SystemCallException decodeFailure(Reply reply) {
    ByteBuffer report = reply.wrapBytes();
    int errno = report.getInt();
    JobOperation operation = JobOperation.ofCode(report.getInt());
    UnaryOperator<String> describer = describers.get(report.getInt());
    String name = reply.decodeName(report.position(), report.remaining());
    return new SystemCallException(operation.verb, describer.apply(name), errno);
  }

  private void writeRequest(Request request, int flags) {
    writeRequest(request, flags, 0, request.data().length);
  }

  private void writeRequest(Request request, int flags, int dataOffset, int dataBytes) {
    byte[] name = FileNames.encodeName(request.name());
    byte[] head = new byte[HEADER_BYTES + name.length];
    encodeHead(request, flags, name, dataBytes, head, 0);
    writeBytes(head, 0, head.length);
    writeBytes(request.data(), dataOffset, dataBytes);
  }

  /** Writes the header and {@code name} at {@code offset}. The caller appends {@code dataBytes}. */
  static void encodeBatched(Request request, byte[] name, int dataBytes, byte[] bytes, int offset) {
    encodeHead(request, FLAG_REPLY | FLAG_BATCH, name, dataBytes, bytes, offset);
  }

  private static void encodeHead(
      Request request, int flags, byte[] name, int dataBytes, byte[] bytes, int offset) {
    bytes[offset] = request.operation().getCode();
    bytes[offset + 1] = (byte) flags;
    putNumber(request.handle(), Short.BYTES, bytes, offset + 2);
    putNumber(request.otherHandle(), Short.BYTES, bytes, offset + 4);
    putNumber(name.length, Short.BYTES, bytes, offset + 6);
    putNumber(request.value(), Integer.BYTES, bytes, offset + 8);
    putNumber(dataBytes, Integer.BYTES, bytes, offset + 12);
    System.arraycopy(name, 0, bytes, offset + HEADER_BYTES, name.length);
  }

  private static void putNumber(int value, int sizeBytes, byte[] bytes, int offset) {
    for (int index = 0; index < sizeBytes; index++) {
      bytes[offset + index] = (byte) (value >> (Byte.SIZE * index));
    }
  }

  private void writeBytes(byte[] bytes, int offset, int length) {
    if (connectionFailure != null) {
      throw new UncheckedIOException(connectionFailure.getMessage(), connectionFailure.getCause());
    }
    isWriting = true;
    try {
      output.write(bytes, offset, length);
    } catch (IOException e) {
      throw recordFailure(e);
    } finally {
      isWriting = false;
    }
  }

  /** Sends {@code length} bytes of the request's data, in as many operations as they need. */
  void sendData(Request request, int offset, int length) {
    for (int done = 0; done < length; done += MAX_DATA_BYTES) {
      int sizeBytes = Math.min(length - done, MAX_DATA_BYTES);
      JobScheduler.beginWork(sizeBytes);
      writeRequest(request, FLAG_DEFERRED, offset + done, sizeBytes);
    }
  }

  /** Sends what is buffered, and otherwise an empty operation, which restarts the job's timeout. */
  public void sendHeartbeat() {
    sendDeferred(new Request(JobOperation.CONFIRM, 0, ""));
    flushOutput();
  }

  /**
   * As {@link #sendHeartbeat}, from a wait that may be within a write. Returns false if it fails.
   */
  private boolean trySendHeartbeat() {
    try {
      if (!isWriting) {
        sendHeartbeat();
      }
      return !isWriting;
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  void flushOutput() {
    isWriting = true;
    try {
      output.flush();
    } catch (IOException e) {
      throw recordFailure(e);
    } finally {
      isWriting = false;
    }
  }

  private UncheckedIOException recordFailure(IOException cause) {
    pending.clear();
    pendingWeight = 0;
    connectionFailure = new UncheckedIOException(cause);
    return connectionFailure;
  }

  /** The last operation sends everything, so flushing is left to {@link #sendHeartbeat}. */
  private final class JobOutput extends OutputStream {
    private final JobOperation operation;

    JobOutput(JobOperation operation) {
      this.operation = operation;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      sendData(new Request(operation, 0, "", 0, 0, bytes), offset, length);
    }
  }
}
