package dev.piton.store.storage;

import dev.piton.api.Policy;

/** The record of the access policy. Thread-safe. */
public final class PolicyTable {
  private final Database database;

  PolicyTable(Database database) {
    this.database = database;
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
