package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.advanceClock;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.collectUploads;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.landDraft;
import static dev.piton.store.Lands.startLand;
import static dev.piton.store.Lands.uploadBlob;
import static dev.piton.store.Lands.writeUpload;
import static dev.piton.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blobs;
import dev.piton.api.Change;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.Manifest;
import dev.piton.model.PitonException;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.StorageVerifier;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Compares the blobs of every replica with a naive model, across uploads, lands, drafts,
 * collections, elections, restarts, snapshots and restores. The contents overlap: each large one
 * shares chunks with the others and with the small ones.
 */
class UploadCollectionModelTest {
  private static final int STORE_COUNT = 2;
  private static final int STEP_COUNT = 60;

  /** One character of a content's name stands for a whole chunk if it is in upper case. */
  private static final List<String> NAMES =
      List.of("a", "b", "c", "d", "e", "A", "B", "Aa", "Ab", "Bb", "ABc", "AA");

  private static final Map<String, byte[]> CONTENTS =
      NAMES.stream()
          .collect(Collectors.toMap(name -> name, UploadCollectionModelTest::createContent));

  /** The model. A time is the index of a step. */
  private final Map<String, Integer> uploadTimes = new HashMap<>();

  private final Set<String> referencedNames = new HashSet<>();
  private final List<Instant> stepStarts = new ArrayList<>();
  private final List<ChangesetId> drafts = new ArrayList<>();
  private Random random = new Random(0);
  private Path directory = Path.of("");

  private static byte[] createContent(String name) {
    return name.chars()
        .mapToObj(letter ->
            Character.toString(letter)
                .repeat(Character.isUpperCase(letter) ? Manifest.CHUNK_BYTES : 2000))
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  private static BlobId computeId(String name) {
    return new BlobId(Digest.compute(requireNonNull(CONTENTS.get(name))));
  }

  @Property(tries = 4, seed = "20270108", shrinking = ShrinkingMode.OFF)
  void keepsExactlyReferencedAndRecentBlobs(@ForAll long seed) throws IOException {
    uploadTimes.clear();
    referencedNames.clear();
    stepStarts.clear();
    drafts.clear();
    random = new Random(seed);
    directory = Files.createTempDirectory("piton-collection-model");
    try (FakeCluster cluster = new FakeCluster(directory, STORE_COUNT)) {
      for (int step = 0; step < STEP_COUNT; step++) {
        stepStarts.add(advanceClock());
        runStep(cluster, step);
        for (int index = 0; index < STORE_COUNT; index++) {
          Store store = cluster.getStore(index);
          assertThat(NAMES.stream().filter(name -> hasBlob(store, name)))
              .as("step=%d store=%d", step, index)
              .containsExactlyInAnyOrderElementsOf(listExpectedNames());
        }
      }
      for (int index = 0; index < STORE_COUNT; index++) {
        Path workDirectory = Files.createDirectory(directory.resolve("verify-" + index));
        cluster
            .getStore(index)
            .saveCheckpoint(StorageVerifier.getCheckpointDirectory(workDirectory));
        assertThat(RecordingListener.listProblems(workDirectory)).isEmpty();
      }
    } finally {
      org.assertj.core.util.Files.delete(directory.toFile());
    }
  }

  private void runStep(FakeCluster cluster, int step) throws IOException {
    Store leader = cluster.getLeader();
    String name = NAMES.get(random.nextInt(NAMES.size()));
    int storeIndex = random.nextInt(STORE_COUNT);
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3, 4, 5 -> {
        uploadBlob(leader, requireNonNull(CONTENTS.get(name)));
        listParts(name).forEach(part -> uploadTimes.put(part, step));
        if (random.nextInt(8) == 0) {
          referToUpload(leader, name, step);
        }
      }
      case 6 -> referToUpload(leader, name, step);
      case 7 -> referToContent(leader, name, step);
      case 8, 9 -> {
        int cutoffStep = random.nextInt(step + 1);
        while (collectUploads(leader, stepStarts.get(cutoffStep)) > 0) {
          cluster.changeLeader(random.nextInt(STORE_COUNT), 0);
          leader = cluster.getLeader();
        }
        collectInModel(cutoffStep);
      }
      case 10 -> raceLandWithCollection(cluster, name, step);
      case 11 -> cluster.changeLeader(storeIndex, 0);
      case 12 -> {
        cluster.stopStore(storeIndex);
        cluster.startStore(storeIndex);
      }
      case 13 -> cluster.getMachine(storeIndex).saveSnapshot(directory.resolve("snapshot-" + step));
      case 14 -> replayFromOldSnapshot(cluster, storeIndex, step);
      default -> restoreEveryStore(cluster, storeIndex, step);
    }
  }

