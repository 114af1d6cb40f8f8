package dev.piton.sim.run;

import dev.piton.api.Repository;
import dev.piton.model.PitonException;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.TraceEvent;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** The start of one job, from which its {@link Call} is made once it ends. */
final class JobAttempt {
  private static final int MAX_ERROR_LENGTH = 300;

  private final SimulatedHost host;
  private final TraceEvent.Job job;
  private final Phase phase;
  private final long dueMicros;
  private final boolean cold;
  private final long startMicros = RunClock.readMicros();

  JobAttempt(SimulatedHost host, TraceEvent.Job job, Phase phase, long dueMicros) {
    this.host = host;
    this.job = job;
    this.phase = phase;
    this.dueMicros = dueMicros;
    cold = host.isCold();
  }

  SimulatedHost getHost() {
    return host;
  }

  Phase getPhase() {
    return phase;
  }

  Call finishCall(Outcome outcome, @Nullable String error) {
    return finishCall(RunClock.readMicros(), outcome, error);
  }

  Call finishCall(long endMicros, Outcome outcome, @Nullable String error) {
    String shortError =
        error == null ? null : error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH));
    return new Call(
        host.getNumber(),
        phase,
        job.label(),
        cold,
        dueMicros,
        startMicros,
        endMicros,
        outcome,
        shortError);
  }

  Call failCall(Repository repository, Exception failure, boolean mayHaveLanded) {
    if (!repository.equals(host.getRepository())) {
      return finishCall(mayHaveLanded ? Outcome.UNKNOWN : Outcome.NOT_SENT, "the host went down");
    }
    return classifyFailure(failure);
  }

  /** Returns the call of a job that succeeded, and whose files have no digest. */
  Call failInspection(Call call, Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return cause instanceof CancellationException
        ? finishCall(call.endMicros(), Outcome.UNINSPECTED, null)
        : finishCall(call.endMicros(), Outcome.FAILED, cause.getMessage());
  }

  Call classifyFailure(Exception failure) {
    if (failure instanceof InterruptedException || Thread.currentThread().isInterrupted()) {
      return finishCall(Outcome.TIMEOUT, "no response and no error long after the load ended");
    }
    if (failure instanceof ProcessReadExecutor.RejectedException) {
      return finishCall(Outcome.REJECTED, failure.getMessage());
    }
    if (failure instanceof ProcessReadExecutor.DiskFullException) {
      return finishCall(Outcome.NOT_SENT, failure.getMessage());
    }
    if (!(failure instanceof PitonException error)) {
      return finishCall(Outcome.FAILED, failure.toString());
    }
    Outcome outcome =
        switch (error.getCode()) {
          case NOT_FOUND -> Outcome.NOT_FOUND;
          case INVALID_REQUEST, TOO_LARGE -> Outcome.INVALID;
          case OVERLOADED, UNAVAILABLE -> Outcome.REFUSED;
          case UNAUTHENTICATED, FORBIDDEN, CONFLICT, REDACTED -> Outcome.FAILED;
        };
    return finishCall(outcome, error.getCode().getWireName() + ": " + error.getMessage());
  }
}
