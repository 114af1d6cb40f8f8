package dev.piton.workspace.files;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/**
 * Calls the C library. On x86-64 and AArch64 Linux every integer or pointer argument travels in a
 * 64-bit register, so one method handle serves all functions and a cold JVM links only once.
 */
final class NativeSystemCalls implements SystemCalls {
  static final NativeSystemCalls INSTANCE = new NativeSystemCalls();

  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle DOWNCALL = linkDowncall();
  private static final Map<Call, MemorySegment> ADDRESSES = findAddresses();
  private static final ThreadLocal<MemorySegment> CALL_STATES =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(CALL_STATE));

  private NativeSystemCalls() {}

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkDowncall() {
    return Linker.nativeLinker()
        .downcallHandle(
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.captureCallState("errno"));
  }

  private static Map<Call, MemorySegment> findAddresses() {
    Map<Call, MemorySegment> addresses = new EnumMap<>(Call.class);
    for (Call call : Call.values()) {
      addresses.put(
          call,
          Linker.nativeLinker().defaultLookup().findOrThrow(call.name().toLowerCase(Locale.ROOT)));
    }
    return addresses;
  }

  @Override
  public int invoke(Call call, long first, long second, long third, long fourth, long fifth) {
    MemorySegment address = ADDRESSES.get(call);
    MemorySegment state = CALL_STATES.get();
    try {
      while (true) {
        int result =
            (int) DOWNCALL.invokeExact(address, state, first, second, third, fourth, fifth);
        if (result != -1) {
          return result;
        }
        int errno = state.get(JAVA_INT, ERRNO_OFFSET);
        // Linux releases a descriptor even if close is interrupted.
        if (errno != Errno.EINTR || call == Call.CLOSE) {
          return -errno;
        }
      }
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("call=" + call + " threw a checked exception", e);
    }
  }
}
