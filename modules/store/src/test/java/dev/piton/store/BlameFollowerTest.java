package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.writeFile;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blame;
import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.RequestContext;
import dev.piton.consensus.CommittedEntry;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.query.blame.BlameService;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a replica whose blame skips changesets with a store that derives all of them. */
class BlameFollowerTest extends ClusterTestBase {
  private static final int MAX_BACKLOG_COUNT = 3;
  private static final int BURST_LAND_COUNT = 20;
  private static final int BURST_COUNT = 4;

  private record FileAtChangeset(ChangesetId changeset, RepositoryPath path) {}

  private final Map<String, List<String>> files = new TreeMap<>();
  private final List<FileAtChangeset> queries = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void skipsOldestChangesetsWithoutChangingAnyResult(long seed) throws IOException {
    Random random = new Random(seed);
    try (Storage storage =
        Storage.open(directory.resolve("skipping"), cluster.getFatalError()::complete)) {
      StoreStateMachine machine =
          new StoreStateMachine(storage, new StoreCounters(), cluster.getFatalError()::complete);
      BlameService service = new BlameService(store, storage.getBlames());
      for (int burstIndex = 0; burstIndex < BURST_COUNT; burstIndex++) {
        long tipSequence = landBurst(random);
        applyCommittedEntries(machine);
        try (BlameFollower follower =
            new BlameFollower(storage, machine.getTips(), service, MAX_BACKLOG_COUNT)) {
          waitUntil(() -> follower.getDerivedSequence() == tipSequence);
        }
        for (long age = 0; age < BURST_LAND_COUNT; age++) {
          long sequence = tipSequence - age;
          byte[] record = storage.getBlames().readRecord(createMarkerPath(sequence), sequence);
          assertThat(record != null)
              .as("sequence=%d is derived", sequence)
              .isEqualTo(age < MAX_BACKLOG_COUNT);
        }
      }
      waitUntil(() -> store.getStatus().blameSequence() == BURST_COUNT * BURST_LAND_COUNT);

      // A query stores what it derives, so the order varies which versions are missing.
      Collections.shuffle(queries, random);
      for (FileAtChangeset query : queries) {
        assertThat(service.readBlame(query.changeset(), query.path()))
            .as("%s", query)
            .isEqualTo(store.readBlame(query.changeset(), query.path()));
      }
    }
  }

  /** On a request's virtual thread, each version would cost three hand-offs to other threads. */
  @Test
  void longDerivationLeavesTheVirtualThread() throws IOException {
    int versionCount = 600;
    for (int index = 0; index < versionCount; index++) {
      landOnTip(store, writeText("f", index + "\n"));
    }
    AtomicInteger virtualStepCount = new AtomicInteger();
    RequestContext context =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void checkDeadline() {
            virtualStepCount.addAndGet(Thread.currentThread().isVirtual() ? 1 : 0);
          }
        };
    ChangesetId tip = store.readMain().changeset();
    try (Storage storage =
        Storage.open(directory.resolve("underived"), cluster.getFatalError()::complete)) {
      BlameService service = new BlameService(store, storage.getBlames());
      Blame blame =
          CompletableFuture.supplyAsync(
                  () ->
                      ScopedValue.where(RequestContext.CURRENT, context)
                          .call(() -> service.readBlame(tip, RepositoryPath.of("f"))),
                  Thread::startVirtualThread)
              .join();

      assertThat(blame.lastChange().sequence()).isEqualTo(versionCount);
      assertThat(virtualStepCount).hasValueLessThan(versionCount);
    }
  }

  /** Only one changeset writes this path, so its record shows whether that one was derived. */
  private static RepositoryPath createMarkerPath(long sequence) {
    return RepositoryPath.of("markers/" + sequence);
  }

  private long landBurst(Random random) {
    for (int index = 0; index < BURST_LAND_COUNT; index++) {
      long sequence = store.readMain().sequence() + 1;
      RepositoryPath marker = createMarkerPath(sequence);
      ChangesetId id =
          landOnTip(store, createEdit(random, sequence), writeText(marker.toString(), "text\n"));
      queries.add(new FileAtChangeset(id, marker));
      files.keySet().forEach(path -> queries.add(new FileAtChangeset(id, RepositoryPath.of(path))));
    }
    return store.readMain().sequence();
  }

  /** Creates, edits, copies or deletes one of a few files. */
  private FileEdit createEdit(Random random, long sequence) {
    String path = "f" + random.nextInt(4);
    String otherPath = "f" + random.nextInt(4);
    if (files.containsKey(path) && random.nextInt(6) == 0) {
      files.remove(path);
      return FileEdit.deleteFile(path);
    }
    String copySource = !files.containsKey(path) && files.containsKey(otherPath) ? otherPath : null;
    List<String> lines =
        new ArrayList<>(files.getOrDefault(copySource == null ? path : copySource, List.of()));
    if (!lines.isEmpty() && random.nextInt(3) == 0) {
      lines.remove(random.nextInt(lines.size()));
    }
    lines.add(random.nextInt(lines.size() + 1), "line " + sequence + "\n");
    files.put(path, lines);
    return writeFile(path, String.join("", lines), null, copySource);
  }

  private void applyCommittedEntries(StoreStateMachine machine) {
    List<byte[]> entries = cluster.getCommittedEntries();
    for (int index = (int) machine.getAppliedIndex(); index < entries.size(); index++) {
      machine.applyEntries(List.of(new CommittedEntry(index + 1, entries.get(index), null)));
    }
  }
}
