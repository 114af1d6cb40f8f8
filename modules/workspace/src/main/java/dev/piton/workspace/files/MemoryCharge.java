package dev.piton.workspace.files;

import dev.piton.api.RequestContext;
import dev.piton.model.RepositoryPath;

/**
 * What a command that a host runs for a job holds in proportion to the job's files. The job chooses
 * those, so they are charged to its request. Elsewhere nothing is counted. Not thread-safe.
 */
public final class MemoryCharge {
  /** The records and map nodes of one file, without its path. */
  private static final int FILE_BYTES = 320;

  /** A name's string, its status, and their nodes in a map and a list. */
  private static final int NAME_BYTES = 220;

  /** A reply's bytes become names, statuses, paths or patterns. */
  private static final int PARSED_SIZE_FACTOR = 8;

  private static final ScopedValue<MemoryCharge> CURRENT = ScopedValue.newInstance();

  private long heldBytes;

  private MemoryCharge() {}

  public static ScopedValue.Carrier beginCharging() {
    return ScopedValue.where(CURRENT, new MemoryCharge());
  }

  /** Charges until the command or its scope ends. Throws TOO_LARGE or OVERLOADED. */
  public static void addBytes(long sizeBytes) {
    if (CURRENT.isBound()) {
      MemoryCharge charge = CURRENT.get();
      RequestContext.getCurrent().holdMemory(charge.heldBytes + sizeBytes);
      charge.heldBytes += sizeBytes;
    }
  }

  /** Ends the charges that were made since it was opened. */
  public interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  public static Scope openScope() {
    MemoryCharge charge = CURRENT.orElse(new MemoryCharge());
    long previousBytes = charge.heldBytes;
    return () -> charge.heldBytes = previousBytes;
  }

  public static void addFile(RepositoryPath path) {
    addBytes(estimateFileBytes(path));
  }

  public static long estimateFileBytes(RepositoryPath path) {
    return FILE_BYTES + 2L * path.toString().length();
  }

  /** Returns the heap size of a name in a directory's listing, with its status. */
  public static long estimateNameBytes(String name) {
    return NAME_BYTES + 2L * name.length();
  }

  /** Charges for what is parsed from {@code sizeBytes} that the job sent. */
  public static void addParsedBytes(long sizeBytes) {
    addBytes(PARSED_SIZE_FACTOR * sizeBytes);
  }

  /** Afterwards, charges of {@code sizeBytes} in all cannot fail. */
  public static void holdTransientBytes(long sizeBytes) {
    addBytes(sizeBytes);
    addBytes(-sizeBytes);
  }
}
