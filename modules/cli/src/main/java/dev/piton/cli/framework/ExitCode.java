package dev.piton.cli.framework;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;

/** The process exit codes, and the only mapping from failures to them. */
public enum ExitCode {
  SUCCESS(0),
  ERROR(1),
  USAGE(2),
  CONFLICT(3),
  /** Unavailable or overloaded; safe to retry. */
  UNAVAILABLE(4),
  LAND_OUTCOME_UNKNOWN(5);

  private final int value;

  ExitCode(int value) {
    this.value = value;
  }

  public int getValue() {
    return value;
  }

  public static ExitCode forFailure(Throwable failure) {
    return switch (failure) {
      case CommandException exception -> exception.getExitCode();
      case PitonException exception when exception.getCode() == ErrorCode.CONFLICT -> CONFLICT;
      case PitonException exception when exception.getCode().isTransient() -> UNAVAILABLE;
      default -> ERROR;
    };
  }
}
