package dev.piton.cli.framework;

/** The service through which the simulator, a separate tool, provides its top-level commands. */
public interface SimulatorCommands {
  Subcommand createDemoCommand();

  /** Returns the group whose {@code @Command} lists the subcommands of {@code piton sim}. */
  Object createSimCommand();
}
