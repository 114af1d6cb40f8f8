package dev.piton.api;

/** Ends work under {@link RequestContext#allowRestart}, so that it holds nothing while it waits. */
public final class RestartException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RestartException() {
    super(null, null, false, false);
  }
}
