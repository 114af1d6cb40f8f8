package dev.piton.mount;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Field;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;

/**
 * Gets the descriptor of a socket, for which Java has no API. The runtime is bundled, so its
 * classes are known. {@code --add-opens} would do instead, but a JVM then loads no linked AOT
 * cache.
 */
final class SocketDescriptors {
  static final int SOL_SOCKET = 1;
  private static final int SO_PEERCRED = 17;

  private SocketDescriptors() {}

  /** Returns a new descriptor of {@code channel}'s socket, which the caller closes. */
  static int duplicateDescriptor(SocketChannel channel) throws IOException {
    int descriptor = Libc.DUP.invokeChecked(readDescriptor(channel), 0, 0);
    // Had the channel closed first, its number could have been another job's by then.
    if (!channel.isOpen()) {
      var _ = Libc.CLOSE.invoke(descriptor);
      throw new ClosedChannelException();
    }
    return descriptor;
  }

  /** Returns the id of the process at the other end of {@code channel}, or 0 if it is unknown. */
  static int findPeerProcess(SocketChannel channel) {
    try (Arena arena = Arena.ofConfined()) {
      // The process id is the first field of a ucred.
      MemorySegment processId = arena.allocate(JAVA_INT);
      MemorySegment length = arena.allocateFrom(JAVA_INT, Integer.BYTES);
      var _ =
          Libc.GETSOCKOPT.invoke(
              readDescriptor(channel),
              SOL_SOCKET,
              SO_PEERCRED,
              processId.address(),
              length.address());
      return processId.get(JAVA_INT, 0);
    } catch (IOException _) {
      return 0;
    }
  }

  private static int readDescriptor(SocketChannel channel) throws IOException {
    try {
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      Field field = channel.getClass().getDeclaredField("fdVal");
      Object offset = type.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
      return (Integer)
          type.getMethod("getInt", Object.class, long.class).invoke(unsafe, channel, offset);
    } catch (ReflectiveOperationException e) {
      throw new IOException("this runtime hides the descriptor of a socket", e);
    }
  }
}
