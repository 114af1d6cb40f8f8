package dev.piton.sim.run;

import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One way of running checkouts, cats and blames. Thread-safe. */
public interface ReadExecutor {
  /**
   * What a read returned; see {@link HistoryRecord.Read}.
   *
   * @param tip the changeset that the response named for a read of main, if it named one
   */
  record Response(
      @Nullable Position tip,
      long digest,
      long fileCount,
      long sizeBytes,
      long @Nullable [] blameRanges) {}

  /** The part of a read that is not timed, such as hashing the files that it wrote. */
  interface Inspection {
    Response inspectResponse() throws IOException, InterruptedException;

    /**
     * Adds the content of the job's files to the result of {@link #inspectResponse}. The future is
     * cancelled if they are never inspected.
     */
    default CompletableFuture<Response> inspectFiles(Response response) throws IOException {
      return CompletableFuture.completedFuture(response);
    }

    /** Returns the times of a job that measured them itself. */
    default LargeJob.@Nullable Result findResult() {
      return null;
    }
  }

  /**
   * Runs the timed part of a read.
   *
   * @param pinned null to read main
   * @throws PitonException if Piton responded with an error
   */
  Inspection runRead(
      SimulatedHost host, Repository repository, TraceEvent.Read read, @Nullable ChangesetId pinned)
      throws IOException, InterruptedException;

  /** Returns once every result of {@link Inspection#inspectFiles} is done. No read may run. */
  default void finishInspections() throws IOException, InterruptedException {}
}
