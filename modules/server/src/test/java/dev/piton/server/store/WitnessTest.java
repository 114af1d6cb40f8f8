package dev.piton.server.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.jraft.Replica;
import dev.piton.consensus.recovery.PeerSurvey;
import dev.piton.consensus.storage.ReplicaFiles;
import dev.piton.io.FileOperations;
import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import dev.piton.store.Store;
import dev.piton.store.StoreOptions;
import dev.piton.store.storage.DatabaseMerge;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three stores in this process, on real Raft with a small snapshot threshold. */
@Timeout(120)
class WitnessTest {
  private static final int BLOB_BYTES = 8192;

  @TempDir Path directory;
  private LocalCluster cluster;

  private Path getStateDirectory(int index) {
    return directory.resolve("state-" + index);
  }

  private ReplicatedLogOptions createOptions(int index) {
    ReplicatedLogOptions base =
        StoreSettings.createLogOptions(
            cluster.readConfig("store-" + index), getStateDirectory(index));
    return new ReplicatedLogOptions(
        base.dataDirectory(),
        base.nodeId(),
        base.bindAddress(),
        base.voters(),
        base.tls(),
        Set.of(),
        base.electionTimeout(),
        BLOB_BYTES,
        () -> true); // Emptied stores can create a second history.
  }

  private Store openStore(int index) throws IOException {
    var options =
        new StoreOptions(
            StoreSettings.getDatabaseDirectory(getStateDirectory(index)),
            "store-" + index,
            0,
            _ -> {});
    return Store.open(
        options,
        machine -> Replica.open(createOptions(index), machine),
        _ -> {
          throw PitonException.unavailable("this store does not lead");
        });
  }

  private static boolean isSuccessful(Runnable call) {
    try {
      call.run();
      return true;
    } catch (PitonException e) {
      Deadline.after(Duration.ofMillis(20)).sleepUntilExpired();
      return false;
    }
  }

  private static byte[] createContent(int seed) {
    byte[] content = new byte[BLOB_BYTES];
    new Random(seed).nextBytes(content);
    return content;
  }

