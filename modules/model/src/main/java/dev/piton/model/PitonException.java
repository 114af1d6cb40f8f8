package dev.piton.model;

import org.jspecify.annotations.Nullable;

/** A failure with a code that a client can act on. */
public class PitonException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final ErrorCode code;
  private final @Nullable ErrorReason reason;

  public PitonException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public PitonException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(code, null, message, cause);
  }

  public PitonException(
      ErrorCode code, @Nullable ErrorReason reason, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
    this.reason = reason;
  }

  public @Nullable ErrorReason getReason() {
    return reason;
  }

  public ErrorCode getCode() {
    return code;
  }

  public static PitonException invalidRequest(String message) {
    return new PitonException(ErrorCode.INVALID_REQUEST, message);
  }

  public static PitonException notFound(String message) {
    return new PitonException(ErrorCode.NOT_FOUND, message);
  }

  public static PitonException overloaded(String message) {
    return new PitonException(ErrorCode.OVERLOADED, message);
  }

  public static PitonException unavailable(String message) {
    return new PitonException(ErrorCode.UNAVAILABLE, message);
  }

  public static PitonException unavailable(String message, Throwable cause) {
    return new PitonException(ErrorCode.UNAVAILABLE, message, cause);
  }

  /** Returns {@code value} in quotes for an error message, abbreviated to 200 characters. */
  public static String quoteValue(String value) {
    int maxLength = 200;
    return value.length() <= maxLength
        ? '"' + value + '"'
        : '"' + value.substring(0, value.offsetByCodePoints(0, maxLength / 2)) + "\"...";
  }
}
