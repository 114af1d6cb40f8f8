package dev.piton.store;

import dev.piton.api.RebaseCheck;
import dev.piton.store.archive.BucketOptions;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one store.
 *
 * @param dataDirectory holds the database; on the Raft log's file system, so that hard links work
 * @param diskReserveBytes the free disk space below which writes are rejected
 * @param fatalErrorHandler called at most once, on any thread, when the store cannot continue. The
 *     process should exit; after a {@link dev.piton.consensus.CorruptLogException} it may discard
 *     its state and the log's, and recover from its peers
 */
public record StoreOptions(
    Path dataDirectory,
    String nodeId,
    long diskReserveBytes,
    Consumer<Throwable> fatalErrorHandler,
    @Nullable BucketOptions bucket,
    RebaseCheck rebaseCheck) {
  public StoreOptions(
      Path dataDirectory,
      String nodeId,
      long diskReserveBytes,
      Consumer<Throwable> fatalErrorHandler) {
    this(dataDirectory, nodeId, diskReserveBytes, fatalErrorHandler, null, RebaseCheck.NONE);
  }
}
