package dev.piton.consensus.jraft;

import dev.piton.io.BackgroundThreads;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whether a replica has stopped, and the first fatal error if one stopped it. Thread-safe. */
final class Lifecycle {
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  boolean isStopped() {
    return stopped.isDone();
  }

  void markClosed() {
    stopped.complete(null);
  }

  /** Ignored after the first error, and after a close. */
  void reportFatalError(Throwable cause) {
    stopped.completeExceptionally(cause);
  }

  @Nullable Throwable getFatalError() {
    return stopped.isCompletedExceptionally() ? stopped.exceptionNow() : null;
  }

  /** Runs {@code handler} on a new thread, because errors are reported under Raft's locks. */
  void setFatalErrorHandler(Consumer<Throwable> handler) {
    var _ =
        stopped.whenComplete((_, cause) -> {
          if (cause != null) {
            BackgroundThreads.startThread(
                Thread.ofPlatform()
                    .name("raft-fatal-error")
                    .unstarted(() -> handler.accept(cause)));
          }
        });
  }
}
