package dev.piton.cli.operations;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.client.PitonClient;
import dev.piton.server.store.Membership;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code piton store}. */
@Command(
    name = "store",
    description = "Change which stores vote and which one leads, or compact them.",
    subcommands = {
      StoreCommand.ListVoters.class,
      StoreCommand.Add.class,
      StoreCommand.Remove.class,
      StoreCommand.Handover.class,
      CompactCommand.class
    })
public final class StoreCommand {
  private static void runOperation(
      Invocation invocation,
      Membership.Operation operation,
      @Nullable String name,
      boolean allowsRegionMajority,
      JsonOption json)
      throws IOException {
    PitonClient client = invocation.getClient();
    Membership membership =
        operation.sendRequest(client, client.getCaller(), name, allowsRegionMajority);
    if (json.isEnabled()) {
      invocation.getStdout().printJson(membership);
    } else {
      for (String voter : membership.voters()) {
        invocation
            .getStdout()
            .printLine(
                TerminalText.escapeLine(voter)
                    + (voter.equals(membership.leader()) ? " (leader)" : ""));
      }
      if (membership.layout() != null) {
        invocation.getStderr().printLine(TerminalText.escapeLine(membership.layout()));
      }
    }
  }

  @Command(name = "list", description = "List the voters and the leader.")
  static final class ListVoters implements Subcommand {
    @Mixin private JsonOption json;

    @Override
    public void run(Invocation invocation) throws IOException {
      runOperation(invocation, Membership.Operation.LIST, null, false, json);
    }
  }

  @Command(name = "add", description = "Copy the state to a running store, then make it a voter.")
  static final class Add implements Subcommand {
    @Parameters(
        paramLabel = "NAME",
        description = "A store that every store's configuration lists.")
    private String name;

    @Mixin private RegionMajorityOption majority;

    @Mixin private JsonOption json;

    @Override
    public void run(Invocation invocation) throws IOException {
      runOperation(invocation, Membership.Operation.ADD, name, majority.isAllowed, json);
    }
  }

  @Command(name = "remove", description = "Remove a store from the voters.")
  static final class Remove implements Subcommand {
    @Parameters(paramLabel = "NAME", description = "A store other than the leader.")
    private String name;

    @Mixin private RegionMajorityOption majority;

    @Mixin private JsonOption json;

    @Override
    public void run(Invocation invocation) throws IOException {
      runOperation(invocation, Membership.Operation.REMOVE, name, majority.isAllowed, json);
      invocation
          .getStderr()
          .printLine(
              "Unless it will be added again, delete "
                  + TerminalText.escapeLine(name)
                  + " from the topology and deploy. Until then, a restart of all stores waits for it.");
    }
  }

  @Command(name = "handover", description = "Hand leadership to another store.")
  static final class Handover implements Subcommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "NAME",
        description = "The new leader (default: an up-to-date follower).")
    private @Nullable String name;

    @Mixin private JsonOption json;

    @Override
    public void run(Invocation invocation) throws IOException {
      runOperation(invocation, Membership.Operation.HANDOVER, name, false, json);
    }
  }
}
