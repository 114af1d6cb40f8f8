package dev.piton.store;

import static dev.piton.store.Lands.ADMIN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.LogReader;
import dev.piton.io.FileOperations;
import dev.piton.store.replication.CommitProof;
import dev.piton.store.replication.SnapshotRebuild;
import dev.piton.store.storage.DatabaseMerge;
import dev.piton.store.storage.ObjectExchange;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The local database is an earlier checkpoint of one store, and the peer's a later one of another.
 */
class SnapshotRebuildTest extends ClusterTestBase {
  private Path local;
  private Path peer;
  private LogReader peerLog = _ -> Stream.empty();
  private int requestCount;

  private void commitWrites(int first, int last) {
    for (int index = first; index < last; index++) {
      byte[] content = new byte[2000];
      new Random(index).nextBytes(content);
      Lands.uploadBlob(store, content);
      store.createDraft(
          ADMIN, Lands.createChange(GENESIS, FileEdit.writeText("draft" + index, "1")));
      Lands.landOnTip(store, FileEdit.writeText("file" + index % 7, "version " + index));
    }
  }

  /** The copy shares no file with the store. */
  private Path copyCheckpoint(int storeIndex, String name) throws IOException {
    Path checkpoint = directory.resolve(name + "-checkpoint");
    cluster.getStore(storeIndex).saveCheckpoint(checkpoint);
    Path copy = Files.createDirectory(directory.resolve(name));
    for (Path file : FileOperations.listDirectory(checkpoint)) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    return copy;
  }

  @BeforeEach
  void createDatabases() throws IOException {
    commitWrites(0, 20);
    local = copyCheckpoint(0, "local");
    commitWrites(20, 25);
    peer = copyCheckpoint(1, "peer");
  }

  private Path rebuildSnapshot(long commitIndex) throws IOException {
    long compactedIndex = DatabaseMerge.readState(local).appliedIndex();
    return new SnapshotRebuild(
            index -> cluster.streamEntriesAfter(Math.max(index, compactedIndex)),
            commitIndex,
            this::callPeer,
            directory.resolve("work"))
        .rebuildSnapshot(List.of(local), 1);
  }

  private List<byte[]> callPeer(byte[] request) throws IOException {
    requestCount++;
    if (ObjectExchange.isRequest(request)) {
      return List.of(
          ObjectExchange.handleRequest(request, List.of(ObjectExchange.createSource(peer))));
    }
    if (CommitProof.isRequest(request)) {
      return List.of(
          CommitProof.handleRequest(
              request, peerLog, DatabaseMerge.readState(peer).appliedIndex()));
    }
    return DatabaseMerge.isRequest(request)
        ? List.of(DatabaseMerge.handleRequest(peer, request))
        : List.of();
  }

  private StorageVerifier.Summary verifyFiles(Path files) throws IOException {
    Path work = Files.createTempDirectory(directory, "verify");
    DatabaseMerge.openCopy(files, work).close();
    return StorageVerifier.verifyCheckpoint(work, new RecordingListener());
  }

  /** Flips a bit in the key of the upload with {@code seed}. */
  private static void flipKeyBit(Path files, int seed) throws IOException {
    flipBit(files, seed, -5);
  }

  /**
   * Flips a bit at {@code distance} from the start of the content of the upload with {@code seed}.
   */
  private static void flipBit(Path files, int seed, int distance) throws IOException {
    byte[] content = new byte[2000];
    new Random(seed).nextBytes(content);
    for (Path file : FileOperations.listDirectory(files)) {
      byte[] bytes = Files.readAllBytes(file);
      int offset = new String(bytes, ISO_8859_1).indexOf(new String(content, ISO_8859_1));
      if (offset >= 0) {
        bytes[offset + distance] ^= 1;
        Files.write(file, bytes);
        return;
      }
    }
    throw new AssertionError("no file has the upload of seed=" + seed);
  }

  @Test
  void mergesDatabasesWithDamageInDifferentRecordsAtThePeersIndex() throws IOException {
    StorageVerifier.Summary expected = verifyFiles(peer);
    assertThat(expected.stateDigest()).isNotNull();
    for (int seed = 0; seed < 20; seed++) {
      flipKeyBit(seed % 2 == 0 ? local : peer, seed);
    }

    assertThat(verifyFiles(rebuildSnapshot(Long.MAX_VALUE))).isEqualTo(expected);
  }

