package dev.piton.mount;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.ConnectException;
import java.util.Locale;

/**
 * The functions of the C library that Java has no API for. On x86-64 and AArch64 each of their
 * arguments travels in a 64-bit register, so one method handle calls them all.
 */
enum Libc {
  CLOSE,
  CONNECT,
  DUP,
  GETSOCKOPT,
  OPEN,
  POLL,
  READ,
  RECVMSG,
  SENDMSG,
  SETPRIORITY,
  SETSOCKOPT,
  SOCKET,
  WRITE;

  static final int ENOENT = 2;
  static final int EINTR = 4;
  static final int EIO = 5;
  static final int EAGAIN = 11;
  static final int ENODEV = 19;
  static final int ENOSYS = 38;
  static final int ECONNREFUSED = 111;
  static final int ESTALE = 116;

  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle DOWNCALL = linkDowncall();
  private static final ThreadLocal<MemorySegment> CALL_STATES =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(CALL_STATE));

  private final long address =
      Linker.nativeLinker().defaultLookup().findOrThrow(name().toLowerCase(Locale.ROOT)).address();

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkDowncall() {
    return Linker.nativeLinker()
        .downcallHandle(
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.captureCallState("errno"));
  }

  int invoke(long first) {
    return invoke(first, 0, 0, 0, 0);
  }

  int invoke(long first, long second, long third) {
    return invoke(first, second, third, 0, 0);
  }

  /** Returns a negated errno on failure. A call that a signal interrupts is repeated. */
  int invoke(long first, long second, long third, long fourth, long fifth) {
    MemorySegment state = CALL_STATES.get();
    MemorySegment function = MemorySegment.ofAddress(address);
    try {
      while (true) {
        int result =
            (int) DOWNCALL.invokeExact(function, state, first, second, third, fourth, fifth);
        if (result >= 0) {
          return result;
        }
        int errno = state.get(JAVA_INT, ERRNO_OFFSET);
        if (errno != EINTR || this == CLOSE) {
          return -errno;
        }
      }
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("function=" + this + " threw a checked exception", e);
    }
  }

  /** Throws {@link ConnectException} for a socket that is absent or has no listener. */
  int invokeChecked(long first, long second, long third) throws IOException {
    int result = invoke(first, second, third);
    if (result < 0) {
      String message = name().toLowerCase(Locale.ROOT) + " failed with errno=" + -result;
      throw result == -ENOENT || result == -ECONNREFUSED
          ? new ConnectException(message)
          : new IOException(message);
    }
    return result;
  }
}
