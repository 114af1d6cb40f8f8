package dev.piton.cli.dispatch;

import dev.piton.api.Revision;
import dev.piton.cli.framework.PathArguments;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** A reusable picocli model of the root command and some subcommands. Not thread-safe. */
final class CommandParser {
  @Command(
      name = "piton",
      description = "Source control for one large monorepo.",
      footer = {
        "",
        "Environment:",
        "  PITON_URL      http://, https:// or unix:///path; several separated by commas",
        "  PITON_TOKEN    The bearer token",
        "  PITON_CA_FILE  The PEM certificate of the cluster's authority, for https://",
        "",
        "Exit codes: 0 success, 1 error, 2 usage, 3 conflict, 4 unavailable or",
        "overloaded (safe to retry), 5 land outcome unknown."
      })
  static final class RootCommand {
    @Option(
        names = {"-h", "--help"},
        usageHelp = true,
        scope = ScopeType.INHERIT,
        description = "Print this help.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Print the version.")
    boolean isVersionRequested;
  }

  /** The options whose value is a pattern, in which any character can be first. */
  private static final Set<String> SEARCH_OPTIONS = Set.of("-e", "-S", "-G");

  private static final Pattern COUNT_OPTION = Pattern.compile("-[0-9]+");

  private final CommandLine commandLine = new CommandLine(new RootCommand());
  private Path workingDirectory = Path.of("/");
  private Function<String, Revision> revisionParser = Revision::parse;

  private CommandParser(Collection<String> commandNames) {
    for (String name : commandNames) {
      commandLine.addSubcommand(
          name, Objects.requireNonNull(CommandRegistry.findFactory(name)).get());
    }
    // These settings reach only the subcommands that are already added.
    commandLine
        .registerConverter(Path.class, this::resolvePath)
        .registerConverter(Revision.class, text -> convertValue(text, revisionParser))
        .registerConverter(ChangesetId.class, text -> convertValue(text, ChangesetId::parse))
        .registerConverter(
            RepositoryPath.class, text -> convertValue(text, PathArguments::parsePath))
        .setCaseInsensitiveEnumValuesAllowed(true)
        // "@name" is a valid path or pattern, not a file of arguments.
        .setExpandAtFiles(false);
  }

  static CommandParser createForAll() {
    return new CommandParser(CommandRegistry.getNames());
  }

  static CommandParser createFor(String commandName) {
    return new CommandParser(List.of(commandName));
  }

  CommandLine getCommandLine() {
    return commandLine;
  }

  /** Returns the innermost command that {@code arguments} name, with its options assigned. */
  CommandLine parseArguments(
      List<String> arguments, Path workingDirectory, Function<String, Revision> revisionParser) {
    this.workingDirectory = workingDirectory;
    this.revisionParser = revisionParser;
    ParseResult result;
    try {
      result = commandLine.parseArgs(expandCounts(attachSearchValues(arguments)));
    } finally {
      this.revisionParser = Revision::parse; // An idle parser must not keep an invocation.
    }
    while (result.hasSubcommand()
        && !result.isUsageHelpRequested()
        && !result.isVersionHelpRequested()) {
      result = result.subcommand();
    }
    CommandLine selected = result.commandSpec().commandLine();
    if (!(selected.getCommand() instanceof Subcommand)
        && !selected.isUsageHelpRequested()
        && !selected.isVersionHelpRequested()) {
      throw new ParameterException(selected, "Missing command");
    }
    return selected;
  }

  /**
   * Adds a separator before an attached pattern, since picocli would drop its leading {@code =}.
   * Rejects {@code -h} beside a pattern of grep, where it is another option in Git, and exit code 0
   * means a match.
   */
  private List<String> attachSearchValues(List<String> arguments) {
    CommandLine command =
        arguments.isEmpty() ? null : commandLine.getSubcommands().get(arguments.getFirst());
    if (command == null) {
      return arguments;
    }
    Map<String, OptionSpec> options = command.getCommandSpec().optionsMap();
    List<String> result = new ArrayList<>(arguments);
    for (int index = 1; index < result.size() && !result.get(index).equals("--"); index++) {
      String argument = result.get(index);
      if (argument.startsWith("--")) {
        index += options.containsKey(argument) ? options.get(argument).arity().min() : 0;
        continue;
      }
      for (int end = 2; argument.startsWith("-") && end <= argument.length(); end++) {
        String name = "-" + argument.charAt(end - 1);
        OptionSpec option = options.get(name);
        if (name.equals("-h") && arguments.getFirst().equals("grep") && arguments.size() > 2) {
          throw new ParameterException(command, "Unknown option: '-h'. --help prints the help");
        } else if (option == null) {
          break;
        } else if (option.arity().min() > 0) {
          if (end == argument.length()) {
            index++;
          } else if (SEARCH_OPTIONS.contains(name) && argument.charAt(end) == '=') {
            result.set(index, argument.substring(0, end) + "=" + argument.substring(end));
          }
          break;
        }
      }
    }
    return result;
  }

  /**
   * Replaces Git's {@code -5} by {@code --limit=5}, or in grep by {@code --context=5}. picocli
   * would take it for a parameter, and a command without that option would report an empty result
   * for the path "-5".
   */
  private String[] expandCounts(List<String> arguments) {
    String[] expanded = arguments.toArray(String[]::new);
    CommandLine command =
        arguments.isEmpty() ? null : commandLine.getSubcommands().get(arguments.getFirst());
    if (command == null || !command.getSubcommands().isEmpty()) {
      return expanded;
    }
    Map<String, OptionSpec> options = command.getCommandSpec().optionsMap();
    for (int index = 1; index < expanded.length && !expanded[index].equals("--"); index++) {
      OptionSpec option = options.get(expanded[index]);
      if (option != null) {
        index += option.arity().min();
      } else if (COUNT_OPTION.matcher(expanded[index]).matches()) {
        if (options.containsKey("--context")) {
          expanded[index] = "--context=" + expanded[index].substring(1);
          continue;
        }
        if (!options.containsKey("--limit")) {
          throw new ParameterException(
              command, "Unknown option: '" + expanded[index] + "'. Put -- before such a parameter");
        }
        expanded[index] = "--limit=" + expanded[index].substring(1);
      }
    }
    return expanded;
  }

  private static <T> T convertValue(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (PitonException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private Path resolvePath(String path) {
    if (path.isEmpty()) {
      throw new CommandLine.TypeConversionException("the path is empty");
    }
    return workingDirectory.resolve(path);
  }
}
