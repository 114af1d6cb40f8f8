package dev.piton.cli.access;

import dev.piton.api.policy.PolicyService;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code piton unredact}. */
@Command(name = "unredact", description = "Make redacted blobs readable again.")
public final class UnredactCommand implements Subcommand {
  @Parameters(arity = "1..*", paramLabel = "BLOB_ID", description = RedactCommand.ID_HELP)
  private List<String> ids;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    PolicyCommands.changePolicy(
        invocation, PolicyService.UNREDACT, RedactCommand.parseIds(ids), json);
  }
}
