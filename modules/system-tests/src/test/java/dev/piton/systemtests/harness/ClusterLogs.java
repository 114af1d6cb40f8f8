package dev.piton.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The logs of a local cluster at one moment.
 *
 * @param logsByNode the last {@link #MAX_LOG_BYTES} of each log
 * @param crashReportsByName the {@code hs_err} files of the nodes' JVMs
 */
record ClusterLogs(
    Path directory,
    Map<String, String> logsByNode,
    Map<String, String> crashReportsByName,
    List<String> stoppedNodes) {
  private static final int MAX_LOG_BYTES = 4 << 20;
  private static final int MAX_LINE_LENGTH = 220;
  private static final int LEADERSHIP_LINE_COUNT = 5;
  private static final int WARNING_LINE_COUNT = 7;
  private static final Pattern JSON_LINE =
      Pattern.compile(
          "\\{\"time\":\"([^\"]{23})[^\"]*\",\"level\":\"(\\w+)\".*?\"message\":\"(.*)");
  private static final Pattern LEADERSHIP =
      Pattern.compile("leads term=|stops leading|hand(ed|ing) leadership");

  private record Line(String time, String node, String level, String message) {
    boolean isAboutLeadership() {
      return LEADERSHIP.matcher(message).find();
    }
  }

  /** Reads the clusters whose directories are children of {@code parent}. */
  static List<ClusterLogs> readAll(Path parent) {
    List<ClusterLogs> clusters = new ArrayList<>();
    try {
      for (Path directory : FileOperations.listDirectory(parent)) {
        if (Files.exists(directory.resolve("cluster.json"))
            && Files.isDirectory(directory.resolve("logs"))) {
          clusters.add(read(directory));
        }
      }
    } catch (IOException | UncheckedIOException e) {
      System.err.println("cannot read the logs in directory=" + parent + ": " + e);
    }
    return clusters;
  }

  private static ClusterLogs read(Path directory) throws IOException {
    List<String> commandLines =
        Processes.findByCommandLine(directory + "/nodes/").stream()
            .flatMap(process -> process.info().commandLine().stream())
            .toList();
    Map<String, String> logsByNode = new TreeMap<>();
    for (Path file : FileOperations.listDirectory(directory.resolve("logs"))) {
      try (InputStream input = Files.newInputStream(file)) {
        input.skipNBytes(Math.max(0, Files.size(file) - MAX_LOG_BYTES));
        logsByNode.put(
            file.getFileName().toString().replace(".log", ""),
            new String(input.readNBytes(MAX_LOG_BYTES), UTF_8));
      }
    }
    Map<String, String> crashReportsByName = new TreeMap<>();
    for (Path file : FileOperations.listDirectory(directory)) { // The nodes' working directory.
      String name = file.getFileName().toString();
      if (name.startsWith("hs_err_")) {
        crashReportsByName.put(name, new String(Files.readAllBytes(file), UTF_8));
      }
    }
    return new ClusterLogs(
        directory,
        logsByNode,
        crashReportsByName,
        logsByNode.keySet().stream()
            .filter(node -> commandLines.stream().noneMatch(line -> line.contains(node + "/")))
            .toList());
  }

  void writeTo(Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    for (Map.Entry<String, String> log : logsByNode.entrySet()) {
      Files.writeString(outputDirectory.resolve(log.getKey() + ".log"), log.getValue());
    }
    for (Map.Entry<String, String> report : crashReportsByName.entrySet()) {
      Files.writeString(outputDirectory.resolve(report.getKey()), report.getValue());
    }
  }

  /** Returns the stopped nodes, the last changes of leader, and the last warnings and errors. */
  String formatSummary() {
    List<Line> lines = new ArrayList<>();
    logsByNode.forEach((node, log) -> lines.addAll(parseLines(node, log)));
    lines.sort(Comparator.comparing(Line::time));
    return "cluster=%s stopped_nodes=%s%s%s"
        .formatted(
            directory,
            stoppedNodes,
            formatLastLines(lines, Line::isAboutLeadership, LEADERSHIP_LINE_COUNT),
            formatLastLines(
                lines,
                line -> !line.isAboutLeadership() && !line.level().matches("info|debug"),
                WARNING_LINE_COUNT));
  }

  /** The JVM's own output, such as an out-of-memory message, gets the previous line's time. */
  private static List<Line> parseLines(String node, String log) {
    List<Line> lines = new ArrayList<>();
    String time = "";
    for (String text : log.lines().toList()) {
      Matcher fields = JSON_LINE.matcher(text);
      if (fields.matches()) {
        time = fields.group(1);
        lines.add(new Line(time, node, fields.group(2), fields.group(3).replaceAll("\"}$", "")));
      } else if (!text.isBlank()) {
        lines.add(new Line(time, node, "output", text));
      }
    }
    return lines;
  }

  private static String formatLastLines(List<Line> lines, Predicate<Line> filter, int lineCount) {
    StringBuilder result = new StringBuilder();
    for (Line line :
        lines.reversed().stream().filter(filter).limit(lineCount).toList().reversed()) {
      String time = line.time().substring(line.time().indexOf('T') + 1);
      String text = String.join(" ", time, line.node(), line.level(), line.message());
      result.append("\n  ").append(text, 0, Math.min(text.length(), MAX_LINE_LENGTH));
    }
    return result.toString();
  }
}
