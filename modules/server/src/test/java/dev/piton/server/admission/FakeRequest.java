package dev.piton.server.admission;

import dev.piton.model.PitonException;
import java.util.concurrent.CompletableFuture;

/** A request that runs until it is finished or aborted. */
final class FakeRequest implements Admissible {
  final CompletableFuture<Boolean> started = new CompletableFuture<>();
  final CompletableFuture<Boolean> finished = new CompletableFuture<>();
  volatile long stallNanos;
  private final RequestClass requestClass;
  private final String subject;

  FakeRequest(RequestClass requestClass, String subject) {
    this.requestClass = requestClass;
    this.subject = subject;
  }

  /** Waits, and returns true if the request started and false if it was refused. */
  boolean awaitDecision() {
    return started.join();
  }

  @Override
  public RequestClass getRequestClass() {
    return requestClass;
  }

  @Override
  public String getSubject() {
    return subject;
  }

  @Override
  public void serve() {
    started.complete(true);
    finished.join();
  }

  @Override
  public void refuse(PitonException reason) {
    started.complete(false);
  }

  @Override
  public long getStallNanos() {
    return stallNanos;
  }

  @Override
  public void abort() {
    finished.complete(false);
  }
}
