package dev.piton.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Policy;
import dev.piton.api.TrustRule;
import dev.piton.api.policy.PolicyChange;
import dev.piton.api.policy.PolicyService;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.PathArguments;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.security.oidc.OidcVerifier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code piton trust}. */
@Command(
    name = "trust",
    description = "Say which OIDC tokens can be exchanged for tokens.",
    subcommands = {
      TrustCommand.Add.class,
      TrustCommand.Confirm.class,
      TrustCommand.ListRules.class,
      TrustCommand.Remove.class
    })
public final class TrustCommand {
  @Command(name = "add", description = "Add a rule, or replace the one of that name.")
  static final class Add implements Subcommand {
    private static final int MAX_KEY_SET_BYTES = 64 << 10;

    @Parameters(paramLabel = "NAME", description = "The rule's name.")
    private String name;

    @Option(
        names = "--issuer",
        required = true,
        paramLabel = "URL",
        description = "The exact iss claim.")
    private String issuer;

    @Option(
        names = "--audience",
        required = true,
        paramLabel = "AUDIENCE",
        description = "An aud value that names this deployment.")
    private String audience;

    @Option(
        names = "--claim",
        required = true,
        arity = "1..*",
        paramLabel = "KEY=VALUE",
        description = "A claim that the token must have; / descends into an object. Repeatable.")
    private List<String> claims;

    @Option(
        names = "--subject",
        required = true,
        paramLabel = "NAME",
        description = "The subject of the exchanged tokens.")
    private String subject;

    @Option(names = "--land", paramLabel = "PATH", description = "As in `token issue`. Repeatable.")
    private List<String> landPaths = new ArrayList<>();

    @Option(
        names = "--draft",
        paramLabel = "PATH",
        description = "As in `token issue`. Repeatable.")
    private List<String> draftPaths = new ArrayList<>();

    @Option(names = "--host", description = "Permit hosts to join.")
    private boolean isHost;

    @Option(
        names = "--jwks-file",
        paramLabel = "FILE",
        description = "The issuer's keys (default: those of its discovery document).")
    private @Nullable Path keySetFile;

    @Mixin private JsonOption json;

    @Override
    public void run(Invocation invocation) throws IOException {
      TrustRule rule =
          new TrustRule(
              name,
              0,
              new TrustRule.Condition(issuer, audience, parseClaims()),
              new TrustRule.Grant(
                  subject,
                  PathArguments.parseScopePaths("--land", landPaths),
                  PathArguments.parseScopePaths("--draft", draftPaths),
                  isHost),
              keySetFile == null
                  ? null
                  : readKeySet(invocation.getWorkingDirectory().resolve(keySetFile)));
      PolicyCommands.changePolicy(invocation, PolicyService.ADD_RULE, rule, json);
    }

    private Map<String, String> parseClaims() {
      Map<String, String> values = new HashMap<>();
      for (String claim : claims) {
        String[] parts = claim.split("=", 2);
        if (parts.length < 2 || values.put(parts[0], parts[1]) != null) {
          throw new CommandException(
              ExitCode.USAGE,
              "--claim="
                  + PitonException.quoteValue(claim)
                  + " is not KEY=VALUE, or repeats a key");
        }
      }
      return values;
    }

    private static String readKeySet(Path file) throws IOException {
      try (InputStream input = Files.newInputStream(file)) {
        byte[] bytes = input.readNBytes(MAX_KEY_SET_BYTES + 1);
        Limits.checkLimit("--jwks-file size_bytes", bytes.length, MAX_KEY_SET_BYTES);
        return OidcVerifier.extractPublicKeys(new String(bytes, UTF_8));
      }
    }
  }

  @Command(name = "confirm", description = "Let rules of a restored backup give tokens again.")
  static final class Confirm implements Subcommand {
    @Parameters(arity = "1..*", paramLabel = "NAME", description = "A rule's name.")
    private List<String> names;

    @Mixin private JsonOption json;

    @Override
    public void run(Invocation invocation) {
      Policy policy = PolicyCommands.readPolicy(invocation);
      List<TrustRule> rules =
          policy.unconfirmedRules().stream().filter(rule -> names.contains(rule.name())).toList();
      for (String name : names) {
        if (policy.findRule(name) == null
            && rules.stream().noneMatch(rule -> rule.name().equals(name))) {
          throw PitonException.notFound(
              "rule=" + PitonException.quoteValue(name) + " does not exist");
        }
      }
      for (TrustRule rule : rules) {
        policy =
            PolicyChange.changePolicy(
                invocation.getClient(), invocation.getCaller(), PolicyService.ADD_RULE, rule);
      }
      PolicyCommands.printVersion(invocation, policy, json);
    }
  }

  @Command(name = "list", description = "Print the rules.")
  static final class ListRules implements Subcommand {
    private record Rule(
        String name,
        String issuer,
        String audience,
        Map<String, String> claims,
        String subject,
        List<RepositoryPath> land,
        List<RepositoryPath> draft,
        boolean host,
        String keys,
        boolean confirmed) {
      static Rule of(TrustRule rule, boolean isConfirmed) {
        TrustRule.Grant grant = rule.grant();
        return new Rule(
            rule.name(),
            rule.condition().issuer(),
            rule.condition().audience(),
            new TreeMap<>(rule.condition().claims()),
            grant.subject(),
            grant.landPaths(),
            grant.draftPaths(),
            grant.isHost(),
            rule.keySet() == null ? "discovery" : "file",
            isConfirmed);
      }

      String formatLine() {
        StringBuilder line =
            new StringBuilder("%s issuer=%s audience=%s".formatted(name, issuer, audience));
        claims.forEach(
            (key, value) -> line.append(" claim:").append(key).append('=').append(value));
        line.append(" subject=").append(subject);
        land.forEach(path -> line.append(" land=").append(path.isRoot() ? "." : path));
        draft.forEach(path -> line.append(" draft=").append(path.isRoot() ? "." : path));
        return TerminalText.escapeLine(
            line + (host ? " host" : "") + " keys=" + keys + (confirmed ? "" : " unconfirmed"));
      }
    }

    private record Listing(List<Rule> rules) {}

    @Mixin private JsonOption json;

    @Override
    public void run(Invocation invocation) {
      Policy policy = PolicyCommands.readPolicy(invocation);
      List<Rule> rules =
          Stream.concat(
                  policy.rules().stream().map(rule -> Rule.of(rule, true)),
                  policy.unconfirmedRules().stream().map(rule -> Rule.of(rule, false)))
              .toList();
      if (json.isEnabled()) {
        invocation.getStdout().printJson(new Listing(rules));
      } else {
        rules.forEach(rule -> invocation.getStdout().printLine(rule.formatLine()));
      }
    }
  }

  @Command(name = "remove", description = "Remove a rule, and end the tokens that it gave.")
  static final class Remove implements Subcommand {
    @Parameters(paramLabel = "NAME", description = "The rule's name.")
    private String name;

    @Mixin private JsonOption json;

    @Override
    public void run(Invocation invocation) {
      PolicyCommands.changePolicy(invocation, PolicyService.REMOVE_RULE, name, json);
    }
  }
}
