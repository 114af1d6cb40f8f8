package dev.piton.cli.operations;

import dev.piton.api.Scope;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.PathArguments;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cluster.ClusterAuthority;
import dev.piton.security.TokenIssuer;
import dev.piton.security.UnverifiedTokens;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(name = "issue", description = "Print a new token. By default it can only read.")
final class TokenIssueCommand implements Subcommand {
  @Parameters(paramLabel = "DIR", description = TokenCommand.DIRECTORY_HELP)
  private Path directory;

  @Option(
      names = "--subject",
      required = true,
      paramLabel = "NAME",
      description = "The holder, recorded in every changeset that the token lands.")
  private String subject;

  @Option(
      names = "--land",
      paramLabel = "PATH",
      description =
          "Permit lands and drafts at or under PATH; '.' is the whole repository. Repeatable.")
  private List<String> landPaths = new ArrayList<>();

  @Option(
      names = "--draft",
      paramLabel = "PATH",
      description = "Permit drafts, rebases and reverts at or under PATH, but no land. Repeatable.")
  private List<String> draftPaths = new ArrayList<>();

  @Option(
      names = "--admin",
      description = "Permit every write, import, backup and membership change.")
  private boolean isAdmin;

  @Option(
      names = "--host",
      description = "Permit hosts to join with this token, which cannot write.")
  private boolean isHost;

  @Option(
      names = "--expires-in",
      paramLabel = "DURATION",
      defaultValue = "30d",
      converter = ValidityConverter.class,
      description = "Such as 90s, 15m, 12h or 365d (default: ${DEFAULT-VALUE}).")
  private Duration validity;

  @Mixin private JsonOption json;

  private record IssuedToken(String token, String subject, String expiry, String tokenId) {}

  @Override
  public void run(Invocation invocation) {
    Scope scope = createScope();
    Instant expiry = Instant.now().plus(validity).truncatedTo(ChronoUnit.SECONDS);
    if (isHost && !scope.equals(Scope.READ)) {
      throw new CommandException(
          ExitCode.USAGE, "a token with --host can only read; omit the other permissions");
    }
    TokenIssuer issuer = ClusterAuthority.open(directory).readTokenIssuer();
    String token =
        isHost ? issuer.issueHostToken(subject, expiry) : issuer.issueToken(subject, scope, expiry);
    if (json.isEnabled()) {
      invocation
          .getStdout()
          .printJson(
              new IssuedToken(
                  token, subject, expiry.toString(), UnverifiedTokens.readTokenId(token)));
    } else {
      invocation.getStdout().printLine(token);
    }
  }

  private Scope createScope() {
    if (!isAdmin) {
      return new Scope(
          PathArguments.parseScopePaths("--land", landPaths),
          PathArguments.parseScopePaths("--draft", draftPaths),
          false);
    }
    if (!landPaths.isEmpty() || !draftPaths.isEmpty()) {
      throw new CommandException(
          ExitCode.USAGE, "--admin permits every path; omit it or --land and --draft");
    }
    return Scope.ADMIN;
  }

  static final class ValidityConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      String duration = text.toUpperCase(Locale.ROOT);
      if (!duration.matches("[1-9][0-9]{0,5}[SMHD]")) {
        throw new TypeConversionException(
            "'" + text + "' is not a duration such as 15m, 12h or 30d");
      }
      return Duration.parse((duration.endsWith("D") ? "P" : "PT") + duration);
    }
  }
}
