package dev.piton.api;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;

/** The leader's rejection of a land, which holds for every attempt of that request. */
public final class SettledLandException extends PitonException {
  private static final long serialVersionUID = 1;

  public SettledLandException(ErrorCode code, String message) {
    super(code, message);
  }
}
