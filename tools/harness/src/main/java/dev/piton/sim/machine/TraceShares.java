package dev.piton.sim.machine;

import dev.piton.model.PitonException;
import dev.piton.sim.SimJson;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceReader;
import dev.piton.sim.trace.TraceSummary;
import dev.piton.sim.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Divides a trace among a deployment's hosts. A one-core host parses about 2 MB a second, so a
 * fleet's trace is split beforehand, into a directory with one trace for each node.
 */
public final class TraceShares {
  private static final String TOTALS_FILE = "totals.json";

  /**
   * What every machine must know of the whole run.
   *
   * @param auditor the node that records the faults and reads main back
   */
  record Totals(
      long durationMicros,
      long jobCount,
      long replacementCount,
      int maxLag,
      String auditor,
      String cluster) {
    static Totals of(TraceSummary summary, DeployedHosts hosts) {
      return new Totals(
          summary.getDurationMicros(),
          summary.getJobCount(),
          summary.getReplacementCount(),
          summary.getMaxLag(),
          hosts.getNodeName(summary.getFirstJobHost()),
          hosts.describeNodes());
    }

    String getNodeName(TraceEvent event, DeployedHosts hosts) {
      return event instanceof TraceEvent.OnHost local ? hosts.getNodeName(local.host()) : auditor;
    }
  }

  record Share(Totals totals, List<TraceEvent> events) {}

  private TraceShares() {}

  /** Writes the shares into {@code directory}, which is absent or empty. Returns their number. */
  public static int splitTrace(Path deployment, Path trace, Path directory) throws IOException {
    DeployedHosts hosts = new DeployedHosts(deployment);
    Totals totals = Totals.of(TraceSummary.of(trace), hosts);
    String[] existingNames = Files.createDirectories(directory).toFile().list();
    if (existingNames == null || existingNames.length > 0) {
      throw PitonException.invalidRequest("directory=" + directory + " is not empty");
    }
    Map<String, TraceWriter> writers = new HashMap<>();
    try (TraceReader reader = new TraceReader(trace)) {
      for (TraceEvent event = reader.readEvent(); event != null; event = reader.readEvent()) {
        String node = totals.getNodeName(event, hosts);
        TraceWriter writer = writers.get(node);
        if (writer == null) {
          writer = new TraceWriter(getShareFile(directory, node));
          writers.put(node, writer);
        }
        writer.writeEvent(event);
      }
    } finally {
      for (TraceWriter writer : writers.values()) {
        writer.close();
      }
    }
    SimJson.MAPPER.writeValue(directory.resolve(TOTALS_FILE), totals);
    return writers.size();
  }

  /** {@code trace} is a whole trace, or the output of {@link #splitTrace}. */
  static Share readShare(Path deployment, Path trace, String node) throws IOException {
    if (Files.isDirectory(trace)) {
      Totals totals =
          SimJson.MAPPER.readValue(Files.readAllBytes(trace.resolve(TOTALS_FILE)), Totals.class);
      return new Share(totals, readEvents(trace, node));
    }
    DeployedHosts hosts = new DeployedHosts(deployment);
    List<TraceEvent> events = new ArrayList<>();
    Consumer<TraceEvent> collector =
        event -> {
          if (!(event instanceof TraceEvent.OnHost local)
              || hosts.getNodeName(local.host()).equals(node)) {
            events.add(event);
          }
        };
    return new Share(Totals.of(TraceSummary.of(trace, collector), hosts), events);
  }

  /** Returns the jobs of {@code node} in the output of {@link #splitTrace}. */
  public static List<TraceEvent.Job> readJobs(Path directory, String node) throws IOException {
    if (!Files.exists(directory.resolve(TOTALS_FILE))) {
      throw PitonException.invalidRequest(
          "trace=" + directory + " is not the output of `piton sim split`");
    }
    return readEvents(directory, node).stream()
        .filter(TraceEvent.Job.class::isInstance)
        .map(TraceEvent.Job.class::cast)
        .toList();
  }

  /** A share may have been gzipped. A node without jobs has none. */
  private static List<TraceEvent> readEvents(Path directory, String node) throws IOException {
    Path plain = getShareFile(directory, node);
    Path file = Files.exists(plain) ? plain : Path.of(plain + ".gz");
    List<TraceEvent> events = new ArrayList<>();
    if (Files.exists(file)) {
      try (TraceReader reader = new TraceReader(file)) {
        for (TraceEvent event = reader.readEvent(); event != null; event = reader.readEvent()) {
          events.add(event);
        }
      }
    }
    return events;
  }

  private static Path getShareFile(Path directory, String node) {
    return directory.resolve(node + ".jsonl");
  }
}
