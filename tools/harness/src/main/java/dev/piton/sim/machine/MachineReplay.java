package dev.piton.sim.machine;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.client.PitonClient;
import dev.piton.config.HostPort;
import dev.piton.config.NodeConfig;
import dev.piton.config.Role;
import dev.piton.model.PitonException;
import dev.piton.sim.check.HistoryChecker;
import dev.piton.sim.history.Counters;
import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.run.CounterSampler;
import dev.piton.sim.run.JobRunner;
import dev.piton.sim.run.MainAudit;
import dev.piton.sim.run.NodeMonitor;
import dev.piton.sim.run.ProcessReadExecutor;
import dev.piton.sim.run.Replay;
import dev.piton.sim.run.RunClock;
import dev.piton.sim.run.SdkReadExecutor;
import dev.piton.sim.run.SimulatedHost;
import dev.piton.sim.run.TarPeer;
import dev.piton.sim.run.Tasks;
import dev.piton.sim.run.WarmUp;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Replays one machine's share of a trace against a running deployment, and records a history. It
 * talks only to the node on its own machine. A machine that is not a host records only counters.
 */
public final class MachineReplay {
  private static final int MAX_JOB_COUNT = 2000;

  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(200);

  /**
   * The warm-up ends at least this long before the start, so that its files are inspected by then.
   */
  private static final Duration IDLE_PERIOD = Duration.ofSeconds(3);

  /** At the default drift, a bound on an offset widens by about 1 ms between two probes. */
  private static final Duration CLOCK_PROBE_PERIOD = Duration.ofSeconds(5);

  /** A scrape takes the CPU time of half a checkout from the core that is being measured. */
  private static final long HOST_SCRAPE_PERIOD_SECONDS = 10;

  private static final long LAST_SAMPLE_DELAY_MICROS = 1_500_000;
  private static final double CLOCK_TICKS_PER_SECOND = 100;

  private final MachineOptions options;

  private final NodeConfig config;
  private final List<TraceEvent.OnHost> events = new ArrayList<>();
  private final List<TraceEvent.Fault> faults = new ArrayList<>();
  private final TraceShares.Totals totals;
  private final long startMicros;

  /** Used only by the thread that samples the machine. */
  private double cpuSeconds;

  private MachineReplay(MachineOptions options) throws IOException {
    this.options = options;
    config = DeployedHosts.readNode(options.deployment(), options.node());
    startMicros = RunClock.toMicros(options.start());
    // The share is held in memory, so that parsing takes nothing from the replay.
    TraceShares.Share share =
        TraceShares.readShare(options.deployment(), options.trace(), config.name());
    totals = share.totals();
    for (TraceEvent event : share.events()) {
      switch (event) {
        case TraceEvent.OnHost local -> events.add(local);
        case TraceEvent.Fault fault -> faults.add(fault);
      }
    }
  }

  /** Returns the number of jobs that this machine ran. */
  public static int runShare(MachineOptions options) throws IOException, InterruptedException {
    MachineReplay machine = new MachineReplay(options);
    if (RunClock.readMicros() > machine.startMicros) {
      throw PitonException.invalidRequest("start=" + options.start() + " has passed");
    }
    if (machine.totals.replacementCount() > 0
        && machine.config.role() == Role.HOST
        && options.replaceCommand() == null) {
      throw PitonException.invalidRequest(
          "trace=" + options.trace() + " replaces hosts, so it needs --replace-command");
    }
    HostPort clockListener = options.clockListener();
    try (ClockReference _ = clockListener == null ? null : new ClockReference(clockListener);
        HistoryWriter history = new HistoryWriter(options.history(), options.node());
        ProcessReadExecutor processes =
            new ProcessReadExecutor(
                options.simulator(),
                options.executable(),
                options.jobMode(),
                options.token(),
                options.workDirectory().resolve("jobs"));
        CounterSampler _ =
            new CounterSampler(
                machine.listCounterSources(processes), history, machine.startMicros)) {
      Map<String, String> setup = new LinkedHashMap<>();
      setup.put("cluster", "deployed nodes: " + machine.totals.cluster());
      if (!machine.events.isEmpty()) {
        machine.runJobs(history, processes);
        setup.put(
            "jobs",
            options.jobMode().usesProcesses()
                ? options.jobMode().describeProcesses()
                : "through the SDK and the host's node: they verify and hash every file, and write none");
        setup.put(
            "warm_up",
            "up to "
                + options.warmUp().toSeconds()
                + " s of reads and merges unrelated to the trace, checked but not timed");
      }
      RunClock.sleepUntil(machine.getEndMicros() + LAST_SAMPLE_DELAY_MICROS);
      history.writeRecord(
          new End(
              machine.startMicros,
              machine.totals.durationMicros(),
              machine.totals.jobCount(),
              setup));
    }
    return (int) machine.events.stream().filter(TraceEvent.Job.class::isInstance).count();
  }

  private long getEndMicros() {
    return startMicros + totals.durationMicros();
  }

