package dev.piton.cli.operations;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.client.PitonClient;
import dev.piton.model.PitonException;
import dev.piton.server.backup.CompactionEndpoint;
import dev.piton.server.store.Membership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code piton store compact}. */
@Command(
    name = "compact",
    description =
        "Seal all history into packs now, and wait until the stores have freed the space.")
final class CompactCommand implements Subcommand {
  @Mixin private JsonOption json;

  record Result(long sequence, List<CompactionEndpoint.Report> stores) {}

  @Override
  public void run(Invocation invocation) throws IOException {
    PitonClient client = invocation.getClient();
    List<String> names =
        Membership.Operation.LIST.sendRequest(client, client.getCaller(), null).voters();
    long sequence = client.readMain().sequence(); // Stores then write the same files.
    Map<String, Long> sealedSequences = new ConcurrentHashMap<>();
    List<CompactionEndpoint.Report> reports;
    try (ProgressReporter progress = invocation.startProgress()) {
      progress.updateStatus(() ->
          "Compacting: sealed %d of %d changesets"
              .formatted(
                  sealedSequences.values().stream().min(Long::compare).orElse(0L), sequence));
      reports =
          names.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      names.size(),
                      (String name) -> compactStore(client, name, sequence, sealedSequences)))
              .toList();
    }
    if (json.isEnabled()) {
      invocation.getStdout().printJson(new Result(sequence, reports));
    }
    List<String> failures = new ArrayList<>();
    for (CompactionEndpoint.Report report : reports) {
      if (report.error() != null) {
        failures.add(report.store() + ": " + report.error());
      } else if (!json.isEnabled()) {
        invocation
            .getStdout()
            .printLine(
                "%s: sealed through sequence %d, in %d bytes of packs%s"
                    .formatted(
                        TerminalText.escapeLine(report.store()),
                        report.sealedSequence(),
                        report.packBytes(),
                        report.evictedBytes() == 0
                            ? ""
                            : "; " + report.evictedBytes() + " more are evicted"));
      }
    }
    if (!failures.isEmpty()) {
      throw PitonException.unavailable(
          "not every store was compacted; repeat the command. " + String.join("; ", failures));
    }
  }

  private static CompactionEndpoint.Report compactStore(
      PitonClient client, String name, long sequence, Map<String, Long> sealedSequences) {
    try {
      return CompactionEndpoint.compactStore(
          client, name, sequence, report -> sealedSequences.put(name, report.sealedSequence()));
    } catch (PitonException | IOException e) {
      if (e instanceof PitonException error && !error.getCode().isTransient()) {
        throw error;
      }
      return new CompactionEndpoint.Report(name, 0, 0, 0, true, String.valueOf(e.getMessage()));
    }
  }
}
