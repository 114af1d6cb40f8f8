package dev.piton.sim.command;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.git.JgitEnvironment;
import dev.piton.sim.OptionRanges;
import dev.piton.sim.history.PackedHistory;
import dev.piton.sim.machine.TraceShares;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.report.Report;
import dev.piton.sim.report.ReportBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description =
        "Check recorded histories against every promise, and report on the last run among them.",
    footer = "%nGive the histories of all machines, and of all runs since the import.")
final class CheckCommand implements Subcommand {
  static final String PACKED_SUFFIX = ".packed";
  private static final String HISTORY_SUFFIX = ".jsonl.gz";

  @Parameters(
      paramLabel = "HISTORY",
      arity = "1..*",
      description =
          "A history, or a directory that is searched for *"
              + HISTORY_SUFFIX
              + " and *"
              + PACKED_SUFFIX
              + ".")
  List<Path> locations;

  @Option(
      names = "--repository",
      paramLabel = "GIT_DIR",
      required = true,
      description = "The repository that was imported.")
  Path repository;

  @Option(
      names = "--trace",
      paramLabel = "DIR",
      description =
          "The output of `piton sim split`. With it, each NAME"
              + PACKED_SUFFIX
              + " is first unpacked to NAME"
              + HISTORY_SUFFIX
              + ", unless that exists.")
  @Nullable Path shares;

  @Option(
      names = "--clock-error",
      paramLabel = "MS",
      description =
          "The largest difference between two machines' clocks, if it is known (default: any).")
  @Nullable Integer clockErrorMillis;

  @Option(
      names = "--clock-drift",
      paramLabel = "PPM",
      description =
          "The largest difference between the rates of two clocks (default: "
              + ClockAssumptions.DEFAULT_DRIFT_PPM
              + ").")
  int clockDriftPpm = ClockAssumptions.DEFAULT_DRIFT_PPM;

  @Mixin ReportOptions output;

  @Override
  public void run(Invocation invocation) throws IOException {
    JgitEnvironment.install(1);
    if (clockErrorMillis != null && clockErrorMillis < 0) {
      throw new CommandException(
          ExitCode.USAGE, "--clock-error=" + clockErrorMillis + " is negative");
    }
    OptionRanges.checkRange("--clock-drift", clockDriftPpm, 0, ClockAssumptions.MAX_DRIFT_PPM);
    Duration clockError = clockErrorMillis == null ? null : Duration.ofMillis(clockErrorMillis);
    Set<Path> histories = new TreeSet<>();
    for (Path location : locations) {
      Path root = location.toRealPath();
      try (Stream<Path> paths = Files.walk(root)) {
        paths
            .filter(Files::isRegularFile)
            .filter(path ->
                path.equals(root)
                    || path.toString().endsWith(HISTORY_SUFFIX)
                    || path.toString().endsWith(PACKED_SUFFIX))
            .toList()
            .parallelStream()
            .map(this::unpackIfNeeded)
            .forEachOrdered(histories::add);
      }
    }
    if (histories.isEmpty()) {
      throw new CommandException(
          ExitCode.ERROR, "there is no *" + HISTORY_SUFFIX + " in " + locations);
    }
    output.prepareOutput();
    Report report =
        ReportBuilder.buildReport(
            repository, List.copyOf(histories), new ClockAssumptions(clockError, clockDriftPpm));
    output.publishReport(invocation, report, report.formatLines());
  }

  /** Returns the history that {@code file} is or holds. */
  private Path unpackIfNeeded(Path file) {
    String name = file.toString();
    if (!name.endsWith(PACKED_SUFFIX)) {
      return file;
    }
    Path history =
        Path.of(name.substring(0, name.length() - PACKED_SUFFIX.length()) + HISTORY_SUFFIX);
    if (Files.exists(history)) {
      return history;
    }
    Path directory = shares;
    if (directory == null) {
      throw new CommandException(
          ExitCode.USAGE, "history=" + file + " is packed, so it needs --trace");
    }
    try {
      Path partial = Path.of(history + ".tmp");
      PackedHistory.unpackHistory(file, node -> TraceShares.readJobs(directory, node), partial);
      return Files.move(partial, history);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
