package dev.piton.model;

/** The node cannot hold the data of a request: OVERLOADED for now, or TOO_LARGE for its heap. */
public class MemoryLimitException extends PitonException {
  private static final long serialVersionUID = 1;

  public MemoryLimitException(ErrorCode code, String message) {
    super(code, message);
  }

  /** Throws TOO_LARGE if {@code sizeBytes} exceeds {@code limitBytes}. */
  public static void checkLimit(String parameter, long sizeBytes, long limitBytes) {
    if (sizeBytes > limitBytes) {
      throw new MemoryLimitException(
          ErrorCode.TOO_LARGE,
          "%s=%d exceeds the limit %d of this node's heap"
              .formatted(parameter, sizeBytes, limitBytes));
    }
  }
}
