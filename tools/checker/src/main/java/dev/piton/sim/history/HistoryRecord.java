package dev.piton.sim.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ReadPlan;
import dev.piton.sim.trace.ScriptedEdit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history: what one machine's clients sent and received. Times are microseconds since
 * the Unix epoch, and monotonic within a history.
 *
 * <p>A new kind of operation is a new {@link Job} type here, and a case in each validator.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(name = "header", value = HistoryRecord.Header.class),
  @JsonSubTypes.Type(name = "read", value = HistoryRecord.Read.class),
  @JsonSubTypes.Type(name = "merge", value = HistoryRecord.Merge.class),
  @JsonSubTypes.Type(name = "draft_read", value = HistoryRecord.DraftRead.class),
  @JsonSubTypes.Type(name = "watch", value = HistoryRecord.Watch.class),
  @JsonSubTypes.Type(name = "observation", value = HistoryRecord.Observation.class),
  @JsonSubTypes.Type(name = "fault", value = HistoryRecord.Fault.class),
  @JsonSubTypes.Type(name = "replacement", value = HistoryRecord.Replacement.class),
  @JsonSubTypes.Type(name = "peer", value = HistoryRecord.Peer.class),
  @JsonSubTypes.Type(name = "node_exit", value = HistoryRecord.NodeExit.class),
  @JsonSubTypes.Type(name = "clock_probe", value = HistoryRecord.ClockProbe.class),
  @JsonSubTypes.Type(name = "sample", value = HistoryRecord.Sample.class),
  @JsonSubTypes.Type(name = "main", value = HistoryRecord.MainEntry.class),
  @JsonSubTypes.Type(name = "audit", value = HistoryRecord.Audit.class),
  @JsonSubTypes.Type(name = "end", value = HistoryRecord.End.class)
})
public sealed interface HistoryRecord {
  int FORMAT_VERSION = 2;

  /** The first record. */
  record Header(int version, String machine) implements HistoryRecord {}

  /** Only jobs of the replay count for latency. The checker checks all of them. */
  enum Phase {
    WARM_UP,
    REPLAY,
    AUDIT
  }

  /**
   * When and where a job ran, and how it ended.
   *
   * @param cold whether no checkout had yet finished on the host since it started
   */
  record Call(
      int host,
      Phase phase,
      @Nullable String label,
      boolean cold,
      long dueMicros,
      long startMicros,
      long endMicros,
      Outcome outcome,
      @Nullable String error) {}

  /**
   * A changeset of main.
   *
   * @param changeset its id, or a prefix of it in a packed read; null if only the sequence is known
   */
  record Position(long sequence, @Nullable String changeset) {
    /** Whether this may be the changeset with {@code otherId}, which may also be a prefix. */
    public boolean agreesWith(String otherId) {
      return changeset == null || changeset.startsWith(otherId) || otherId.startsWith(changeset);
    }
  }

  /** An operation of a client. */
  sealed interface Job extends HistoryRecord {
    Call call();

    Operation operation();

    /** The changeset that the result named, if any. */
    @Nullable Position position();
  }

  /**
   * A checkout, cat, blame or large job.
   *
   * @param pinnedSequence the changeset that was asked for; null for a read of main
   * @param digest the {@link ContentDigest} sum for a checkout, and the content hash for a cat; see
   *     {@link ContentDigest#matchesDigest}
   * @param blameRanges a line count and a sequence for each range, in turn
   * @param large present exactly if the job has a {@link ReadPlan}
   */
  record Read(
      Call call,
      Operation operation,
      List<String> paths,
      @Nullable Long pinnedSequence,
      @Nullable Position position,
      long digest,
      long fileCount,
      long sizeBytes,
      long @Nullable [] blameRanges,
      @Nullable Large large)
      implements Job {
    public Read(
        Call call,
        Operation operation,
        List<String> paths,
        @Nullable Long pinnedSequence,
        @Nullable Position position,
        long digest,
        long fileCount,
        long sizeBytes,
        long @Nullable [] blameRanges) {
      this(
          call,
          operation,
          paths,
          pinnedSequence,
          position,
          digest,
          fileCount,
          sizeBytes,
          blameRanges,
          null);
    }
  }

  /**
   * What only a job with a plan records.
   *
   * @param readingMicros the last part of the call, after the checkout or mount had exited
   */
  record Large(ReadPlan plan, long readingMicros) {}

