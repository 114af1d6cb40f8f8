package dev.piton.consensus;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Error numbers of Linux. Java and RocksDB expose only their messages, which depend on the locale.
 */
public enum SystemError {
  ENOENT(2),
  EIO(5),
  ENOMEM(12),
  ENFILE(23),
  EMFILE(24),
  ENOSPC(28);

  private final int number;

  SystemError(int number) {
    this.number = number;
  }

  /** Returns whether {@code failure} or one of its causes has the message of this error. */
  public boolean isCauseOf(Throwable failure) {
    String message = readMessage();
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(cause -> cause.toString().contains(message));
  }

  @SuppressWarnings("restricted")
  private String readMessage() {
    Linker linker = Linker.nativeLinker();
    try {
      var message =
          (MemorySegment)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("strerror"),
                      FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT))
                  .invokeExact(number);
      return message.reinterpret(Long.MAX_VALUE).getString(0);
    } catch (Throwable e) {
      throw new LinkageError("cannot call strerror for errno=" + number, e);
    }
  }
}
