package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.diffWithParent;
import static dev.piton.store.Lands.readFiles;
import static dev.piton.store.Lands.uploadBlob;
import static dev.piton.store.Lands.writeUpload;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blobs;
import dev.piton.api.Change;
import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs large and small lands, drafts, uploads and collections at once on real Raft, while stores
 * restart, save snapshots and transfer leadership. Then checks each result against main, and
 * verifies each replica.
 */
@Timeout(300)
class MixedWriteFaultTest {
  private static final int RESTART_COUNT = 3;
  private static final int LANDS_PER_PHASE = 12;
  private static final int WRITER_COUNT = 3;
  private static final int DIRECTORY_COUNT = 12;

  /** {@code result} is null for a rejection. */
  private record Attempt(Change change, long baseSequence, @Nullable LandResult result) {}

  private record HistoryResult(HistoryQuery query, List<Long> sequences) {}

  @TempDir Path directory;
  private RaftCluster cluster;
  private final Queue<Attempt> attempts = new ConcurrentLinkedQueue<>();
  private final Queue<HistoryResult> results = new ConcurrentLinkedQueue<>();
  private final AtomicInteger landedCount = new AtomicInteger();
  private final AtomicInteger collectedCount = new AtomicInteger();
  private final AtomicLong acknowledgedSequence = new AtomicLong();
  private volatile boolean isStopped;

  @Test
  void resultsMatchMainAcrossRestarts() throws IOException {
    try (RaftCluster raftCluster = new RaftCluster(directory, 256 << 10)) {
      cluster = raftCluster;
      List<CompletableFuture<Void>> writers =
          IntStream.range(0, WRITER_COUNT)
              .mapToObj(index ->
                  CompletableFuture.runAsync(() -> runWriter(index), Thread::startVirtualThread))
              .toList();
      try {
        for (int round = 0; round < RESTART_COUNT; round++) {
          awaitLands();
          String nodeId = round % 2 == 0 ? cluster.awaitLeaderId() : "store-" + round % 3;
          cluster.stopStore(nodeId);
          awaitLands();
          cluster.startStore(nodeId);
          waitUntil(() -> cluster.getStore(nodeId).getStatus().isReady());
          // The restarted store may still be behind. A rejected transfer is also a valid outcome.
          var _ = cluster.getStore(cluster.awaitLeaderId()).getLog().transferLeadership(nodeId);
        }
        awaitLands();
        waitUntil(() -> collectedCount.get() > 0);
      } finally {
        isStopped = true;
        writers.forEach(CompletableFuture::join);
      }

      checkResults(cluster.getStore(cluster.awaitLeaderId()));
      for (Map.Entry<String, Store> replica : cluster.getStores().entrySet()) {
        Path workDirectory = Files.createDirectory(directory.resolve("work-" + replica.getKey()));
        replica.getValue().readMain();
        replica.getValue().saveCheckpoint(StorageVerifier.getCheckpointDirectory(workDirectory));
        assertThat(RecordingListener.listProblems(workDirectory)).isEmpty();
      }
      assertThat(cluster.getFatalErrors()).isEmpty();
    }
  }

  private void awaitLands() {
    int expectedCount = landedCount.get() + LANDS_PER_PHASE;
    waitUntil(() -> landedCount.get() >= expectedCount);
  }

  private void runWriter(int writerIndex) {
    Random random = new Random(writerIndex);
    for (int stepIndex = 0; !isStopped; stepIndex++) {
      try {
        Store store = cluster.getStore("store-" + random.nextInt(3));
        long expectedSequence = acknowledgedSequence.get();
        assertThat(store.readMain().sequence()).isGreaterThanOrEqualTo(expectedSequence);
        landChange(store, random, writerIndex + "-" + stepIndex);
        recordHistory(store, random);
        if (random.nextInt(3) == 0) {
          collectedCount.addAndGet(
              Lands.collectUploads(cluster.getStore(cluster.awaitLeaderId()), Instant.now()));
        }
      } catch (PitonException e) {
        // NOT_FOUND is a collected upload.
        assertThat(e.getCode())
            .as(e.getMessage())
            .isIn(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.NOT_FOUND);
        Deadline.after(Duration.ofMillis(20)).sleepUntilExpired();
      }
    }
  }

