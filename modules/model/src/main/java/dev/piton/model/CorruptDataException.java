package dev.piton.model;

/**
 * Bytes that are malformed or do not match their id. The code is UNAVAILABLE because another copy
 * may be intact; a caller that decodes a client's request reports INVALID_REQUEST instead.
 */
public final class CorruptDataException extends PitonException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    super(ErrorCode.UNAVAILABLE, message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(ErrorCode.UNAVAILABLE, message, cause);
  }
}