  private void referToUpload(Store leader, String name, int step) {
    Change change =
        createChange(leader.readMain().changeset(), writeUpload("f" + step, computeId(name)));
    if (listExpectedNames().contains(name)) {
      submitChange(leader, change);
      referencedNames.addAll(listParts(name));
    } else {
      assertFailsWith(ErrorCode.NOT_FOUND, () -> submitChange(leader, change));
    }
  }

  /** Refers to a content as a file or as a long message, without an upload. */
  private void referToContent(Store leader, String name, int step) {
    String text = new String(requireNonNull(CONTENTS.get(name)), UTF_8);
    boolean isMessage = name.length() == 1 && random.nextBoolean();
    submitChange(
        leader,
        Change.of(
            leader.readMain().changeset(),
            InMemoryRepository.AUTHOR,
            isMessage ? text : "message",
            List.of(writeText("f" + step, isMessage ? "other" : text))));
    referencedNames.addAll(listParts(name));
  }

  private void submitChange(Store leader, Change change) {
    if (random.nextBoolean()) {
      assertThat(leader.land(ADMIN, createRequest(change))).isInstanceOf(LandResult.Landed.class);
      return;
    }
    drafts.add(leader.createDraft(ADMIN, change));
    if (random.nextBoolean()) {
      assertThat(landDraft(leader, drafts.remove(random.nextInt(drafts.size()))))
          .isInstanceOf(LandResult.Landed.class);
    }
  }

  /** Either may win, but a land that succeeds keeps its blob. */
  private void raceLandWithCollection(FakeCluster cluster, String name, int step) {
    Store leader = cluster.getLeader();
    LandRequest request =
        createRequest(leader.readMain().changeset(), writeUpload("f" + step, computeId(name)));
    uploadBlob(leader, requireNonNull(CONTENTS.get(name)));
    Instant cutoff = advanceClock();
    cluster.holdProposals();
    CompletableFuture<Integer> collection =
        CompletableFuture.supplyAsync(
            () -> collectUploads(leader, cutoff), Thread::startVirtualThread);
    if (random.nextBoolean()) {
      waitUntil(() -> collection.isDone() || cluster.getPendingCount() > 0);
    }
    int pendingCount = cluster.getPendingCount();
    CompletableFuture<LandResult> land = startLand(leader, request);
    waitUntil(() -> land.isDone() || cluster.getPendingCount() > pendingCount);
    cluster.releaseProposals();
    collection.join();
    if (land.exceptionally(_ -> new LandResult.Unknown("rejected")).join()
        instanceof LandResult.Landed) {
      referencedNames.addAll(listParts(name));
    }
    waitUntil(() -> collectUploads(leader, cutoff) == 0);
    collectInModel(step);
  }

  /** The store loses its recent state, and applies the log again. */
  private void replayFromOldSnapshot(FakeCluster cluster, int storeIndex, int step)
      throws IOException {
    for (int oldStep = random.nextInt(step + 1); oldStep < step; oldStep++) {
      Path snapshot = directory.resolve("snapshot-" + oldStep);
      if (Files.exists(snapshot)) {
        cluster.getMachine(storeIndex).loadSnapshot(snapshot);
        cluster.getStore(storeIndex).readMain();
        return;
      }
    }
  }

  private void restoreEveryStore(FakeCluster cluster, int sourceIndex, int step)
      throws IOException {
    Path backup = directory.resolve("snapshot-" + step);
    cluster.getStore(sourceIndex).saveCheckpoint(backup);
    for (int index = 0; index < STORE_COUNT; index++) {
      cluster.stopStore(index);
      org.assertj.core.util.Files.delete(cluster.getDataDirectory(index).toFile());
      try (Storage storage =
          Storage.open(cluster.getDataDirectory(index), cluster.getFatalError()::complete)) {
        storage.loadSnapshot(backup);
      }
      cluster.startStore(index);
    }
  }

  private void collectInModel(int cutoffStep) {
    uploadTimes.values().removeIf(time -> time < cutoffStep);
  }

  /** Returns a content and its chunks. */
  private static List<String> listParts(String name) {
    return Stream.concat(Stream.of(name), name.chars().mapToObj(Character::toString)).toList();
  }

  private Set<String> listExpectedNames() {
    return Stream.concat(referencedNames.stream(), uploadTimes.keySet().stream())
        .collect(Collectors.toSet());
  }

  private static boolean hasBlob(Store store, String name) {
    BlobRef blob;
    try {
      blob = store.findBlob(computeId(name));
    } catch (PitonException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.NOT_FOUND);
      return false;
    }
    assertThat(Arrays.equals(Blobs.readBytes(store, blob), CONTENTS.get(name))).isTrue();
    return true;
  }
}
