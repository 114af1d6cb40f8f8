package dev.piton.cli.review;

import dev.piton.api.DraftUpdate;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.ChangesetId;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "abandon",
    description = "Keep a draft, its rebases, and their stacks from landing.")
public final class AbandonCommand implements Subcommand {
  @Parameters(
      paramLabel = "DRAFT",
      description = "A draft of this token's subject; for an admin, any draft.")
  private ChangesetId draft;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    invocation
        .getRepository()
        .getDrafts()
        .updateDrafts(invocation.getCaller(), new DraftUpdate.Abandon(draft));
    if (json.isEnabled()) {
      invocation.getStdout().printJson(Map.of("changeset", draft));
    } else {
      invocation.getStdout().printLine(draft.toString());
    }
  }
}
