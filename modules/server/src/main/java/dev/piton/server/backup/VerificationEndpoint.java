package dev.piton.server.backup;

import dev.piton.client.PitonClient;
import dev.piton.io.FileOperations;
import dev.piton.model.PitonException;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import dev.piton.store.Store;
import dev.piton.store.storage.RoutineVerifier;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** {@code POST /v1/verify}: the named store verifies a checkpoint of itself. Thread-safe. */
public final class VerificationEndpoint {

  private static final int MAX_LISTED_PROBLEM_COUNT = 100;

  private final Store store;
  private final String storeName;
  private final Function<String, PitonClient> peers;
  private final Path workDirectory;
  private final Semaphore permit = new Semaphore(1);

  /** Guarded by {@link #permit}. */
  private final RoutineVerifier verifier = new RoutineVerifier();

  private VerificationEndpoint(
      Store store, String storeName, Function<String, PitonClient> peers, Path workDirectory) {
    this.store = store;
    this.storeName = storeName;
    this.peers = peers;
    this.workDirectory = workDirectory;
  }

  /**
   * @param workDirectory absent, and on the database's file system
   */
  public static Route createStoreRoute(
      Store store, String storeName, Function<String, PitonClient> peers, Path workDirectory) {
    return createRoute(
        new VerificationEndpoint(store, storeName, peers, workDirectory)::handleRequest);
  }

  public static Route createCacheRoute(PitonClient upstream) {
    return createRoute(exchange ->
        relayRequest(upstream, exchange.readAdminBody(VerificationReport.Request.class), exchange));
  }

  private static Route createRoute(Route.Endpoint endpoint) {
    return Route.ofPost(VerificationReport.PATH, RequestClass.BULK, endpoint);
  }

  private static void relayRequest(
      PitonClient node, VerificationReport.Request request, Exchange exchange) throws IOException {
    StreamRelay.relayResponse(
        node, VerificationReport.PATH, request, exchange, ProgressLines.CONTENT_TYPE);
  }

  private void handleRequest(Exchange exchange) throws IOException {
    VerificationReport.Request request =
        exchange.readAdminOrStoreBody(VerificationReport.Request.class);
    if (request.name() != null && !request.name().equals(storeName)) {
      relayRequest(peers.apply(request.name()), request, exchange);
      return;
    }
    if (!permit.tryAcquire()) {
      throw PitonException.overloaded(
          "another verification of store=" + storeName + " is in progress");
    }
    Verification verification =
        new Verification(
            Boolean.TRUE.equals(request.routine())
                ? StorageVerifier.Scope.ROUTINE
                : StorageVerifier.Scope.FULL,
            // A store that asks before it deletes its own copy needs only the local files.
            exchange.getCaller().scope().isAdmin());
    FutureTask<StorageVerifier.Summary> task = new FutureTask<>(verification);
    // A virtual thread would keep its carrier from other requests for minutes.
    Thread.ofPlatform().name("piton-verifier").daemon().start(task);
    try {
      OutputStream output =
          ProgressLines.writeUntilDone(
              exchange,
              task,
              () ->
                  new VerificationReport(
                      storeName, verification.checkCount, List.of(), null, null));
      if (task.state() != Future.State.SUCCESS) {
        String error = "the verification failed: " + task.exceptionNow().getMessage();
        exchange.setOutcome(error);
        ProgressLines.writeLine(
            output,
            new VerificationReport(storeName, verification.checkCount, List.of(), null, error));
        return;
      }
      exchange.setOutcome("verified " + task.resultNow());
      ProgressLines.writeLine(
          output,
          new VerificationReport(
              storeName, verification.checkCount, verification.problems, task.resultNow(), null));
    } finally {
      verification.isCancelled = true;
    }
  }

  /** Owns the permit and the work directory while it runs. */
  private final class Verification
      implements Callable<StorageVerifier.Summary>, StorageVerifier.Listener {
    private final List<String> problems = new ArrayList<>();
    private volatile long checkCount;
    private volatile boolean isCancelled;
    private final StorageVerifier.Scope scope;

    private final boolean mayReadBucket;

    Verification(StorageVerifier.Scope scope, boolean mayReadBucket) {
      this.mayReadBucket = mayReadBucket;
      this.scope = scope;
    }

    @Override
    public StorageVerifier.Summary call() throws IOException {
      try {
        boolean hasWholeEntries = awaitReplay();
        Optional<String> missingFile = store.getPacks().findMissingFile();
        if (missingFile.isPresent()) {
          onProblem(missingFile.get());
          return new StorageVerifier.Summary(0, 0, 0, 1, null, null, null);
        }
        store.saveCheckpoint(
            StorageVerifier.getCheckpointDirectory(Files.createDirectories(workDirectory)));
        StorageVerifier.Summary summary =
            verifier.verifyCheckpoint(workDirectory, hasWholeEntries, scope, this);
        return scope == StorageVerifier.Scope.FULL && mayReadBucket && summary.problemCount() == 0
            ? verifyEvictedFiles(summary)
            : summary;
      } finally {
        try {
          FileOperations.deleteRecursively(workDirectory);
        } finally {
          permit.release();
        }
      }
    }

    private StorageVerifier.Summary verifyEvictedFiles(StorageVerifier.Summary local)
        throws IOException {
      List<String> descriptions = new ArrayList<>();
      store.getPacks().verifyEvictedFiles(descriptions::add, () -> onProgress(checkCount + 1));
      descriptions.forEach(this::onProblem);
      return descriptions.isEmpty()
          ? local
          : new StorageVerifier.Summary(
              local.sequence(),
              local.draftCount(),
              local.objectCount(),
              descriptions.size(),
              null,
              null,
              local.afterSequence());
    }

    /** Returns false without a quorum, which a verification does not need. */
    private boolean awaitReplay() {
      try {
        var _ = store.readMain();
        return true;
      } catch (PitonException _) {
        return false;
      }
    }

    @Override
    public void onProblem(String description) {
      if (problems.size() < MAX_LISTED_PROBLEM_COUNT) {
        problems.add(description);
      }
    }

    @Override
    public void onProgress(long newCheckCount) {
      checkCount = newCheckCount;
      if (isCancelled) {
        throw new CancellationException("the client has gone");
      }
    }
  }
}
