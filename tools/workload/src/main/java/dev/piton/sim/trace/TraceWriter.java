package dev.piton.sim.trace;

import dev.piton.sim.SimJson;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Writes a trace. The caller supplies the events in order of time. Not thread-safe. */
public final class TraceWriter implements AutoCloseable {
  private final BufferedWriter writer;

  public TraceWriter(Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
  }

  public void writeEvent(TraceEvent event) throws IOException {
    Map<String, Object> fields = new LinkedHashMap<>();
    if (event.atMicros() % 1000 == 0) {
      fields.put("at_ms", event.atMicros() / 1000);
    } else {
      fields.put("at_ms", event.atMicros() / 1000.0);
    }
    switch (event) {
      case TraceEvent.Job job -> putJob(fields, job);
      case TraceEvent.Replacement replacement -> {
        fields.put("host", replacement.host());
        fields.put("op", "replace");
        fields.put("duration_ms", replacement.durationMillis());
      }
      case TraceEvent.Fault fault -> {
        fields.put("op", "fault");
        fields.put("action", fault.action().getWireName());
        fields.put("target", fault.target().toString());
        fields.put("duration_ms", fault.durationMillis());
        if (fault.direction() != TraceEvent.Direction.BOTH) {
          fields.put("direction", fault.direction());
        }
        if (fault.action() == TraceEvent.FaultAction.SLOW) {
          fields.put("delay_ms", fault.delayMillis());
        }
        if (fault.action() == TraceEvent.FaultAction.STEP_CLOCK) {
          fields.put("offset_ms", fault.offsetMillis());
        }
        VoterChange change = fault.voterChange();
        if (change != null) {
          fields.put("absence", change.absence());
          fields.put("add", change.addedCount());
          fields.put("remove", change.removedCount());
          fields.put("aftermath", change.aftermath());
        }
      }
    }
    writer.write(SimJson.MAPPER.writeValueAsString(fields));
    writer.write('\n');
  }

  private static void putJob(Map<String, Object> fields, TraceEvent.Job job) {
    fields.put("host", job.host());
    fields.put("op", job.operation());
    switch (job) {
      case TraceEvent.Read read -> {
        if (read.operation().selectsPaths()) {
          fields.put("paths", read.paths());
        } else {
          fields.put("path", read.paths().getFirst());
        }
        if (read.lag() != null) {
          fields.put("lag", read.lag());
        }
        ReadPlan plan = read.plan();
        if (plan != null) {
          fields.put("reads", plan.reads().getWireName());
          fields.put("via", plan.via().getWireName());
          fields.put("sample", plan.sample());
        }
      }
      case TraceEvent.Merge merge -> {
        fields.put("base_lag", merge.baseLag());
        fields.put("files", merge.files());
        if (merge.draftCount() > 0) {
          fields.put("drafts", merge.draftCount());
        }
      }
      case TraceEvent.Watch watch -> {
        fields.put("paths", watch.paths());
        fields.put("lag", watch.lag());
        fields.put("duration_ms", watch.durationMillis());
      }
    }
    if (job.label() != null) {
      fields.put("label", job.label());
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
