package dev.piton.cli.dispatch;

import dev.piton.api.RequestContext;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.HostedJob;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.PathArguments;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.cli.hosted.HostedCommands;
import dev.piton.cli.operations.ServeCommand;
import dev.piton.model.PitonException;
import java.io.Closeable;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import picocli.CommandLine;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Parses a command line, runs it and reports its failure. Thread-safe. */
public final class CommandRunner {
  private static final int MAX_IDLE_PARSERS_PER_COMMAND = 32;
  private static final int MAX_RETAINED_ARGUMENT_COUNT = 32;
  private static final int MAX_RETAINED_LENGTH = 4096;

  /** The JVM ignores SIGPIPE, which terminates the launcher when its reader has exited. */
  private static final int SIGPIPE_EXIT_CODE = 128 + 13;

  /** Building a parser costs far more than using one, so the daemon reuses them. */
  private final Map<String, Queue<CommandParser>> idleParsers = new ConcurrentHashMap<>();

  /** Returns the exit code, with both outputs flushed and {@code invocation} closed. */
  public int runCommand(List<String> arguments, Invocation invocation) {
    ExitCode exitCode = ExitCode.SUCCESS;
    try {
      // A failed flush must not replace the command's own failure, which has the exit code.
      try (Closeable _ = () -> invocation.getStdout().flush();
          invocation) {
        dispatchCommand(arguments, invocation);
      }
    } catch (HostedJob.DeclinedException e) {
      RequestContext.getCurrent().reportFailure(e);
      throw e;
    } catch (Exception e) {
      if (invocation.getStdout().isReaderGone()) {
        return SIGPIPE_EXIT_CODE;
      }
      exitCode = ExitCode.forFailure(e);
      // A usage error quotes its arguments, which may hold a misplaced token.
      RequestContext.getCurrent()
          .reportFailure(exitCode == ExitCode.USAGE ? PitonException.invalidRequest("usage") : e);
      printError(
          invocation,
          FailureMessages.describeFailure(e, invocation.getVariable("PITON_DEBUG").isPresent()));
    }
    return exitCode.getValue();
  }

  private void dispatchCommand(List<String> arguments, Invocation invocation) throws Exception {
    String name = arguments.isEmpty() ? "" : arguments.getFirst();
    if (CommandRegistry.findFactory(name) == null) {
      runParser(CommandParser.createForAll(), arguments, invocation);
      return;
    }
    Subcommand command =
        CommandRegistry.findJobCommand(arguments, invocation.getWorkingDirectory());
    if (command != null) {
      command.run(invocation);
      return;
    }
    Queue<CommandParser> parsers =
        idleParsers.computeIfAbsent(
            name, _ -> new ArrayBlockingQueue<>(MAX_IDLE_PARSERS_PER_COMMAND));
    CommandParser parser =
        Objects.requireNonNullElseGet(parsers.poll(), () -> CommandParser.createFor(name));
    try {
      runParser(parser, arguments, invocation);
    } finally {
      // A parser keeps the values of its last command.
      if (arguments.size() <= MAX_RETAINED_ARGUMENT_COUNT
          && arguments.stream().mapToLong(String::length).sum() <= MAX_RETAINED_LENGTH) {
        parsers.offer(parser);
      }
    }
  }

  private static void runParser(CommandParser parser, List<String> arguments, Invocation invocation)
      throws Exception {
    try {
      CommandLine selected =
          parser.parseArguments(
              arguments, invocation.getWorkingDirectory(), invocation::parseRevision);
      if (selected.isUsageHelpRequested()) {
        invocation.getStdout().print(selected.getUsageMessage(Ansi.OFF));
      } else if (selected.isVersionHelpRequested()) {
        invocation.getStdout().printLine("piton " + getVersion());
      } else {
        if (selected.getCommand() instanceof ServeCommand serve) {
          serve.setHostRoutes(
              mounts -> new HostedCommands(new CommandRunner()::runCommand, mounts));
        }
        selected.<Subcommand>getCommand().run(invocation);
      }
    } catch (ParameterException e) {
      throw new CommandException(ExitCode.USAGE, describeUsageError(e), e);
    }
  }

  static String getVersion() {
    return Objects.requireNonNullElse(
        CommandRunner.class.getPackage().getImplementationVersion(), "(unpackaged)");
  }

  private static String describeUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    StringBuilder message = new StringBuilder(String.valueOf(error.getMessage())).append('\n');
    if (error instanceof UnmatchedArgumentException unmatched) {
      findSuggestion(unmatched).ifPresent(text -> message.append(text).append('\n'));
    }
    if (command.getSubcommands().isEmpty() || error instanceof UnmatchedArgumentException) {
      message.append("See '").append(command.getCommandSpec().qualifiedName()).append(" --help'.");
    } else {
      message.append(command.getUsageMessage(Ansi.OFF).stripTrailing());
    }
    return message.toString();
  }

  private static Optional<String> findSuggestion(UnmatchedArgumentException error) {
    CommandLine command = error.getCommandLine();
    if (error.getUnmatched().isEmpty()) {
      return Optional.empty();
    }
    // picocli hides why it could not convert an optional parameter.
    if (error.getUnmatched().getFirst().isEmpty()
        && command.getCommandSpec().positionalParameters().stream()
            .anyMatch(parameter -> parameter.paramLabel().equals("PATH"))) {
      return Optional.of(PathArguments.EMPTY_PATH_MESSAGE);
    }
    String name = error.getUnmatched().getFirst().split("=", -1)[0];
    Set<String> candidates =
        name.startsWith("-")
            ? command.getCommandSpec().optionsMap().keySet()
            : command.getSubcommands().keySet();
    return Suggestions.findGitEquivalent(name)
        .filter(_ -> command.getParent() == null)
        .or(() -> GitAlternatives.findAlternative(command.getCommandName(), name))
        .or(() ->
            Suggestions.findSimilarName(name, candidates)
                .map(match -> "Did you mean " + match + "?"));
  }

  private static void printError(Invocation invocation, String message) {
    try {
      invocation.getStderr().printLine("piton: " + TerminalText.escapeText(message));
      invocation.getStderr().flush();
    } catch (UncheckedIOException _) {
      // Standard error is closed; the exit code still reports the failure.
    }
  }
}
