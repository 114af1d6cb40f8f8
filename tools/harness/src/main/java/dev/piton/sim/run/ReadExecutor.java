package dev.piton.sim.run;

import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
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
}
