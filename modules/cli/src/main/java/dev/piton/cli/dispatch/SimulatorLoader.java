package dev.piton.cli.dispatch;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.SimulatorCommands;
import dev.piton.cli.framework.Subcommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/**
 * Loads the simulator from {@code lib/sim} into a class loader of its own. Nodes and other commands
 * never open its jars, and an installation may omit that directory.
 */
final class SimulatorLoader {
  private static final Path DIRECTORY =
      Path.of(System.getProperty("piton.home", "target/piton"), "lib", "sim");

  private static @Nullable SimulatorCommands commands;

  private SimulatorLoader() {}

  static synchronized SimulatorCommands loadCommands() {
    if (commands == null) {
      ClassLoader loader = new URLClassLoader(listJars(), SimulatorLoader.class.getClassLoader());
      commands =
          ServiceLoader.load(SimulatorCommands.class, loader)
              .findFirst()
              .orElseGet(AbsentSimulator::new);
    }
    return commands;
  }

  private static URL[] listJars() {
    List<URL> urls = new ArrayList<>();
    if (Files.isDirectory(DIRECTORY)) {
      try (DirectoryStream<Path> jars = Files.newDirectoryStream(DIRECTORY, "*.jar")) {
        for (Path jar : jars) {
          urls.add(jar.toUri().toURL());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return urls.toArray(URL[]::new);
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
