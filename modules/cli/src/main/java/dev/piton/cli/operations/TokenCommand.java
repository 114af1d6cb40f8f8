package dev.piton.cli.operations;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cluster.ClusterAuthority;
import dev.piton.cluster.LocalCluster;
import dev.piton.security.TokenIssuer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code piton token}. */
@Command(
    name = "token",
    description = "Issue tokens and rotate their signing key.",
    subcommands = {TokenIssueCommand.class, TokenCommand.Rotate.class, TokenCommand.Revoke.class})
public final class TokenCommand {
  static final String DIRECTORY_HELP = "The directory of a local cluster or of a deployment.";

  @Command(name = "rotate", description = "Sign with a new key. Existing tokens stay valid.")
  static final class Rotate extends KeyUpdate {
    @Override
    TokenIssuer updateKeys(TokenIssuer issuer) {
      return issuer.addKey();
    }
  }

  @Command(name = "revoke", description = "Revoke every token issued before the last rotation.")
  static final class Revoke extends KeyUpdate {
    @Override
    TokenIssuer updateKeys(TokenIssuer issuer) {
      if (issuer.getKeyIds().size() == 1) {
        throw new IllegalStateException("there is no old key; run `piton token rotate` first");
      }
      return issuer.removeOldKeys();
    }
  }

  private record KeySummary(String signingKey, List<String> acceptedKeys) {}

  abstract static class KeyUpdate implements Subcommand {
    @Parameters(paramLabel = "DIR", description = DIRECTORY_HELP)
    private Path directory;

    @Mixin private JsonOption json;

    abstract TokenIssuer updateKeys(TokenIssuer issuer);

    @Override
    public void run(Invocation invocation) throws IOException {
      List<String> keyIds =
          ClusterAuthority.open(directory).updateTokenKeys(this::updateKeys).getKeyIds();
      if (LocalCluster.exists(directory)) {
        LocalCluster.open(directory).renewToken();
      } else {
        invocation
            .getStderr()
            .printLine("Copy nodes/NAME/token-keys.json to every node; no restart is needed.");
      }
      if (json.isEnabled()) {
        invocation.getStdout().printJson(new KeySummary(keyIds.getLast(), keyIds));
      } else {
        invocation.getStdout().printLine("Signing key: " + keyIds.getLast());
        invocation.getStdout().printLine("Accepted keys: " + String.join(" ", keyIds));
      }
    }
  }
}