  /** Damages the footer of each table of {@code column}. */
  static void damageTables(Path files, String column) throws IOException {
    int tableCount = 0;
    for (Path file : FileOperations.listDirectory(files)) {
      byte[] bytes = Files.readAllBytes(file);
      if (file.toString().endsWith(".sst")
          && new String(bytes, ISO_8859_1).contains("name" + column)) {
        bytes[bytes.length - 1] ^= 1;
        Files.write(file, bytes);
        tableCount++;
      }
    }
    assertThat(tableCount).isPositive();
  }

  @Test
  void mergesDatabasesWithTablesThatCannotBeOpened() throws IOException {
    StorageVerifier.Summary expected = verifyFiles(peer);
    damageTables(local, "lookups");
    damageTables(peer, "drafts");

    assertThat(verifyFiles(rebuildSnapshot(Long.MAX_VALUE))).isEqualTo(expected);
  }

  /** Each upload keeps its content in one database, and may lose its record's header in both. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void restoresEveryObjectWithOneIntactValue(int randomSeed) throws IOException {
    StorageVerifier.Summary expected = verifyFiles(peer);
    Random random = new Random(randomSeed);
    for (int seed = 0; seed < 20; seed++) {
      flipBit(local, seed, -5 - random.nextInt(65));
      flipBit(peer, seed, -5 - random.nextInt(65));
      flipBit(random.nextBoolean() ? local : peer, seed, random.nextInt(2000));
    }

    assertThat(verifyFiles(rebuildSnapshot(Long.MAX_VALUE))).isEqualTo(expected);
  }

  @Test
  void peerSuppliesTheKeysOfALostTableDespiteItsDamagedRecords() throws IOException {
    StorageVerifier.Summary expected = verifyFiles(local);
    peer = Files.createDirectory(directory.resolve("same-state"));
    for (Path file : FileOperations.listDirectory(local)) {
      Files.copy(file, peer.resolve(file.getFileName()));
    }
    damageTables(local, "objects");
    flipKeyBit(peer, 3);

    assertThat(verifyFiles(rebuildSnapshot(0))).isEqualTo(expected);
  }

  @Test
  void fetchesTheObjectsOfALostBlobFileTogether() throws IOException {
    StorageVerifier.Summary expected = verifyFiles(local);
    for (Path file : FileOperations.listDirectory(local)) {
      if (file.toString().endsWith(".blob")) {
        Files.delete(file);
      }
    }
    for (int seed = 0; seed < 20; seed++) {
      flipKeyBit(peer, seed);
    }

    assertThat(verifyFiles(rebuildSnapshot(0))).isEqualTo(expected);
    assertThat(requestCount).isEqualTo(3); // The state, the proof and the objects.
  }

  @Test
  void derivesAHistoryThatNoDatabaseCanRead() throws IOException {
    StorageVerifier.Summary expected = verifyFiles(local);
    damageTables(local, "history");
    damageTables(peer, "history");

    assertThat(verifyFiles(rebuildSnapshot(0))).isEqualTo(expected);
  }

  @Test
  void failsIfNoDatabaseHasARecord() throws IOException {
    flipBit(local, 3, 0);
    flipBit(peer, 3, 0);

    assertThatThrownBy(() -> rebuildSnapshot(Long.MAX_VALUE))
        .hasMessageContaining("do not complete");
  }

  @Test
  void appliesEntriesAfterTheCommitIndexThatThePeerHasApplied() throws IOException {
    StorageVerifier.Summary expected = verifyFiles(peer);
    damageTables(local, "lookups");
    peerLog = cluster::streamEntriesAfter;

    assertThat(verifyFiles(rebuildSnapshot(0))).isEqualTo(expected);
  }

  @Test
  void appliesNoEntryAfterTheCommitIndex() throws IOException {
    long lastIndex = DatabaseMerge.readState(peer).appliedIndex();
    peerLog =
        index ->
            cluster
                .streamEntriesAfter(index)
                .map(entry ->
                    entry.index() == lastIndex
                        ? new CommittedEntry(lastIndex, new byte[1], null)
                        : entry);
    Path files = rebuildSnapshot(cluster.getCommittedEntries().size() - 1L);

    assertThat(DatabaseMerge.readState(files)).isEqualTo(DatabaseMerge.readState(local));
  }
}
