package dev.piton.sim.local;

import dev.piton.sim.network.SimulatedNetwork;
import dev.piton.sim.run.Tasks;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceEvent.FaultAction;
import dev.piton.sim.trace.VoterChange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The fault {@code change-voters}: the voters change while {@code absentVoter} is dead or cut off,
 * and a second fault hits the others as it returns. It needs exclusive use of all stores.
 */
final class MissedVoterChange {
  /** The stale voters get this long, once they run, to elect a leader that lacks entries. */
  private static final Duration STALE_ELECTION_PERIOD = Duration.ofSeconds(4);

  private final StoreMembership membership;
  private final SimulatedNetwork network;
  private final NodeProcess absentVoter;
  private final VoterChange change;
  private final Duration duration;
  private SimulatedNetwork.NetworkFault partition = () -> {};

  MissedVoterChange(
      StoreMembership membership,
      SimulatedNetwork network,
      NodeProcess absentVoter,
      VoterChange change,
      Duration duration) {
    this.membership = membership;
    this.network = network;
    this.absentVoter = absentVoter;
    this.change = change;
    this.duration = duration;
  }

  /** Returns the spare stores that {@code change} needs, of which the last is a temporary voter. */
  static int countSpares(VoterChange change) {
    return change.addedCount() == 0 ? 0 : change.addedCount() + 1;
  }

  /** Returns once the initial voters are restored. */
  void runFault() throws IOException, InterruptedException {
    startAbsence();
    try {
      changeVoters();
      Thread.sleep(duration);
      if (change.aftermath() == FaultAction.KILL) {
        killLeader();
      } else {
        loseDisks();
      }
    } finally {
      partition.heal();
      if (!Thread.currentThread().isInterrupted()) {
        Tasks.runAll(membership.getVoters(), NodeProcess::startIfStopped);
        membership.restoreVoters();
      }
    }
  }

  private void startAbsence() throws IOException, InterruptedException {
    if (change.absence() == FaultAction.PARTITION) {
      partition =
          network.startPartition(
              endpoint -> endpoint.name().equals(absentVoter.getName()), TraceEvent.Direction.BOTH);
    } else {
      absentVoter.kill();
    }
  }

  private void endAbsence() throws IOException {
    partition.heal();
    absentVoter.startIfStopped();
  }

  /**
   * The stores must refuse that growth while a voter is absent. So it returns while a temporary
   * voter is added, and then misses that voter's replacement by {@code store}.
   */
  private void growToOddCount(NodeProcess store) throws IOException, InterruptedException {
    NodeProcess temporaryVoter = membership.getSpares().getLast();
    membership.requireRefusedAddition(temporaryVoter, listOtherVoters());
    endAbsence();
    membership.addVoter(temporaryVoter, listOtherVoters());
    Tasks.runAll(membership.getVoters(), NodeProcess::waitUntilReady);
    startAbsence();
    membership.addVoter(store, listOtherVoters());
    membership.removeVoter(temporaryVoter, listOtherVoters());
  }

  private void changeVoters() throws IOException, InterruptedException {
    List<NodeProcess> spares = List.copyOf(membership.getSpares());
    for (int index = 0; index < VoterChange.MAX_CHANGE_COUNT; index++) {
      if (index < change.addedCount() && membership.getVoters().size() % 2 == 1) {
        membership.addVoter(spares.get(index), listOtherVoters());
      } else if (index < change.addedCount()) {
        growToOddCount(spares.get(index));
      }
      if (index < change.removedCount()) {
        membership.removeVoter(listOtherVoters().getFirst(), listOtherVoters());
      }
    }
  }

  private void killLeader() throws IOException, InterruptedException {
    NodeProcess leader = StoreMembership.requireLeader(listOtherVoters());
    leader.kill();
    endAbsence();
    List<NodeProcess> survivors =
        membership.getVoters().stream().filter(voter -> !voter.equals(leader)).toList();
    // A voter that restarts may have to wait for the dead one, as the recovery gate documents.
    if (change.absence() == FaultAction.PARTITION && survivors.size() > 1) {
      StoreMembership.requireLeader(survivors);
    }
    Thread.sleep(duration);
  }

  /**
   * Stops the other voters. The largest minority of the voters returns first, without its data, so
   * for a while no running store knows of the change.
   */
  private void loseDisks() throws IOException, InterruptedException {
    List<NodeProcess> damagedVoters =
        listOtherVoters().stream()
            .filter(membership.getInitialVoters()::contains)
            .limit((membership.getVoters().size() - 1) / 2)
            .toList();
    Tasks.runAll(listOtherVoters(), NodeProcess::kill);
    Tasks.runAll(damagedVoters, voter -> voter.restart(change.aftermath(), 0));
    endAbsence();
    Tasks.runAll(damagedVoters, NodeProcess::waitUntilListening);
    absentVoter.waitUntilListening();
    Thread.sleep(STALE_ELECTION_PERIOD);
  }

  private List<NodeProcess> listOtherVoters() {
    return membership.getVoters().stream().filter(voter -> !voter.equals(absentVoter)).toList();
  }
}