  /** {@code name} is the change's message, its key and the content of its files. */
  private void landChange(Store store, Random random, String name) {
    long baseSequence = Math.max(0, store.readRecentTip().sequence() - random.nextInt(3));
    String prefix = generateDirectory(random) + "/";
    List<FileEdit> files = new ArrayList<>();
    int fileCount = random.nextInt(3) == 0 ? 300 : 1;
    for (int index = random.nextInt(300); files.size() < fileCount; index++) {
      files.add(writeText(prefix + index, name));
    }
    // Few contents, so that a land often refers to an upload that an earlier one abandoned.
    byte[] content = new byte[random.nextInt(8) == 0 ? 1_100_000 : 100];
    content[content.length - 1] = (byte) random.nextInt(40);
    FileEdit upload = writeUpload(prefix + "upload-" + name, uploadBlob(store, content));
    if (random.nextBoolean()) {
      files.add(upload);
    }
    Change change = Change.of(store.resolveSequence(baseSequence), "author", name, files);
    LandRequest request =
        random.nextInt(4) == 0
            ? new LandRequest.OfDraft(name, store.createDraft(ADMIN, change))
            : new LandRequest.OfChange(name, change);
    LandResult result = null;
    try {
      result = store.land(ADMIN, request);
    } finally {
      attempts.add(new Attempt(change, baseSequence, result));
    }
    if (result instanceof LandResult.Landed landed) {
      landedCount.incrementAndGet();
      acknowledgedSequence.accumulateAndGet(landed.sequence(), Math::max);
    }
  }

  private void recordHistory(Store store, Random random) {
    HistoryQuery query =
        new HistoryQuery(
            List.of(RepositoryPath.of(generateDirectory(random))),
            0,
            store.readRecentTip().sequence(),
            false,
            1000);
    results.add(
        new HistoryResult(
            query, store.readHistory(query).stream().map(HistoryEntry::sequence).toList()));
  }

  private static String generateDirectory(Random random) {
    return "d" + random.nextInt(DIRECTORY_COUNT);
  }

  private void checkResults(Store store) {
    List<List<RepositoryPath>> pathsBySequence = new ArrayList<>(List.of(List.of()));
    Map<String, Long> sequencesByName = new HashMap<>();
    for (long sequence = 1; sequence <= store.readMain().sequence(); sequence++) {
      ChangesetId id = store.resolveSequence(sequence);
      pathsBySequence.add(readFiles(store, id).stream().map(FileChange::path).toList());
      assertThat(diffWithParent(store, id)).isEqualTo(pathsBySequence.getLast());
      String name = Blobs.readText(store, store.readChangeset(id).description().message());
      assertThat(sequencesByName.put(name, sequence)).as("the land of name=" + name).isNull();
    }
    for (Attempt attempt : attempts) {
      Long sequence = sequencesByName.get(attempt.change().message());
      List<RepositoryPath> paths = attempt.change().files().stream().map(FileEdit::path).toList();
      int endIndex = sequence == null ? pathsBySequence.size() : sequence.intValue();
      List<RepositoryPath> touchedPaths =
          pathsBySequence.subList((int) attempt.baseSequence() + 1, endIndex).stream()
              .flatMap(List::stream)
              .filter(path -> Collections.binarySearch(paths, path) >= 0)
              .toList();
      assertThat(sequence == null || touchedPaths.isEmpty()).as("no conflict landed").isTrue();
      switch (attempt.result()) {
        case LandResult.Landed landed -> assertThat(sequence).isEqualTo(landed.sequence());
        case LandResult.Conflict conflict -> {
          assertThat(sequence).isNull();
          assertThat(conflict.paths()).isNotEmpty().isSubsetOf(touchedPaths);
        }
        case LandResult.Unknown _ -> {}
        case null -> assertThat(sequence).isNull();
      }
    }
    for (HistoryResult response : results) {
      RepositoryPath path = response.query().paths().getFirst();
      assertThat(response.sequences())
          .isEqualTo(
              LongStream.rangeClosed(1, response.query().throughSequence())
                  .filter(sequence -> pathsBySequence.get((int) sequence).getFirst().isWithin(path))
                  .boxed()
                  .toList());
    }
  }
}
