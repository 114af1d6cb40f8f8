package dev.piton.sim.command;

import dev.piton.cli.framework.SimulatorCommands;
import dev.piton.cli.framework.Subcommand;

/** The simulator's entry point, which the {@code piton} command loads as a service. */
public final class CommandProvider implements SimulatorCommands {
  @Override
  public Subcommand createDemoCommand() {
    return new DemoCommand();
  }

  @Override
  public Object createSimCommand() {
    return new SimCommand();
  }
}
