package dev.piton.cli.access;

import dev.piton.api.policy.PolicyService;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.BlobId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code piton redact}. */
@Command(name = "redact", description = "Make every read of these blobs fail, on every node.")
public final class RedactCommand implements Subcommand {
  static final String ID_HELP = "The SHA-256 of a file's content, as in `piton ls --json`.";

  private record Listing(List<String> blobs) {}

  @Parameters(paramLabel = "BLOB_ID", description = ID_HELP)
  private List<String> ids = new ArrayList<>();

  @Option(names = "--list", description = "Print the redacted blobs.")
  private boolean isListing;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (isListing != ids.isEmpty()) {
      throw new CommandException(ExitCode.USAGE, "expected either BLOB_ID or --list");
    }
    if (!isListing) {
      List<BlobId> blobIds = parseIds(ids);
      while (!PolicyService.PREPARE_REDACTION.call(
          invocation.getClient(), invocation.getCaller(), blobIds)) {
        invocation.printWarning("waiting for the leader to scan main's tip");
      }
      PolicyCommands.changePolicy(invocation, PolicyService.REDACT, blobIds, json);
      blobIds.forEach(id -> warnIfAbsent(invocation, id));
      return;
    }
    List<String> blobs =
        PolicyCommands.readPolicy(invocation).redactions().getBlobIds().stream()
            .map(BlobId::toString)
            .sorted()
            .toList();
    if (json.isEnabled()) {
      invocation.getStdout().printJson(new Listing(blobs));
    } else {
      blobs.forEach(invocation.getStdout()::printLine);
    }
  }

  private static void warnIfAbsent(Invocation invocation, BlobId id) {
    try {
      var _ = invocation.getClient().findBlob(id);
    } catch (PitonException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        invocation.printWarning(
            "blob=" + id + " does not exist; it is redacted in case it arrives, but check the id");
      }
    }
  }

  static List<BlobId> parseIds(List<String> texts) {
    return texts.stream().map(text -> BlobId.parse(text.strip().toLowerCase(Locale.ROOT))).toList();
  }
}
