package dev.piton.server.admission;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A request that runs until it is finished or aborted. */
final class FakeRequest implements AdmissionRequest {
  final CompletableFuture<Boolean> started = new CompletableFuture<>();
  final CompletableFuture<Boolean> finished = new CompletableFuture<>();

  /** The code with which {@link #work} failed, if it did. */
  final CompletableFuture<Optional<ErrorCode>> workResult = new CompletableFuture<>();

  volatile long stallNanos;
  Duration timeout = Duration.ofHours(1);
  Consumer<Ticket> work = _ -> {};
  private final RequestClass requestClass;
  private final String subject;

  FakeRequest(RequestClass requestClass, String subject) {
    this.requestClass = requestClass;
    this.subject = subject;
  }

  /** Waits, and returns true if the request started and false if it was rejected. */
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
  public Duration getTimeout() {
    return timeout;
  }

  @Override
  public void serve(Ticket ticket) {
    started.complete(true);
    try {
      work.accept(ticket);
      workResult.complete(Optional.empty());
      finished.join();
    } catch (PitonException e) {
      workResult.complete(Optional.of(e.getCode()));
    }
  }

  @Override
  public void reject(PitonException reason) {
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
