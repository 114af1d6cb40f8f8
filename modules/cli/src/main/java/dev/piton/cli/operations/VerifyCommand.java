package dev.piton.cli.operations;

import static java.util.Objects.requireNonNull;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.client.PitonClient;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.server.backup.VerificationReport;
import dev.piton.server.store.Membership;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code piton verify}. */
@Command(
    name = "verify",
    description = "Check every object and index of running stores against main.")
public final class VerifyCommand implements Subcommand {
  @Parameters(
      paramLabel = "STORE",
      description = "The stores to check, sequentially (default: every voter).")
  private List<String> storeNames = List.of();

  @Option(
      names = "--full",
      description = "Also read sealed history, and what a check of the last week has covered.")
  private boolean isFull;

  @Mixin private JsonOption json;

  record Result(List<VerificationReport> stores, List<String> unverifiedStores) {}

  @Override
  public void run(Invocation invocation) throws IOException {
    PitonClient client = invocation.getClient();
    List<String> names =
        storeNames.isEmpty()
            ? Membership.Operation.LIST.sendRequest(client, client.getCaller(), null).voters()
            : storeNames;
    List<VerificationReport> reports = new ArrayList<>();
    Map<String, String> failuresByName = new LinkedHashMap<>();
    for (String name : names) {
      AtomicLong checkCount = new AtomicLong();
      try (ProgressReporter progress = invocation.startProgress()) {
        progress.updateStatus(() -> "Verifying " + name + ": " + checkCount + " checks");
        reports.add(verifyStore(client, name, checkCount));
      } catch (PitonException | IOException e) {
        if (Thread.currentThread().isInterrupted()
            || (e instanceof PitonException error && !error.getCode().isTransient())) {
          throw e;
        }
        failuresByName.put(name, name + ": " + e.getMessage());
        continue;
      }
      if (!json.isEnabled()) {
        printReport(invocation.getStdout(), reports.getLast());
      }
    }
    if (json.isEnabled()) {
      invocation.getStdout().printJson(new Result(reports, List.copyOf(failuresByName.keySet())));
    }
    for (String failure : failuresByName.values()) {
      invocation.getStderr().printLine(TerminalText.escapeLine(failure));
    }
    List<String> damagedNames =
        reports.stream()
            .filter(report -> !report.problems().isEmpty())
            .map(VerificationReport::store)
            .toList();
    if (!damagedNames.isEmpty()) {
      throw new CommandException(
          ExitCode.ERROR,
          "stores="
              + damagedNames
              + " are damaged; replace their data from an intact store or a backup, and an evicted file from a replica of the bucket");
    }
    if (VerificationReport.haveDifferentStates(reports)) {
      throw new CommandException(
          ExitCode.ERROR,
          "stores have different lands, drafts or uploads at one log index; `--json` shows their digests. Keep every store's data, and follow \"Stores that differ\" in docs/consensus.md");
    }
    if (!failuresByName.isEmpty()) {
      throw PitonException.unavailable("stores=" + failuresByName.keySet() + " were not verified");
    }
    if (!json.isEnabled()
        && reports.stream()
                .map(report -> requireNonNull(report.summary()).appliedIndex())
                .distinct()
                .count()
            > 1) {
      invocation
          .getStderr()
          .printLine(
              "The stores were at different log indexes. To compare them, pause writes and verify again.");
    }
  }

  private VerificationReport verifyStore(PitonClient client, String name, AtomicLong checkCount)
      throws IOException {
    try {
      return VerificationReport.verifyStore(
          client, client.getCaller(), name, !isFull, checkCount::set);
    } catch (PitonException e) {
      if (isFull || e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      // During an upgrade, a node of 0.6.0 knows only the full check.
      return VerificationReport.verifyStore(
          client, client.getCaller(), name, false, checkCount::set);
    }
  }

  private static void printReport(Output output, VerificationReport report) throws IOException {
    StorageVerifier.Summary summary = requireNonNull(report.summary());
    for (String problem : report.problems()) {
      output.printLine(TerminalText.escapeLine(report.store() + ": " + problem));
    }
    output.printLine(
        "%s: %d problems; checked sequences through %d, %d drafts and %d objects%s"
            .formatted(
                TerminalText.escapeLine(report.store()),
                summary.problemCount(),
                summary.sequence(),
                summary.draftCount(),
                summary.objectCount(),
                summary.afterSequence() == null
                    ? ""
                    : " since the last check, at sequence " + summary.afterSequence()));
    output.flush();
  }
}
