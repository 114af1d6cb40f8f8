package dev.piton.sim.local;

import dev.piton.cluster.LocalNode;
import dev.piton.config.Role;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryRecord.NodeExit;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.run.RunClock;
import dev.piton.sim.run.Tasks;
import dev.piton.sim.trace.FaultTarget;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceEvent.FaultAction;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Injects the faults of a trace, each on a thread of its own. A node is under one fault at a time:
 * a target that leaves a choice picks another node, and a fault that finds none is reported.
 */
final class FaultInjector implements AutoCloseable {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LEADER_POLL_INTERVAL = Duration.ofMillis(50);

  private final ClusterWiring wiring;
  private final List<NodeProcess> nodes;
  private final HostFleet fleet;
  private final HistoryWriter history;
  private final Set<String> busyNames = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("fault").factory());

  FaultInjector(
      ClusterWiring wiring, List<NodeProcess> nodes, HostFleet fleet, HistoryWriter history) {
    this.wiring = wiring;
    this.nodes = nodes;
    this.fleet = fleet;
    this.history = history;
  }

  /** Copies the disk of every node that a rollback may hit. */
  void prepareRollbacks() throws InterruptedException {
    Set<NodeProcess> candidates =
        wiring.faults().stream()
            .filter(fault -> fault.action() == FaultAction.ROLLBACK)
            .flatMap(fault -> listNodes(fault.target()).stream())
            .collect(Collectors.toSet());
    Tasks.runAll(candidates, NodeProcess::copyDisk);
  }

  /** Returns at once. */
  void startFault(TraceEvent.Fault fault, long dueMicros) {
    executor.execute(() -> runFault(fault, dueMicros));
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
        history.writeRecord(
            new NodeExit(RunClock.readMicros(), node.getName(), node.node().logFile().toString()));
      }
    }
  }

  private void runFault(TraceEvent.Fault fault, long dueMicros) {
    List<FaultSubject> subjects = new ArrayList<>();
    long startMicros = dueMicros;
    String error = null;
    try {
      RunClock.sleepUntil(dueMicros);
      boolean cutsRegion =
          fault.action() == FaultAction.PARTITION
              && fault.target().kind() == FaultTarget.Kind.REGION;
      if (!cutsRegion) {
        subjects.addAll(claimSubjects(fault.target()));
      }
      if (subjects.isEmpty() && !cutsRegion) {
        throw new IOException("skipped, since no such node was running and free of other faults");
      }
      // Undoing the fault would restart a node that had died by itself.
      recordNodeExits(subjects);
      Undo undo = applyFault(fault, subjects);
      startMicros = RunClock.readMicros();
      Thread.sleep(fault.durationMillis());
      undo.undoFault();
    } catch (IOException | InterruptedException | RuntimeException e) {
      error = Objects.requireNonNullElse(e.getMessage(), e.toString());
    }
    List<String> names = subjects.stream().map(FaultSubject::getName).toList();
    names.forEach(busyNames::remove);
    history.writeRecord(
        new Fault(
            startMicros,
            RunClock.readMicros(),
            fault.describeAction(),
            fault.target().toString(),
            names,
            error));
  }

  private interface Undo {
    void undoFault() throws InterruptedException;
  }

  private Undo applyFault(TraceEvent.Fault fault, List<FaultSubject> subjects)
      throws InterruptedException {
    return switch (fault.action()) {
      case PARTITION -> {
        Set<String> names =
            subjects.stream().map(FaultSubject::getName).collect(Collectors.toSet());
        yield wiring
                .network()
                .startPartition(
                    endpoint ->
                        names.isEmpty()
                            ? endpoint.region() == fault.target().index()
                            : names.contains(endpoint.name()),
                    fault.direction())
            ::heal;
      }
      case PAUSE -> {
        Tasks.runAll(subjects, FaultSubject::pause);
        yield () -> Tasks.runAll(subjects, FaultSubject::resume);
      }
      case KILL, WIPE, ROLLBACK, CORRUPT -> {
        Tasks.runAll(subjects, FaultSubject::kill);
        // Region 0 holds every store, and nothing survives the loss of all their disks.
        boolean sparesStores = fault.target().kind() == FaultTarget.Kind.REGION;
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

  private List<FaultSubject> claimSubjects(FaultTarget target) throws InterruptedException {
    List<FaultSubject> candidates = new ArrayList<>(listNodes(target));
    FaultTarget.Kind kind = target.kind();
    if (kind == FaultTarget.Kind.STORE_LEADER || kind == FaultTarget.Kind.STORE_FOLLOWER) {
      FaultSubject leader = findLeader(listNodes(target));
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
          && busyNames.add(candidate.getName())) {
        claimed.add(candidate);
      }
    }
    return claimed;
  }

  private @Nullable NodeProcess findLeader(List<NodeProcess> stores) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      for (NodeProcess store : stores) {
        if (!busyNames.contains(store.getName()) && store.getMonitor().isLeader()) {
          return store;
        }
      }
      Thread.sleep(LEADER_POLL_INTERVAL);
    }
    return null;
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
