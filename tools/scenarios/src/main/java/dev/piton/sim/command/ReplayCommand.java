package dev.piton.sim.command;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.config.HostPort;
import dev.piton.sim.machine.MachineOptions;
import dev.piton.sim.machine.MachineReplay;
import dev.piton.sim.run.JobMode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "replay",
    description =
        "Replay this machine's share of a trace against a running deployment, and write its history.",
    footer =
        "%nRun it on every host with the same trace and start, and on other machines for their counters. PITON_TOKEN must allow landing anywhere.")
final class ReplayCommand implements Subcommand {
  @Option(
      names = "--deployment",
      paramLabel = "DIR",
      required = true,
      description = "The output of `piton deploy`; only nodes/*/node.toml is read.")
  Path deployment;

  @Option(
      names = "--node",
      paramLabel = "NAME",
      required = true,
      description = "The node that runs on this machine.")
  String node;

  @Option(
      names = "--trace",
      paramLabel = "PATH",
      required = true,
      description = "The whole trace, or the output of `piton sim split`.")
  Path trace;

  @Option(
      names = "--start",
      paramLabel = "SECONDS",
      required = true,
      description = "Time 0 of the trace, as printed by `date +%%s`.")
  long startEpochSecond;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      required = true,
      description = "The output, for `piton sim check`.")
  Path history;

  @Option(
      names = "--jobs",
      paramLabel = "MODE",
      description =
          "process: reads are piton processes, and checkouts write files (default). container: each also has new mount and PID namespaces. sdk: they run in this process.")
  JobMode jobMode = JobMode.PROCESS;

  @Mixin LargeJobOption largeJobs;

  @Option(
      names = "--replace-command",
      paramLabel = "COMMAND",
      description =
          "For a trace that replaces hosts: a shell command that stops this node, deletes its data, and starts it in the background.")
  @Nullable String replaceCommand;

  @Option(
      names = "--executable",
      paramLabel = "FILE",
      description = "The bin/piton that jobs run, such as another release's (default: this one).")
  @Nullable Path executable;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Untimed load, as far as it fits before the start (default: 30).")
  int warmUpSeconds = 30;

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "Where checkouts are written (default: TMPDIR).")
  @Nullable Path workParent;

  @Option(
      names = "--clock-listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Respond to other machines' clock probes on this UDP address.")
  @Nullable HostPort clockListener;

  @Option(
      names = "--clock-reference",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = AddressConverter.class,
      description = "Measure this machine's clock against each of these --clock-listen addresses.")
  List<HostPort> clockReferences = new ArrayList<>();

  static final class AddressConverter implements ITypeConverter<HostPort> {
    @Override
    public HostPort convert(String text) {
      try {
        return HostPort.parse(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException("'" + text + "': " + e.getMessage());
      }
    }
  }

  @Override
  public void run(Invocation invocation) throws IOException, InterruptedException {
    String token = invocation.requireVariable("PITON_TOKEN");
    try (WorkDirectory work = WorkDirectory.create(invocation, workParent, false)) {
      int jobCount =
          MachineReplay.runShare(
              new MachineOptions(
                  invocation.getExecutable(),
                  Objects.requireNonNullElse(executable, invocation.getExecutable()),
                  deployment,
                  node,
                  token,
                  trace,
                  Instant.ofEpochSecond(startEpochSecond),
                  history,
                  work.path(),
                  Duration.ofSeconds(Math.max(0, warmUpSeconds)),
                  jobMode,
                  largeJobs.access,
                  largeJobs.tarPeerCount,
                  replaceCommand,
                  clockListener,
                  clockReferences));
      ReportOptions.createStepPrinter(invocation)
          .accept("Recorded " + jobCount + " jobs in " + history);
    }
  }
}
