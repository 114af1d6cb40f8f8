package dev.piton.sim;

/**
 * An option, trace, history or repository is invalid. The message names the parameter and value.
 */
public final class InvalidInputException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InvalidInputException(String message) {
    super(message);
  }
}
