package dev.piton.sim.local;

import dev.piton.cluster.LocalNode;
import dev.piton.config.Role;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.network.SimulatedNetwork;
import dev.piton.sim.run.RunClock;
import dev.piton.sim.run.SimulatedHost;
import dev.piton.sim.run.Tasks;
import dev.piton.sim.trace.FaultTarget;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceEvent.FaultAction;
import dev.piton.sim.trace.VoterChange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Injects the faults of a trace, each on a thread of its own. A node is under one fault at a time:
 * a target that leaves a choice picks another node, and a fault that finds none is reported.
 */
final class FaultInjector implements AutoCloseable {
  /** After a failed writeback, later entries are synced for this long before the power loss. */
  private static final Duration POWER_LOSS_DELAY = Duration.ofSeconds(2);

  private final ClusterWiring wiring;
  private final List<NodeProcess> nodes;
  private final StoreMembership membership;
  private final HostFleet fleet;
  private final HistoryWriter history;
  private final Set<String> faultedNames = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("fault").factory());

  FaultInjector(
      ClusterWiring wiring,
      List<NodeProcess> nodes,
      StoreMembership membership,
      HostFleet fleet,
      HistoryWriter history) {
    this.wiring = wiring;
    this.nodes = nodes;
    this.membership = membership;
    this.fleet = fleet;
    this.history = history;
  }

  /** Copies the disk of every node that a rollback may hit. */
  void prepareRollbacks() throws InterruptedException {
    Set<NodeProcess> candidates =
        wiring.faults().stream()
            .filter(fault -> fault.includesAction(FaultAction.ROLLBACK))
            .flatMap(fault -> listNodes(fault.target()).stream())
            .collect(Collectors.toSet());
    Tasks.runAll(candidates, NodeProcess::copyDisk);
  }

  /** Returns at once. */
  void startFault(TraceEvent.Fault fault, long dueMicros) {
    executor.execute(() -> runFault(fault, dueMicros));
  }

  /** Gives a drained host a new node. It fails if a fault holds that host. */
  void replaceHost(SimulatedHost host) throws IOException, InterruptedException {
    List<FaultSubject> subjects =
        claimSubjects(new FaultTarget(FaultTarget.Kind.HOST, host.getNumber()));
    if (subjects.isEmpty()) {
      throw new IOException("skipped, since a fault held the host");
    }
    try {
      recordNodeExits(subjects);
      subjects.getFirst().replace();
    } finally {
      faultedNames.remove(subjects.getFirst().getName());
    }
  }

  /** Waits until every fault has been undone. */
  void waitUntilHealed() throws InterruptedException {
    executor.shutdown();
    executor.awaitTermination(Long.MAX_VALUE, TimeUnit.MILLISECONDS);
  }

  /**
   * Records which of {@code subjects} are nodes that do not run. No fault may have stopped them.
   */
  void recordNodeExits(List<? extends FaultSubject> subjects) throws IOException {
    for (FaultSubject subject : subjects) {
      if (subject instanceof NodeProcess node && !node.isRunning()) {
        history.writeRecord(node.describeExit());
      }
    }
  }

  private void runFault(TraceEvent.Fault fault, long dueMicros) {
    List<FaultSubject> subjects = new ArrayList<>();
    long startMicros = dueMicros;
    String error = null;
    try {
      RunClock.sleepUntil(dueMicros);
      // The network's faults of a region need no node, so they may overlap other faults.
      boolean needsNode =
          fault.target().kind() != FaultTarget.Kind.REGION
              || (fault.action() != FaultAction.PARTITION && fault.action() != FaultAction.SLOW);
      if (needsNode) {
        subjects.addAll(claimSubjects(fault.target()));
        if (subjects.isEmpty()) {
          throw new IOException("skipped, since no such node was running and free of other faults");
        }
      }
      // Undoing the fault would restart a node that had died by itself.
      recordNodeExits(subjects);
      VoterChange voterChange = fault.voterChange();
      if (voterChange != null) {
        startMicros = RunClock.readMicros();
        changeVoters((NodeProcess) subjects.getFirst(), voterChange, fault.durationMillis());
      } else {
        Undo undo = applyFault(fault, subjects);
        startMicros = RunClock.readMicros();
        Thread.sleep(fault.durationMillis());
        undo.undoFault();
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      error = Objects.requireNonNullElse(e.getMessage(), e.toString());
    }
    List<String> names = subjects.stream().map(FaultSubject::getName).toList();
    names.forEach(faultedNames::remove);
    history.writeRecord(
        new Fault(
            startMicros,
            RunClock.readMicros(),
            fault.describeAction(),
            fault.target().toString(),
            names,
            error));
  }

  private void changeVoters(NodeProcess absentVoter, VoterChange change, long durationMillis)
      throws IOException, InterruptedException {
    List<NodeProcess> otherVoters =
        membership.getInitialVoters().stream().filter(voter -> !voter.equals(absentVoter)).toList();
    List<String> claimedNames =
        otherVoters.stream().map(NodeProcess::getName).filter(faultedNames::add).toList();
    try {
      if (claimedNames.size() < otherVoters.size()) {
        throw new IOException("skipped, since another fault held a store");
      }
      recordNodeExits(otherVoters);
      // A voter that is still recovering counts as one that has lost its data.
      Tasks.runAll(membership.getVoters(), NodeProcess::waitUntilReady);
      new MissedVoterChange(
              membership, wiring.network(), absentVoter, change, Duration.ofMillis(durationMillis))
          .runFault();
    } finally {
      claimedNames.forEach(faultedNames::remove);
    }
  }

  private interface Undo {
    void undoFault() throws InterruptedException;
  }

  private Undo applyFault(TraceEvent.Fault fault, List<FaultSubject> subjects)
      throws InterruptedException {
    Set<String> names = subjects.stream().map(FaultSubject::getName).collect(Collectors.toSet());
    Predicate<SimulatedNetwork.Endpoint> isTarget =
        endpoint ->
            names.isEmpty()
                ? endpoint.region() == fault.target().index()
                : names.contains(endpoint.name());
    // A packed host has no disk and no clock of its own.
    List<NodeProcess> processes = nodes.stream().filter(subjects::contains).toList();
    return switch (fault.action()) {
      case PARTITION -> wiring.network().startPartition(isTarget, fault.direction())::heal;
      case SLOW ->
          wiring.network().startDelay(isTarget, Duration.ofMillis(fault.delayMillis()))::heal;
      case HANG_DISK -> {
        setDiskMode(processes, FaultyDisk.Mode.HUNG);
        yield () -> setDiskMode(processes, FaultyDisk.Mode.HEALTHY);
      }
      case FAIL_WRITEBACK -> {
        setDiskMode(processes, FaultyDisk.Mode.FAILING_SYNCS);
        yield () -> restartAndCutPower(processes);
      }
      case CHANGE_VOTERS ->
          throw new IllegalArgumentException("fault=" + fault + " lacks its action's parameters");
      case STEP_CLOCK -> {
        Duration offset = Duration.ofMillis(fault.offsetMillis());
        processes.forEach(process -> process.getClock().stepWallClock(offset));
        yield () ->
            processes.forEach(process -> process.getClock().stepWallClock(offset.negated()));
      }
      case FREEZE -> {
        Tasks.runAll(subjects, FaultSubject::pause);
        Tasks.runAll(processes, NodeProcess::waitUntilPaused);
        // Measured inside the pause, so that no clock goes backward.
        long pausedNanos = System.nanoTime();
        yield () -> {
          Duration duration = Duration.ofNanos(System.nanoTime() - pausedNanos);
          processes.forEach(process -> process.getClock().discardMonotonicTime(duration));
          Tasks.runAll(subjects, FaultSubject::resume);
        };
      }
      case PAUSE -> {
        Tasks.runAll(subjects, FaultSubject::pause);
        yield () -> Tasks.runAll(subjects, FaultSubject::resume);
      }
      case KILL, WIPE, ROLLBACK, CORRUPT -> {
        Tasks.runAll(subjects, FaultSubject::kill);
        // Only a minority of the stores may lose their disks.
        boolean sparesStores =
            fault.target().kind() == FaultTarget.Kind.REGION
                && 2 * membership.getInitialVoters().stream().filter(subjects::contains).count()
                    >= membership.getInitialVoters().size();
        yield () ->
            Tasks.runAll(
                subjects,
                subject ->
                    subject.restart(
                        sparesStores && subject.getName().startsWith("store-")
                            ? FaultAction.KILL
                            : fault.action(),
                        fault.atMicros()));
      }
    };
  }

  private static void setDiskMode(List<NodeProcess> processes, FaultyDisk.Mode mode)
      throws InterruptedException {
    Tasks.runAll(processes, process -> process.getDisk().setMode(mode));
  }

  /** Restarts the nodes with their page cache intact, lets them work, and then cuts their power. */
  private static void restartAndCutPower(List<NodeProcess> processes) throws InterruptedException {
    Tasks.runAll(processes, NodeProcess::kill);
    setDiskMode(processes, FaultyDisk.Mode.RECORDING);
    Tasks.runAll(processes, NodeProcess::startIfStopped);
    Tasks.runAll(processes, NodeProcess::waitUntilReady);
    Thread.sleep(POWER_LOSS_DELAY);
    Tasks.runAll(processes, NodeProcess::kill);
    Tasks.runAll(
        processes, process -> process.getDisk().dropPageCache(FaultyDisk.LossModel.APPENDED_PAGES));
    Tasks.runAll(processes, NodeProcess::startIfStopped);
    Tasks.runAll(processes, NodeProcess::waitUntilReady);
  }

  private List<FaultSubject> claimSubjects(FaultTarget target) throws InterruptedException {
    List<FaultSubject> candidates = new ArrayList<>(listNodes(target));
    FaultTarget.Kind kind = target.kind();
    if (kind.isStore()) {
      candidates.removeIf(store -> faultedNames.contains(store.getName()));
      FaultSubject leader =
          StoreMembership.findLeader(nodes.stream().filter(candidates::contains).toList());
      candidates.removeIf(store -> store.equals(leader) != (kind == FaultTarget.Kind.STORE_LEADER));
    }
    for (PackedHost host : fleet.getPackedHosts()) {
      int number = host.getHost().getNumber();
      if ((kind == FaultTarget.Kind.HOST && number == target.index())
          || (kind == FaultTarget.Kind.REGION
              && number % TraceEvent.REGION_COUNT == target.index())) {
        candidates.add(host);
      }
    }
    List<FaultSubject> claimed = new ArrayList<>();
    for (FaultSubject candidate : candidates) {
      if ((claimed.isEmpty() || kind == FaultTarget.Kind.REGION)
          && faultedNames.add(candidate.getName())) {
        claimed.add(candidate);
      }
    }
    return claimed;
  }

  private List<NodeProcess> listNodes(FaultTarget target) {
    return nodes.stream()
        .filter(process -> {
          LocalNode node = process.node();
          return switch (target.kind()) {
            case STORE_LEADER, STORE_FOLLOWER -> node.role() == Role.STORE;
            case CENTRAL_CACHE -> node.role() == Role.CENTRAL;
            case REGION_CACHE -> node.role() == Role.REGION && node.region() == target.index();
            case REGION -> node.region() == target.index();
            case HOST -> node.name().equals(wiring.getHostName(target.index()));
          };
        })
        .toList();
  }

  /** Returns only once no fault can start a node any more. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
