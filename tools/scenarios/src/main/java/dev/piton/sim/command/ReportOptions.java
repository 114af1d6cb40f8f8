package dev.piton.sim.command;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.TerminalText;
import dev.piton.sim.SimJson;
import dev.piton.sim.html.ReportPage;
import dev.piton.sim.report.PrintableReport;
import dev.piton.sim.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where the report of a checked run goes. */
final class ReportOptions {
  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Write the JSON report here, and an HTML page beside it.")
  @Nullable Path reportFile;

  @Mixin JsonOption json;

  /** Fails now, rather than after a long run, if the report cannot be written. */
  void prepareOutput() throws IOException {
    if (reportFile != null) {
      Files.createDirectories(reportFile.resolveSibling("."));
      Files.write(reportFile, new byte[0]);
    }
  }

  /**
   * Writes the report, prints it or {@code summary}, and fails the command unless the run passed.
   */
  void publishReport(Invocation invocation, Report report, List<String> summary)
      throws IOException {
    if (reportFile != null) {
      Files.writeString(
          reportFile,
          SimJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(report) + "\n");
      // A device or a link to one, such as /dev/stdout, has no directory to put a page in.
      if (Files.isRegularFile(reportFile, LinkOption.NOFOLLOW_LINKS)) {
        Path pageFile = Path.of(reportFile.toString().replaceFirst("(?i)\\.json$", "") + ".html");
        Files.writeString(pageFile, ReportPage.renderPage(report));
      }
    }
    printReport(invocation, json, report, summary);
    if (!report.passed()) {
      throw new CommandException(
          ExitCode.ERROR,
          "the run failed with violation_count="
              + report.violationCount()
              + report.failures().stream()
                  .map(failure -> "; " + failure)
                  .collect(Collectors.joining()));
    }
  }

  static void printReport(Invocation invocation, JsonOption json, PrintableReport report) {
    printReport(invocation, json, report, report.formatLines());
  }

  private static void printReport(
      Invocation invocation, JsonOption json, PrintableReport report, List<String> lines) {
    if (json.isEnabled()) {
      invocation.getStdout().printLine(SimJson.MAPPER.writeValueAsString(report));
    } else {
      lines.forEach(line -> invocation.getStdout().printLine(TerminalText.escapeLine(line)));
    }
  }

  /** Returns a sink for the steps of a run, which go to standard error. */
  static Consumer<String> createStepPrinter(Invocation invocation) {
    return step -> {
      invocation.getStderr().printLine(TerminalText.escapeLine(step));
      invocation.getStderr().flush();
    };
  }
}
