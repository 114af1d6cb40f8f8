package dev.piton.store;

import static dev.piton.testing.Conditions.waitUntil;

import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.store.entry.BeginHistoryCommand;
import dev.piton.store.entry.StoreCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test three stores on a scripted log; store 0 leads. */
@Timeout(120)
abstract class ClusterTestBase {
  static final ChangesetId GENESIS = Changeset.GENESIS_ID;

  @TempDir Path directory;
  FakeCluster cluster;
  Store store;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FakeCluster(directory, 3);
    store = cluster.getStore(0);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Starts a land whose batch stays in flight until the test releases it. */
  CompletableFuture<LandResult> startHeldLand(LandRequest request) {
    cluster.holdProposals();
    int pendingCount = cluster.getPendingCount();
    CompletableFuture<LandResult> result = Lands.startLand(store, request);
    // A cluster's first write is proposed after the entry of its history id.
    waitUntil(() ->
        cluster.getPendingCount() > pendingCount
            && !(StoreCommand.decode(cluster.getLastPendingEntry())
                instanceof BeginHistoryCommand));
    return result;
  }

  /**
   * Starts all of {@code requests} while no batch can commit, so that they meet in the sequencer.
   */
  List<LandResult> landTogether(List<LandRequest> requests) {
    cluster.holdProposals();
    List<CompletableFuture<LandResult>> results =
        requests.stream().map(request -> Lands.startLand(store, request)).toList();
    waitUntil(() ->
        store.getStatus().queueDepth() + results.stream().filter(Future::isDone).count()
            >= results.size());
    cluster.releaseProposals();
    return results.stream().map(CompletableFuture::join).toList();
  }

  /** Two drafts of one millisecond may have the same id without any key. */
  static void waitForNextMillisecond() {
    long startMillis = System.currentTimeMillis();
    waitUntil(() -> System.currentTimeMillis() > startMillis);
  }
}
