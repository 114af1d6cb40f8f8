package dev.piton.cache.log;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The Linux system calls that the JDK lacks, by their numbers on x86-64 and on AArch64. */
final class SystemCalls {
  private static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");
  static final long OPENAT = IS_ARM ? 56 : 257;
  static final long CLOSE = IS_ARM ? 57 : 3;
  static final long PREADV2 = IS_ARM ? 286 : 327;
  static final long FADVISE = IS_ARM ? 223 : 221;
  static final long FSTATFS = IS_ARM ? 44 : 138;
  static final long MMAP = IS_ARM ? 222 : 9;
  static final long MUNMAP = IS_ARM ? 215 : 11;
  static final long MINCORE = IS_ARM ? 232 : 27;
  static final long IO_SETUP = IS_ARM ? 0 : 206;
  static final long IO_SUBMIT = IS_ARM ? 2 : 209;
  static final long IO_GETEVENTS = IS_ARM ? 4 : 208;
  static final long O_DIRECT = IS_ARM ? 0x10000 : 0x4000;
  static final int RWF_NOWAIT = 8;

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                  JAVA_LONG));

  private SystemCalls() {}

  /** Returns -1 after any error. */
  static long callKernel(
      long number, long first, long second, long third, long fourth, long fifth, long sixth) {
    try {
      return (long) SYSCALL.invokeExact(number, first, second, third, fourth, fifth, sixth);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("system call number=" + number + " threw", e);
    }
  }
}
