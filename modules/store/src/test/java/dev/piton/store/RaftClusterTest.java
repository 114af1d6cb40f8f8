package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.diffWithParent;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import dev.piton.model.Changeset;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RaftClusterTest {
  @TempDir Path directory;

  @Test
  void keepsEveryLandExactlyOnceWhenLeaderLosesItsDisk() throws Exception {
    try (RaftCluster cluster = new RaftCluster(directory, 64 << 10);
        ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      String leaderId = cluster.awaitLeaderId();
      Store follower = cluster.getStore(leaderId.equals("store-0") ? "store-1" : "store-0");
      Map<RepositoryPath, LandResult.Landed> acknowledged = new ConcurrentHashMap<>();
      AtomicBoolean isRunning = new AtomicBoolean(true);
      List<Future<?>> loops = new ArrayList<>();
      for (int writerIndex = 0; writerIndex < 8; writerIndex++) {
        String prefix = "writer" + writerIndex + "/f";
        loops.add(
            writers.submit(() -> {
              for (int index = 0; isRunning.get(); index++) {
                acknowledged.put(
                    RepositoryPath.of(prefix + index),
                    landWithRetries(
                        follower,
                        createRequest(
                            Changeset.GENESIS_ID, writeText(prefix + index, prefix + index))));
              }
            }));
      }
      try {
        waitUntil(() -> acknowledged.size() >= 500);
        cluster.stopStore(leaderId);
        org.assertj.core.util.Files.delete(directory.resolve(leaderId).toFile());
        int stoppedCount = acknowledged.size();
        waitUntil(() -> acknowledged.size() >= stoppedCount + 500);
        cluster.startStore(leaderId);
        waitUntil(() -> cluster.getStore(leaderId).getStatus().isReady());
      } finally {
        isRunning.set(false);
      }
      for (Future<?> loop : loops) {
        loop.get();
      }

      Store recovered = cluster.getStore(leaderId);
      assertThat(recovered.readMain().sequence()).isEqualTo(acknowledged.size());
      acknowledged.forEach((path, landed) -> {
        assertThat(recovered.resolveSequence(landed.sequence())).isEqualTo(landed.changeset());
        assertThat(diffWithParent(recovered, landed.changeset())).containsExactly(path);
      });
      assertThat(cluster.getFatalErrors()).isEmpty();
    }
  }

  /** The node recovers in the same process, so it must be able to open the log again. */
  @Test
  void releasesLogAfterStartWithAnyDamagedTable() throws IOException {
    try (RaftCluster cluster = new RaftCluster(directory, 64 << 20)) {
      String nodeId = cluster.awaitLeaderId();
      Store store = cluster.getStore(nodeId);
      landWithRetries(store, createRequest(Changeset.GENESIS_ID, writeText("f", "text\n")));
      waitUntil(() -> store.getStatus().blameSequence() == 1);
      waitUntil(() -> store.getStatus().gitSequence() == 1);
      List.copyOf(cluster.getStores().keySet()).forEach(cluster::stopStore);

      Path database = directory.resolve(nodeId).resolve("database/current");
      Map<Path, byte[]> intactFiles = new TreeMap<>();
      for (Path file : FileOperations.listDirectory(database)) {
        intactFiles.put(file, Files.readAllBytes(file));
      }
      List<Path> tables =
          intactFiles.keySet().stream().filter(file -> file.toString().endsWith(".sst")).toList();
      assertThat(tables).hasSizeGreaterThan(4);
      for (Path table : tables) {
        FileOperations.deleteRecursively(database);
        Files.createDirectory(database);
        for (Map.Entry<Path, byte[]> file : intactFiles.entrySet()) {
          byte[] content = file.getValue().clone();
          if (file.getKey().equals(table)) {
            content[0] ^= 1;
          }
          Files.write(file.getKey(), content);
        }
        try {
          cluster.startStore(nodeId);
          cluster.stopStore(nodeId);
        } catch (CorruptLogException _) {
          // The start reads only some tables, so either outcome is correct.
        }
        try (FileChannel lock =
            FileOperations.tryLockFile(directory.resolve(nodeId).resolve("raft/lock"), false)) {
          assertThat(lock).as("the log's lock after damage in table=%s", table).isNotNull();
        }
      }
    }
  }

  private static LandResult.Landed landWithRetries(Store store, LandRequest request) {
    for (int attemptCount = 0; attemptCount < 10; attemptCount++) {
      try {
        LandResult result = store.land(ADMIN, request);
        if (!(result instanceof LandResult.Unknown)) {
          return (LandResult.Landed) result;
        }
      } catch (PitonException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
    }
    throw new AssertionError("the land never settled");
  }
}
