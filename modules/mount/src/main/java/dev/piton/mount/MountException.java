package dev.piton.mount;

import org.jspecify.annotations.Nullable;

/** A mount or an unmount that did not happen. */
public final class MountException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isRefusal;

  private MountException(String message, boolean isRefusal, @Nullable Throwable cause) {
    super(message, cause);
    this.isRefusal = isRefusal;
  }

  /** {@code predicate} completes a sentence about the directory, such as "is not empty". */
  static MountException ofRefusal(String predicate) {
    return new MountException(predicate, true, null);
  }

  static MountException ofUnavailability(String reason, @Nullable Throwable cause) {
    return new MountException(reason, false, cause);
  }

  /** Returns whether the job's directory is the cause, and the message a predicate about it. */
  public boolean isRefusal() {
    return isRefusal;
  }
}
