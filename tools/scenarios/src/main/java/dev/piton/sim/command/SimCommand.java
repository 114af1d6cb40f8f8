package dev.piton.sim.command;

import picocli.CommandLine.Command;

/** The group of simulator commands. */
@Command(
    name = "sim",
    description = "Generate load, replay it against a cluster, and check every response.",
    subcommands = {
      GenerateCommand.class,
      RunCommand.class,
      SplitCommand.class,
      ReplayCommand.class,
      PackCommand.class,
      CompareCommand.class,
      CheckCommand.class,
      BenchCommand.class,
      ScaleCommand.class
    })
public final class SimCommand {}
