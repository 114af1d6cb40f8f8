package dev.piton.client.transport;

import java.util.List;

/**
 * Spreads concurrent streams over several connections to one node. Linux's default send buffer
 * limits one connection to 4 MiB for each round trip, and one thread decrypts it. Thread-safe.
 */
final class StripedPools {
  final List<ConnectionPool> pools;
  private final int[] streamCounts;

  StripedPools(List<ConnectionPool> pools) {
    this.pools = pools;
    streamCounts = new int[pools.size()];
  }

  /** Returns the first pool with the fewest streams, so that serial ones share a connection. */
  synchronized ConnectionPool acquirePool() {
    int chosenIndex = 0;
    for (int index = 1; index < streamCounts.length; index++) {
      chosenIndex = streamCounts[index] < streamCounts[chosenIndex] ? index : chosenIndex;
    }
    streamCounts[chosenIndex]++;
    return pools.get(chosenIndex);
  }

  synchronized void releasePool(ConnectionPool pool) {
    streamCounts[pools.indexOf(pool)]--;
  }
}
