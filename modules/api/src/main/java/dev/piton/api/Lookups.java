package dev.piton.api;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;

/** Turns a read into a test of existence. */
public final class Lookups {
  private Lookups() {}

  /** Returns false if {@code read} fails with NOT_FOUND. Any other failure propagates. */
  public static boolean isFound(Runnable read) {
    try {
      read.run();
      return true;
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }
}
