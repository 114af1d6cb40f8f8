package dev.piton.cli.access;

import dev.piton.api.Deadline;
import dev.piton.api.Policy;
import dev.piton.api.Revocations;
import dev.piton.api.policy.PolicyService;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code piton revoke}. */
@Command(name = "revoke", description = "End one token, or a subject's tokens, on every node.")
public final class RevokeCommand implements Subcommand {
  private static final class Target {
    @Option(names = "--token-id", paramLabel = "ID", description = "The token with this jti claim.")
    private @Nullable String tokenId;

    @Option(
        names = "--subject",
        paramLabel = "NAME",
        description = "Every token that this subject has been issued so far.")
    private @Nullable String subject;

    @Option(names = "--list", description = "Print the revocations.")
    private boolean isListing;
  }

  private record Listing(List<String> tokenIds, Map<String, String> subjects) {}

  @ArgGroup(multiplicity = "1")
  private Target target;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (target.tokenId != null) {
      PolicyCommands.changePolicy(invocation, PolicyService.REVOKE_TOKEN, target.tokenId, json);
    } else if (target.subject != null) {
      revokeSubject(invocation, target.subject);
    } else if (target.isListing) {
      printRevocations(PolicyCommands.readPolicy(invocation).revocations(), invocation.getStdout());
    }
  }

  private void revokeSubject(Invocation invocation, String subject) {
    Policy policy =
        PolicyCommands.changePolicy(invocation, PolicyService.REVOKE_SUBJECT, subject, json);
    if (policy.rules().stream().anyMatch(rule -> rule.grant().subject().equals(subject))) {
      // An OIDC token states whole seconds, so only one of the next second counts as later.
      Deadline.after(Duration.ofMillis(1000 - System.currentTimeMillis() % 1000))
          .sleepUntilExpired();
    }
  }

  private void printRevocations(Revocations revocations, Output output) {
    Listing listing =
        new Listing(revocations.tokenIds().stream().sorted().toList(), new TreeMap<>());
    revocations
        .subjects()
        .forEach((subject, timeMillis) ->
            listing.subjects().put(subject, Instant.ofEpochMilli(timeMillis).toString()));
    if (json.isEnabled()) {
      output.printJson(listing);
      return;
    }
    listing.tokenIds().forEach(id -> output.printLine("token-id " + id));
    listing
        .subjects()
        .forEach((subject, time) ->
            output.printLine("subject " + TerminalText.escapeLine(subject) + " " + time));
  }
}