  /**
   * A change, over all its attempts.
   *
   * @param key the idempotency key, which is also the changeset's message
   * @param contentDigest the sum of the content hashes that were sent
   * @param attemptCount 0 if the job ended before it sent the change
   * @param drafts the stack that carried {@code files}, bottom first; empty for a direct land
   * @param requestMicros the duration of the land request by itself, repetitions included
   */
  record Merge(
      Call call,
      String key,
      long baseSequence,
      List<ScriptedEdit> files,
      long contentDigest,
      int attemptCount,
      @Nullable Position position,
      List<String> conflictPaths,
      List<Draft> drafts,
      long requestMicros)
      implements Job {
    @Override
    public Operation operation() {
      return Operation.MERGE;
    }

    Merge withRequest(Call newCall, List<ScriptedEdit> newFiles) {
      return new Merge(
          newCall,
          key,
          baseSequence,
          newFiles,
          contentDigest,
          attemptCount,
          position,
          conflictPaths,
          drafts,
          requestMicros);
    }
  }

  /**
   * One draft of a stack.
   *
   * @param changeset null unless its creation was acknowledged
   */
  record Draft(
      String message, List<ScriptedEdit> files, long contentDigest, @Nullable String changeset) {}

  /** A checkout of the acknowledged draft at {@code draftIndex} of the merge with {@code key}. */
  record DraftRead(
      Call call, String key, int draftIndex, List<String> paths, long digest, long fileCount)
      implements HistoryRecord {}

  /** An event of a watch, or a heartbeat through {@code sequence} if {@code changeset} is null. */
  record WatchEvent(long atMicros, long sequence, @Nullable String changeset) {}

  /**
   * A watch, over all its connections. A successful call ends when the first one is established.
   *
   * @param events in the order of arrival
   */
  record Watch(
      Call call,
      List<String> paths,
      long afterSequence,
      List<WatchEvent> events,
      int connectionCount)
      implements Job {
    @Override
    public Operation operation() {
      return Operation.WATCH;
    }

    @Override
    public @Nullable Position position() {
      return null;
    }
  }

  /** A response of {@code node} to a request outside the trace disclosed {@code sequence}. */
  record Observation(String node, Source source, long startMicros, long endMicros, long sequence)
      implements HistoryRecord {
    /** The part of the API that disclosed the sequence. */
    public enum Source {
      MAIN,
      REBASE,
      SEQUENCE,
      STATUS,
      LAST_KNOWN;

      /** Whether the sequence must be main's tip. Any other source may be behind main. */
      public boolean isReadOfMain() {
        return this == MAIN || this == REBASE;
      }

      public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
      }
    }
  }

  /** A fault, from when it took effect until it was undone. */
  record Fault(
      long startMicros,
      long endMicros,
      String action,
      String target,
      List<String> nodes,
      @Nullable String error)
      implements HistoryRecord {}

  /**
   * The node of {@code hosts} was drained, and replaced by an empty one.
   *
   * @param resumeMicros when it was ready and the trace could give it jobs again
   */
  record Replacement(
      List<Integer> hosts,
      long dueMicros,
      long drainedMicros,
      long readyMicros,
      long resumeMicros,
      @Nullable String error)
      implements HistoryRecord {}

  /** A large job, and the time that {@code tar x} of its selection and the same reading took. */
  record Peer(Call job, ReadPlan plan, long tarMicros, @Nullable String error)
      implements HistoryRecord {}

  /**
   * A node was found dead at {@code atMicros}, although no fault held it.
   *
   * @param exitCode 128 + N if signal N terminated it
   */
  record NodeExit(long atMicros, String node, int exitCode, String logFile, String logTail)
      implements HistoryRecord {}

  /**
   * The clock of another process read {@code referenceMicros} at some time from {@code sendMicros}
   * to {@code receiveMicros}.
   *
   * @param reference that process's address
   * @param clockId identifies that process
   */
  record ClockProbe(
      String reference, long clockId, long sendMicros, long referenceMicros, long receiveMicros)
      implements HistoryRecord {}

  /** A node's counters since its start. {@code region} is null for a source that is not a node. */
  record Sample(
      long atMicros,
      String node,
      String tier,
      @Nullable Integer region,
      Map<String, Double> counters)
      implements HistoryRecord {}

  /** One changeset of main, as read after the replay. */
  record MainEntry(long sequence, String changeset, @Nullable String parent, String message)
      implements HistoryRecord {}

  /** Follows the {@link MainEntry} records, which came from one read of main. */
  record Audit(long startMicros, long tipSequence) implements HistoryRecord {}

  /**
   * The last record.
   *
   * @param startMicros time 0 of the trace; equal on all machines of one run
   * @param traceJobCount the jobs of the whole trace, on all machines
   * @param setup how the run was configured, for the report
   */
  record End(long startMicros, long durationMicros, long traceJobCount, Map<String, String> setup)
      implements HistoryRecord {}
}
