package dev.piton.git;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Checks one batch while the caller stores the next. Not thread-safe. */
final class BackgroundCheck implements AutoCloseable {
  /** A comparison with Git. */
  @FunctionalInterface
  interface Check {
    void runCheck() throws IOException;
  }

  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private Future<?> pending = CompletableFuture.completedFuture(true);

  /** First waits for the previous check, and throws its failure. */
  void startCheck(Check check) throws IOException {
    awaitCheck();
    pending =
        executor.submit(() -> {
          check.runCheck();
          return true;
        });
  }

  void awaitCheck() throws IOException {
    Futures.awaitResult(pending);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
