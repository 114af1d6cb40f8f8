package dev.piton.cli.daemon;

import dev.piton.cli.framework.ClientPool;
import dev.piton.client.HttpTransport;
import java.util.concurrent.Semaphore;

/**
 * Commands that share connections and a limit on their number. The limit is low enough that even if
 * all of them stall, their receive windows fill neither a connection's window nor the memory.
 * Thread-safe.
 */
final class CommandGroup {
  /** At most half of a connection's window is consumed and not yet returned to the sender. */
  private static final long MAX_STALLED_BYTES =
      Math.min(Integer.MAX_VALUE / 2, Runtime.getRuntime().maxMemory() / 4);

  private final ClientPool clients;
  private final int maxCommandCount;
  private final Semaphore permits;

  CommandGroup(int streamWindowBytes) {
    clients =
        new ClientPool(new HttpTransport.ReceiveWindows(streamWindowBytes, Integer.MAX_VALUE));
    maxCommandCount = (int) (MAX_STALLED_BYTES / streamWindowBytes);
    permits = new Semaphore(maxCommandCount);
  }

  ClientPool getClients() {
    return clients;
  }

  boolean tryAddCommand() {
    return permits.tryAcquire();
  }

  void removeCommand() {
    permits.release();
  }

  boolean hasCommands() {
    return permits.availablePermits() < maxCommandCount;
  }

  /** Waits for the running commands, and admits no other. */
  void drainCommands() throws InterruptedException {
    permits.acquire(maxCommandCount);
  }
}
