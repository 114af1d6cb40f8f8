package dev.piton.git;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Repeats an idempotent request, so that a long transfer outlasts a failover or an overload. */
final class Retries {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final long INITIAL_DELAY_MILLIS = 20;
  private static final long MAX_DELAY_MILLIS = 2000;

  interface Request<T> {
    T send() throws IOException;
  }

  private Retries() {}

  static <T> T sendRequest(Request<T> request) throws IOException {
    return sendRequest(request, TIMEOUT);
  }

  /** {@code overloadTimeout} applies while the response is OVERLOADED. */
  static <T> T sendRequest(Request<T> request, Duration overloadTimeout) throws IOException {
    long startNanos = System.nanoTime();
    for (long delayMillis = INITIAL_DELAY_MILLIS;
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS)) {
      try {
        return request.send();
      } catch (PitonException e) {
        Duration timeout = e.getCode() == ErrorCode.OVERLOADED ? overloadTimeout : TIMEOUT;
        if (!e.getCode().isTransient() || System.nanoTime() - startNanos > timeout.toNanos()) {
          throw e;
        }
      }
      try {
        Thread.sleep(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }
}
