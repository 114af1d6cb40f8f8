package dev.piton.workspace.files;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/**
 * Calls the C library. On x86-64 and AArch64 Linux every integer or pointer argument travels in a
 * 64-bit register, so one method handle serves all functions and a cold JVM links only once.
 */
final class NativeSystemCalls implements SystemCalls {
  private static final boolean IS_ARM = "aarch64".equals(System.getProperty("os.arch"));
  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle DOWNCALL = linkDowncall();
  private static final ThreadLocal<MemorySegment> CALL_STATES =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(CALL_STATE));

  static final NativeSystemCalls INSTANCE =
      new NativeSystemCalls(Linker.nativeLinker().defaultLookup());

  private final Map<Call, MemorySegment> addresses = new EnumMap<>(Call.class);

  /** The calls that go through {@code syscall}, because the library has no function for them. */
  private final Map<Call, Long> numbers = new EnumMap<>(Call.class);

  NativeSystemCalls(SymbolLookup library) {
    for (Call call : Call.values()) {
      MemorySegment address = library.find(call.name().toLowerCase(Locale.ROOT)).orElse(null);
      if (address == null) {
        numbers.put(call, getNumber(call));
      }
      addresses.put(call, address != null ? address : library.findOrThrow("syscall"));
    }
  }

  /** glibc has wrapped statx and renameat2 since version 2.28, and getdents64 since 2.30. */
  private static long getNumber(Call call) {
    return switch (call) {
      case GETDENTS64 -> IS_ARM ? 61 : 217;
      case RENAMEAT2 -> IS_ARM ? 276 : 316;
      case STATX -> IS_ARM ? 291 : 332;
      default -> throw new IllegalStateException("the C library lacks call=" + call);
    };
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkDowncall() {
    return Linker.nativeLinker()
        .downcallHandle(
            FunctionDescriptor.of(
                JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.captureCallState("errno"));
  }

  @Override
  public int invoke(Call call, long first, long second, long third, long fourth, long fifth) {
    MemorySegment address = addresses.get(call);
    Long number = numbers.get(call);
    MemorySegment state = CALL_STATES.get();
    try {
      while (true) {
        int result =
            number == null
                ? (int)
                    DOWNCALL.invokeExact(address, state, first, second, third, fourth, fifth, 0L)
                : (int)
                    DOWNCALL.invokeExact(
                        address, state, number.longValue(), first, second, third, fourth, fifth);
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
