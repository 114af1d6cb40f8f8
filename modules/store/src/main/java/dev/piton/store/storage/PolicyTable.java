package dev.piton.store.storage;

import dev.piton.api.Policy;
import dev.piton.api.policy.PolicyHolder;

/** The record of the access policy. Thread-safe. */
public final class PolicyTable {
  private final Database database;
  private final PolicyHolder applied = new PolicyHolder();

  PolicyTable(Database database) {
    this.database = database;
  }

  /** Returns the policy in memory, which the state machine keeps current. */
  public PolicyHolder getApplied() {
    return applied;
  }

  public Policy readPolicy() {
    byte[] value = database.readValue(Column.MAIN, Keys.POLICY);
    return value == null ? Policy.EMPTY : Policy.CODEC.decode(value);
  }

  /** {@code encoded} is in the form of {@link Policy#CODEC}. */
  public void writePolicy(WriteBuffer buffer, byte[] encoded) {
    buffer.addRecord(Column.MAIN, Keys.POLICY, encoded);
  }
}
