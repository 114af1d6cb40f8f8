package dev.piton.mount;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;

/**
 * Gets the descriptor of a socket, for which Java has no API. The runtime is bundled, so its
 * classes are known. {@code --add-opens} would do instead, but a JVM then loads no linked AOT
 * cache.
 */
final class SocketDescriptors {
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
