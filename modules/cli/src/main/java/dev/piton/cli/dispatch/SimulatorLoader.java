package dev.piton.cli.dispatch;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.SimulatorCommands;
import dev.piton.cli.framework.Subcommand;
import dev.piton.io.Extensions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Loads the simulator from {@code lib/sim}. */
final class SimulatorLoader {
  private static final Path DIRECTORY = Extensions.getDirectory("sim");

  private static @Nullable SimulatorCommands commands;

  private SimulatorLoader() {}

  static synchronized SimulatorCommands loadCommands() {
    if (commands == null) {
      commands =
          Extensions.loadService("sim", SimulatorCommands.class).orElseGet(AbsentSimulator::new);
    }
    return commands;
  }

  @Command(description = "Part of the simulator, which is not installed.")
  private static final class AbsentSimulator implements SimulatorCommands, Subcommand {
    @SuppressWarnings("UnusedVariable") // Makes picocli accept any arguments.
    @Unmatched
    List<String> arguments = new ArrayList<>();

    @Override
    public Subcommand createDemoCommand() {
      return new AbsentSimulator();
    }

    @Override
    public Object createSimCommand() {
      return new AbsentSimulator();
    }

    @Override
    public void run(Invocation invocation) {
      throw new CommandException(
          ExitCode.ERROR,
          "the simulator is not installed: directory=" + DIRECTORY + " lacks its jars");
    }
  }
}
