package dev.piton.store.replication;

import dev.piton.consensus.ReplicatedStateMachine;

/** Lets a test stop a replica between the write of an entry and the publication of its tip. */
public final class TipPublication {
  private TipPublication() {}

  /** {@code machine} publishes no tip while another thread holds the returned monitor. */
  public static Object getMonitor(ReplicatedStateMachine machine) {
    return ((StoreStateMachine) machine).getTips();
  }
}
