package dev.piton.sim.run;

import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Large;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs checkouts, cats, blames and large jobs. Thread-safe. */
record ReadRunner(ReadExecutor reads, KnownChangesets knownChangesets) {
  /**
   * Returns the read as it is known when the job ends, which may lack the content of its files.
   *
   * @param recorder gets the final record once, perhaps later and on another thread
   */
  Read runRead(
      JobAttempt attempt, Repository repository, TraceEvent.Read read, Consumer<Read> recorder) {
    Long pinned = findPinnedSequence(attempt, read);
    try {
      attempt.getHost().waitUntilResumed();
      ChangesetId pinnedId = pinned == null ? null : knownChangesets.resolveId(repository, pinned);
      ReadExecutor.Inspection inspection =
          reads.runRead(attempt.getHost(), repository, read, pinnedId);
      LargeJob.Result result = inspection.findResult();
      Call call =
          result == null
              ? attempt.finishCall(Outcome.OK, null)
              : attempt.finishCall(result.endMicros(), Outcome.OK, null);
      if (read.operation().selectsPaths()) {
        attempt.getHost().markWarm();
      }
      ReadExecutor.Response response = inspection.inspectResponse();
      Position position =
          pinned == null || response.tip() != null
              ? response.tip()
              : new Position(pinned, String.valueOf(pinnedId));
      Large large =
          createLarge(read, result == null ? 0 : result.endMicros() - result.readyMicros());
      BiFunction<Call, ReadExecutor.Response, Read> toRecord =
          (finalCall, content) ->
              new Read(
                  finalCall,
                  read.operation(),
                  read.paths(),
                  pinned,
                  position,
                  content.digest(),
                  content.fileCount(),
                  content.sizeBytes(),
                  content.blameRanges(),
                  large);
      var _ =
          inspection
              .inspectFiles(response)
              .handle((content, failure) ->
                  failure == null
                      ? toRecord.apply(call, content)
                      : toRecord.apply(attempt.failInspection(call, failure), response))
              .thenAccept(recorder);
      return toRecord.apply(call, response);
    } catch (IOException | InterruptedException | RuntimeException e) {
      Read failed = createFailedRead(attempt.failCall(repository, e, false), read, pinned);
      recorder.accept(failed);
      return failed;
    }
  }

  Read skipRead(JobAttempt attempt, TraceEvent.Read read, Call call) {
    return createFailedRead(call, read, findPinnedSequence(attempt, read));
  }

  private @Nullable Long findPinnedSequence(JobAttempt attempt, TraceEvent.Read read) {
    // Git names no changeset, so it always reads main.
    return read.lag() == null || (read.plan() != null && read.plan().via().isGit())
        ? null
        : knownChangesets.subtractLag(attempt.getHost(), read.lag());
  }

  private static Read createFailedRead(Call call, TraceEvent.Read read, @Nullable Long pinned) {
    return new Read(
        call, read.operation(), read.paths(), pinned, null, 0, 0, 0, null, createLarge(read, 0));
  }

  private static @Nullable Large createLarge(TraceEvent.Read read, long readingMicros) {
    return read.plan() == null ? null : new Large(read.plan(), readingMicros);
  }
}
