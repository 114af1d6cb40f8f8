package dev.piton.mount;

import static dev.piton.mount.SocketDescriptors.SOL_SOCKET;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A connection to the helper, whose messages carry descriptors; {@code helper.h} defines them. Each
 * call blocks its platform thread for at most {@value #TIMEOUT_SECONDS} s. Not thread-safe.
 */
final class HelperConnection implements AutoCloseable {
  static final int SERVE = 1;
  static final int MOUNT = 2;
  static final int UNMOUNT = 3;
  static final int READ_AHEAD = 4;
  static final int REVOKE = 5;
  static final int MAX_DATA_BYTES = 32 << 10;
  static final int NO_DESCRIPTOR = -1;

  private static final int PROTOCOL_VERSION = 1;
  private static final int LAYERS_OFFSET = 12;
  private static final int LAYER_NAME_BYTES = 160;
  private static final int DATA_OFFSET =
      LAYERS_OFFSET + LayerPlanner.MAX_LAYER_COUNT * LAYER_NAME_BYTES;
  private static final int MAX_REPLY_BYTES = 512;
  private static final int REPLY_SUCCESS = 0;
  private static final int REPLY_REFUSED = 1;
  private static final int REPLY_RESUMED = 3;

  /** Longer than the helper lets a request run, and shorter than a job waits. */
  private static final int TIMEOUT_SECONDS = 10;

  private static final int O_PATH = 010000000;
  private static final int O_CLOEXEC = 02000000;
  private static final short AF_UNIX = 1;
  private static final int SOCK_SEQPACKET = 5;
  private static final int SO_RCVTIMEO = 20;
  private static final int SO_SNDTIMEO = 21;
  private static final int SCM_RIGHTS = 1;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final int MSG_CMSG_CLOEXEC = 0x40000000;
  private static final int SOCKADDR_UN_BYTES = 110;
  private static final int MSGHDR_BYTES = 56;
  private static final int CMSGHDR_BYTES = 16;
  private static final int CONTROL_BYTES = CMSGHDR_BYTES + 2 * Integer.BYTES;

  /**
   * @param mountName that of a new mount's owner record; empty from a helper of release 0.7.0
   */
  record Reply(boolean isResumed, List<Integer> descriptors, String mountName) {}

  private final int socket;

  private HelperConnection(int socket) {
    this.socket = socket;
  }

  /** {@code path} may be longer than a socket's address, since it is reached by a descriptor. */
  static HelperConnection connect(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int file =
          Libc.OPEN.invokeChecked(
              arena.allocateFrom(path.toString()).address(), O_PATH | O_CLOEXEC, 0);
      try {
        HelperConnection connection =
            new HelperConnection(Libc.SOCKET.invokeChecked(AF_UNIX, SOCK_SEQPACKET | O_CLOEXEC, 0));
        connection.connectOrClose(arena, "/proc/self/fd/" + file);
        return connection;
      } finally {
        var _ = Libc.CLOSE.invoke(file);
      }
    }
  }

  private void connectOrClose(Arena arena, String path) throws IOException {
    MemorySegment timeout = arena.allocateFrom(JAVA_LONG, TIMEOUT_SECONDS, 0);
    for (int option : List.of(SO_RCVTIMEO, SO_SNDTIMEO)) {
      var _ =
          Libc.SETSOCKOPT.invoke(socket, SOL_SOCKET, option, timeout.address(), timeout.byteSize());
    }
    MemorySegment address = arena.allocate(SOCKADDR_UN_BYTES, Short.BYTES);
    address.set(JAVA_SHORT, 0, AF_UNIX);
    address.setString(Short.BYTES, path);
    try {
      Libc.CONNECT.invokeChecked(socket, address.address(), address.byteSize());
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /**
   * Sends the connection's one request.
   *
   * @throws MountException if the helper reports a failure
   */
  Reply sendRequest(int type, List<View> layers, byte[] data, int descriptor) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment request = arena.allocate(DATA_OFFSET + data.length, Integer.BYTES);
      request.set(JAVA_INT, 0, PROTOCOL_VERSION);
      request.set(JAVA_INT, 4, type);
      request.set(JAVA_INT, 8, data.length);
      for (int index = 0; index < layers.size(); index++) {
        request.setString(
            LAYERS_OFFSET + (long) index * LAYER_NAME_BYTES, layers.get(index).getName());
      }
      MemorySegment.copy(data, 0, request, JAVA_BYTE, DATA_OFFSET, data.length);
      MemorySegment control = MemorySegment.NULL;
      if (descriptor != NO_DESCRIPTOR) {
        control = arena.allocate(CONTROL_BYTES, Long.BYTES);
        control.set(JAVA_LONG, 0, CMSGHDR_BYTES + Integer.BYTES);
        control.set(JAVA_INT, 8, SOL_SOCKET);
        control.set(JAVA_INT, 12, SCM_RIGHTS);
        control.set(JAVA_INT, CMSGHDR_BYTES, descriptor);
      }
      Libc.SENDMSG.invokeChecked(socket, createHeader(arena, request, control), MSG_NOSIGNAL);
      return receiveReply(arena);
    }
  }

  private Reply receiveReply(Arena arena) throws IOException {
    MemorySegment reply = arena.allocate(MAX_REPLY_BYTES + 1);
    MemorySegment control = arena.allocate(CONTROL_BYTES, Long.BYTES);
    long header = createHeader(arena, reply.asSlice(0, MAX_REPLY_BYTES), control);
    if (Libc.RECVMSG.invokeChecked(socket, header, MSG_CMSG_CLOEXEC) == 0) {
      throw new IOException("it closed the connection");
    }
    int code = reply.get(JAVA_BYTE, 0);
    if (code != REPLY_SUCCESS && code != REPLY_RESUMED) {
      String message = reply.getString(1);
      throw code == REPLY_REFUSED
          ? MountException.ofRefusal(message)
          : MountException.ofUnavailability(message, null);
    }
    List<Integer> descriptors = new ArrayList<>();
    for (long offset = CMSGHDR_BYTES; offset < control.get(JAVA_LONG, 0); offset += Integer.BYTES) {
      descriptors.add(control.get(JAVA_INT, offset));
    }
    return new Reply(code == REPLY_RESUMED, descriptors, reply.getString(1));
  }

  void sendHeartbeat() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long header = createHeader(arena, arena.allocate(1), MemorySegment.NULL);
      int result = Libc.SENDMSG.invoke(socket, header, MSG_NOSIGNAL);
      // A paused helper reads nothing, and continues later.
      if (result < 0 && result != -Libc.EAGAIN) {
        throw new IOException("sendmsg failed with errno=" + -result);
      }
    }
  }

  /** Returns the address of a {@code msghdr}. */
  private static long createHeader(Arena arena, MemorySegment data, MemorySegment control) {
    MemorySegment header = arena.allocate(MSGHDR_BYTES, Long.BYTES);
    header.set(ADDRESS, 16, arena.allocateFrom(JAVA_LONG, data.address(), data.byteSize()));
    header.set(JAVA_LONG, 24, 1);
    header.set(ADDRESS, 32, control);
    header.set(JAVA_LONG, 40, control.byteSize());
    return header.address();
  }

  @Override
  public void close() {
    var _ = Libc.CLOSE.invoke(socket);
  }
}