  private static void uploadBlob(List<Store> stores, byte[] content) {
    BlobId id = new BlobId(Digest.compute(content));
    while (stores.stream()
        .noneMatch(store ->
            isSuccessful(() ->
                store.putBlob(InMemoryRepository.ADMIN, id, new ByteArrayInputStream(content))))) {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }

  /** Inverts {@code length} bytes of a blob file, from {@code distance} before {@code content}. */
  private void damageBlobFile(int index, byte[] content, int distance, int length)
      throws IOException {
    Path file = findBlobFile(index, content);
    invertBytes(file, findOffset(file, content) - distance, length);
  }

  private static int findOffset(Path file, byte[] content) throws IOException {
    return Files.readString(file, ISO_8859_1).indexOf(new String(content, ISO_8859_1));
  }

  private Path findBlobFile(int index, byte[] content) throws IOException {
    for (Path file : listDatabaseFiles(index, ".blob")) {
      if (findOffset(file, content) >= 0) {
        return file;
      }
    }
    throw new AssertionError("no blob file has the content");
  }

  /** Damages the first block of each table of {@code column}. */
  private void damageTables(int index, String column) throws IOException {
    for (Path file : listTables(index, column)) {
      invertBytes(file, 8, 1);
    }
  }

  private List<Path> listTables(int index, String column) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path file : listDatabaseFiles(index, ".sst")) {
      if (findOffset(file, ("name" + column).getBytes(ISO_8859_1)) >= 0) {
        files.add(file);
      }
    }
    assertThat(files).isNotEmpty();
    return files;
  }

  private List<Path> listDatabaseFiles(int index, String suffix) throws IOException {
    return FileOperations.listDirectory(getStateDirectory(index).resolve("database/current"))
        .stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  private Path findSnapshot(int index) throws IOException {
    return new ReplicaFiles(createOptions(index).dataDirectory()).findSnapshot().orElseThrow();
  }

  private void deleteFile(int index, Path file) throws IOException {
    Files.deleteIfExists(findSnapshot(index).resolve(file.getFileName()));
    Files.delete(file);
  }

  /** Leaves the database as after a crash that followed the snapshot. */
  private void resetDatabaseToSnapshot(int index) throws IOException {
    Path database = StoreSettings.getDatabaseDirectory(getStateDirectory(index));
    FileOperations.deleteRecursively(database);
    DatabaseMerge.openCopy(findSnapshot(index), database).close();
  }

  private static void invertBytes(Path file, int offset, int length) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    IntStream.range(offset, offset + length).forEach(position -> bytes[position] ^= (byte) 0xff);
    Files.write(file, bytes); // In place, so that a snapshot's link has it too.
  }

  /** Returns once each store has saved a snapshot of all that it had before. */
  private static void awaitSnapshots(List<Store> stores) {
    long index =
        stores.stream()
            .mapToLong(store -> store.getLog().getStatus().lastLogIndex())
            .max()
            .orElseThrow();
    while (stores.stream().anyMatch(store -> store.getLog().getStatus().snapshotIndex() <= index)) {
      uploadBlob(stores, createContent(-1));
    }
  }

  private static void awaitReads(List<Store> stores) {
    while (!stores.stream().allMatch(store -> isSuccessful(store::readMain))) {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }
  }

  /** Runs {@code action} on three stores, which are current before and after it. */
  private void runStores(Consumer<List<Store>> action) throws IOException {
    try (Store first = openStore(0);
        Store second = openStore(1);
        Store third = openStore(2)) {
      List<Store> stores = List.of(first, second, third);
      awaitReads(stores);
      action.accept(stores);
      awaitReads(stores);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "value",
        "same value",
        "same logged value",
        "key",
        "same key",
        "same truncated file",
        "same missing file",
        "sector",
        "file header",
        "value and database",
        "missing file",
        "table",
        "table of the tip",
        "tables at different indexes",
        "manifest"
      })
  void witnessesRepairTheSnapshotThatTheOnlyIntactStoreNeeds(String damage) throws IOException {
    cluster = LocalCluster.create(directory.resolve("c"), ClusterShape.of(3, 0, 0, 1, 0));
    List<byte[]> contents = IntStream.range(0, 2).mapToObj(WitnessTest::createContent).toList();
    byte[] sharedContent = Arrays.copyOf(createContent(4), 256);
    runStores(stores -> uploadBlob(stores, sharedContent)); // Its blob file has no later object.
    try (Store first = openStore(0);
        Store second = openStore(1)) {
      List<Store> stores = List.of(first, second);
      try (Store lagging = openStore(2)) {
        awaitReads(List.of(first, second, lagging));
      }
      for (byte[] content : contents) { // In separate files, so that no damage spans both.
        uploadBlob(stores, content);
        IntStream.range(0, 2).forEach(_ -> awaitSnapshots(stores));
      }
      awaitSnapshots(stores);
      uploadBlob(stores, new byte[1]); // Too small for another snapshot.
      awaitReads(stores);
    }
    if (damage.equals("tables at different indexes")) {
      resetDatabaseToSnapshot(0);
    }
    if (damage.equals("same logged value")) {
      FileOperations.deleteRecursively(getStateDirectory(2).resolve("database"));
    }
    for (int index = 0; index < 2; index++) {
      switch (damage) {
        case "value" -> damageBlobFile(index, contents.get(index), 0, 1);
        case "same value", "same logged value" -> damageBlobFile(index, sharedContent, 0, 1);
        case "key" -> damageBlobFile(index, contents.get(index), 5, 1);
        case "same key" -> damageBlobFile(index, contents.get(0), 5, 1);
        case "same truncated file" -> {
          Path file = findBlobFile(index, contents.get(0));
          try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(channel.size() - 1);
          }
        }
        case "same missing file" -> deleteFile(index, findBlobFile(index, sharedContent));
        case "table of the tip" -> {
          if (index == 0) {
            damageTables(index, "default");
          }
          deleteFile(index, findBlobFile(index, contents.get(index)));
        }
        case "sector" -> damageBlobFile(index, contents.get(index), 90, 512);
        case "file header" -> {
          for (Path file : listDatabaseFiles(index, ".blob")) {
            invertBytes(file, 0, 1);
          }
        }
        case "value and database" -> {
          damageBlobFile(index, contents.get(index), 0, 1);
          Files.writeString(
              getStateDirectory(index).resolve("database/current/CURRENT"), "damaged");
        }
        case "missing file" -> {
          for (Path file :
              index == 0 ? List.of(findBlobFile(0, contents.get(1))) : listTables(1, "lookups")) {
            deleteFile(index, file);
          }
        }
        case "table", "tables at different indexes" ->
            damageTables(index, index == 0 ? "lookups" : "objects");
        default -> Files.writeString(findSnapshot(index).resolve("CURRENT"), "damaged");
      }
      ReplicaFiles.renewChecksums(findSnapshot(index)); // As if the damage had preceded the save.
    }

    try (Witness first = new Witness(getStateDirectory(0));
        Witness second = new Witness(getStateDirectory(1));
        Store lagging = openStore(2)) {
      do {
        first.keepRunning(createOptions(0));
        second.keepRunning(createOptions(1));
      } while (!isSuccessful(lagging::readMain));

      for (byte[] content : Stream.concat(contents.stream(), Stream.of(sharedContent)).toList()) {
        assertThat(lagging.readObject(new BlobId(Digest.compute(content))).decode())
            .isEqualTo(content);
      }
    }
  }

  /** Store 2 has the log of another history, and a database that has applied none of it. */
  @Test
  void snapshotKeepsAWriteThatOnlyTheReplacedLogHas() throws IOException {
    cluster = LocalCluster.create(directory.resolve("c"), ClusterShape.of(3, 0, 0, 1, 0));
    byte[] content = "only in the log".getBytes(ISO_8859_1);
    runStores(stores -> uploadBlob(stores, content));
    Files.move(getStateDirectory(2), directory.resolve("diverged"));
    FileOperations.deleteRecursively(directory.resolve("diverged/database"));
    for (int index = 0; index < 2; index++) {
      FileOperations.deleteRecursively(getStateDirectory(index));
    }
    runStores(stores -> IntStream.range(0, 3).forEach(_ -> awaitSnapshots(stores)));
    FileOperations.deleteRecursively(getStateDirectory(2));
    Files.move(directory.resolve("diverged"), getStateDirectory(2));

    runStores(_ -> {});

    assertThat(FileOperations.listDirectory(getStateDirectory(2).resolve("database/retained")))
        .anySatisfy(file -> assertThat(file).binaryContent().containsSequence(content));
  }

  @Test
  void startRenewsADamagedCopyOfTheManifest() throws IOException {
    cluster = LocalCluster.create(directory.resolve("c"), ClusterShape.of(3, 0, 0, 1, 0));
    runStores(WitnessTest::awaitSnapshots);
    Path copy = Files.writeString(findSnapshot(0).resolveSibling("manifest-copy"), "damaged");

    openStore(0).close();

    assertThat(copy).hasSameBinaryContentAs(copy.resolveSibling("manifest"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "term", "incarnations", "manifest", "manifest(-copy)?"})
  void logBesideADamagedFileRunsOrIsKnownToBeAhead(String fileName) throws Exception {
    cluster = LocalCluster.create(directory.resolve("c"), ClusterShape.of(3, 0, 0, 1, 0));
    try (Store first = openStore(0);
        Store second = openStore(1);
        Store third = openStore(2)) {
      List<Store> stores = List.of(first, second, third);
      do {
        awaitSnapshots(stores);
      } while (!Replica.hasCompleteLog(createOptions(0)));
    }
    try (Stream<Path> paths = Files.walk(createOptions(0).dataDirectory())) {
      for (Path file :
          paths.filter(path -> path.getFileName().toString().matches(fileName)).toList()) {
        Files.writeString(file, "damaged");
      }
    }
    FileOperations.deleteRecursively(getStateDirectory(1));

    try (Witness witness = new Witness(getStateDirectory(0));
        Store _ = openStore(1)) {
      witness.keepRunning(createOptions(0));

      assertThat(witness.hasIntactLog(createOptions(0))).isEqualTo(!fileName.contains("-copy"));
      assertThat(witness.isAheadOf(PeerSurvey.probePeers(createOptions(0)).values())).isTrue();
    }
  }
}
