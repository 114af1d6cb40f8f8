package dev.piton.server.backup;

import dev.piton.api.Tip;
import dev.piton.client.PitonClient;
import dev.piton.client.protocol.Headers;
import dev.piton.io.FileOperations;
import dev.piton.model.PitonException;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import dev.piton.store.Store;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** {@code POST /v1/backup}: a store streams a checkpoint, and a cache relays it. Thread-safe. */
public final class BackupEndpoint {

  private final Store store;
  private final String epoch;
  private final Path checkpointDirectory;

  /** One backup at a time, because a checkpoint keeps compacted files on the disk. */
  private final Semaphore permit = new Semaphore(1);

  private final FileHashes hashes = new FileHashes();

  private BackupEndpoint(Store store, String epoch, Path checkpointDirectory) {
    this.store = store;
    this.epoch = epoch;
    this.checkpointDirectory = checkpointDirectory;
  }

  /**
   * @param checkpointDirectory absent, and on the database's file system
   */
  public static Route createStoreRoute(Store store, String epoch, Path checkpointDirectory) {
    return createRoute(new BackupEndpoint(store, epoch, checkpointDirectory)::streamCheckpoint);
  }

  public static Route createCacheRoute(PitonClient upstream) {
    return createRoute(exchange ->
        StreamRelay.relayResponse(
            upstream,
            BackupProtocol.PATH,
            exchange.readAdminBody(BackupProtocol.Request.class),
            exchange,
            Headers.BINARY_TYPE));
  }

  private static Route createRoute(Route.Endpoint endpoint) {
    return Route.ofPost(BackupProtocol.PATH, RequestClass.BULK, endpoint);
  }

  private void streamCheckpoint(Exchange exchange) throws IOException {
    BackupProtocol.Request request = exchange.readAdminBody(BackupProtocol.Request.class);
    var _ = store.readMain(); // Applies every write that was acknowledged before this request.
    Optional<String> missingFile = store.getPacks().findMissingFile();
    if (missingFile.isPresent()) {
      throw PitonException.unavailable(
          "the store is damaged, so back up another: " + missingFile.get());
    }
    if (!permit.tryAcquire()) {
      throw PitonException.overloaded("another backup of this store is in progress");
    }
    try {
      DataOutputStream output = new DataOutputStream(exchange.openResponse(Headers.BINARY_TYPE));
      BackupProtocol.writeHeader(output, epoch);
      Tip tip = store.saveCheckpoint(checkpointDirectory);
      BackupProtocol.writeCheckpoint(output, tip, checkpointDirectory, request, hashes);
      exchange.setOutcome("sent a backup at sequence=" + tip.sequence());
    } finally {
      try {
        FileOperations.deleteRecursively(checkpointDirectory);
      } finally {
        permit.release();
      }
    }
  }
}