  private void runJobs(HistoryWriter history, ProcessReadExecutor processes)
      throws IOException, InterruptedException {
    Path socket = config.listeners().socket();
    String url = socket == null ? getLoopbackUrl().toString() : "unix://" + socket;
    try (ClockProber _ =
            new ClockProber(options.clockReferences(), CLOCK_PROBE_PERIOD, history::writeRecord);
        PitonClient client = PitonClient.connect(url, options.token())) {
      JobRunner runner =
          new JobRunner(
              history,
              options.jobMode().usesProcesses() ? processes : new SdkReadExecutor(),
              options.token());
      Map<Integer, SimulatedHost> hosts = new TreeMap<>();
      URI httpUrl = config.listeners().http() == null ? null : getLoopbackUrl();
      events.forEach(event ->
          hosts.computeIfAbsent(
              event.host(), number -> new SimulatedHost(number, client, url, httpUrl)));
      TarPeer peer = new TarPeer();
      history.setObserver(peer::addRecord);
      long firstSequence = Tasks.retryTransient(client::readMain).sequence();
      long idleStartMicros = startMicros - TimeUnit.MICROSECONDS.convert(IDLE_PERIOD);
      long warmUpMicros =
          Math.clamp(
              idleStartMicros - RunClock.readMicros(),
              0,
              TimeUnit.MICROSECONDS.convert(options.warmUp()));
      // Two jobs at a time keep a core busy while one of them waits for main.
      WarmUp.runLoad(
          runner,
          List.of(new SimulatedHost(-1, client, url), new SimulatedHost(-2, client, url)),
          Duration.ofNanos(warmUpMicros * 1000));
      RunClock.sleepUntil(startMicros - 1_500_000);
      runner.prepareHosts(hosts.values(), totals.maxLag());
      try (Replay replay =
          new Replay(runner, startMicros, MAX_JOB_COUNT, options.largeJobAccess())) {
        for (TraceEvent.OnHost event : events) {
          SimulatedHost host = requireNonNull(hosts.get(event.host()));
          switch (event) {
            case TraceEvent.Job job -> replay.startJob(host, job);
            case TraceEvent.Replacement replacement ->
                replay.startReplacement(host, replacement, _ -> replaceNode());
          }
        }
        replay.drain();
      }
      if (totals.auditor().equals(config.name())) {
        recordFaultMarks(history);
        // The audit waits for the other machines' last merges.
        RunClock.sleepUntil(getEndMicros() + HistoryChecker.AUDIT_DELAY_MICROS);
        MainAudit.auditMain(client, history, firstSequence);
      }
      RunClock.sleepUntil(getEndMicros() + LAST_SAMPLE_DELAY_MICROS);
      runner.finishInspections();
      if (options.tarPeerCount() > 0) {
        // The peer's checkouts must not load the other machines' last jobs.
        RunClock.sleepUntil(getEndMicros() + HistoryChecker.AUDIT_DELAY_MICROS);
        peer.repeatJobs(
            options.tarPeerCount(),
            processes,
            number -> requireNonNull(hosts.get(number)),
            history);
      }
    }
  }

  private void replaceNode() throws IOException, InterruptedException {
    int exitCode =
        new ProcessBuilder("/bin/sh", "-c", requireNonNull(options.replaceCommand()))
            .inheritIO()
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException("the replace command had exit_code=" + exitCode);
    }
    NodeMonitor monitor = new NodeMonitor(getLoopbackUrl(), options.token());
    Deadline deadline = Deadline.after(READY_TIMEOUT);
    while (!monitor.isReady()) {
      if (deadline.isExpired()) {
        throw new IOException(
            "the new node was not ready after " + READY_TIMEOUT.toSeconds() + " s");
      }
      Thread.sleep(READY_POLL_INTERVAL);
    }
  }

  /** The operator injects the trace's faults; the history only marks when they were due. */
  private void recordFaultMarks(HistoryWriter history) {
    for (TraceEvent.Fault fault : faults) {
      long dueMicros = startMicros + fault.atMicros();
      history.writeRecord(
          new Fault(
              dueMicros,
              dueMicros + fault.durationMillis() * 1000,
              fault.describeAction(),
              fault.target().toString(),
              List.of(),
              null));
    }
  }

  private URI getLoopbackUrl() {
    HostPort http = config.listeners().http();
    if (http == null) {
      throw PitonException.invalidRequest(
          "node=" + config.name() + " has no HTTP listener on loopback");
    }
    return http.toUrl("http");
  }

  private List<CounterSampler.Source> listCounterSources(ProcessReadExecutor processes) {
    List<CounterSampler.Source> sources = new ArrayList<>();
    String tier = config.role().getWireName();
    sources.add(
        new CounterSampler.Source(
            config.name() + "/machine", tier + "_machine", () -> readMachineCounters(processes)));
    if (config.listeners().http() != null) {
      sources.add(
          new CounterSampler.Source(
              config.name(),
              tier,
              config.region(),
              new NodeMonitor(getLoopbackUrl(), options.token())::readCounters,
              Duration.ofSeconds(events.isEmpty() ? 1 : HOST_SCRAPE_PERIOD_SECONDS)));
    }
    return sources;
  }

  /**
   * Counts the whole machine, jobs included, but not the creation and removal of containers, or the
   * inspection of files.
   */
  private Map<String, Double> readMachineCounters(ProcessReadExecutor processes)
      throws IOException {
    // The first line is: cpu user nice system idle iowait irq softirq. See proc_stat(5).
    String[] fields = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
    long ticks =
        IntStream.of(1, 2, 3, 6, 7).mapToLong(index -> Long.parseLong(fields[index])).sum();
    // Ticks are coarser than the containers' time, and a counter that decreases means a restart.
    cpuSeconds =
        Math.max(cpuSeconds, ticks / CLOCK_TICKS_PER_SECOND - processes.getOverheadCpuSeconds());
    return Map.of(Counters.CPU_SECONDS, cpuSeconds);
  }
}
