package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.collectUploads;
import static dev.piton.store.Lands.createChange;
import static dev.piton.store.Lands.landOnTip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.io.FileOperations;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.Manifest;
import dev.piton.model.ObjectKind;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.store.storage.Damage;
import dev.piton.store.storage.RecordingListener;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.StorageVerifier;
import dev.piton.store.storage.WriteBuffer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerificationTest extends ClusterTestBase {
  private Path workDirectory;

  /** Saves a checkpoint with a paged file list, a sharded tree, a large blob and two drafts. */
  @BeforeEach
  void saveCheckpoint() throws IOException {
    landOnTip(
        store,
        IntStream.range(0, 100)
            .mapToObj(index -> writeText("d/f" + index, "" + index))
            .toArray(FileEdit[]::new));
    byte[] content = new byte[2_500_000];
    new Random(1).nextBytes(content);
    ChangesetId tip =
        landOnTip(
            store,
            new FileEdit.Write(
                RepositoryPath.of("d/large"), new FileEdit.Inline(content), null, null));
    landOnTip(store, writeText("d/f1", "edited"));
    ChangesetId draft = store.createDraft(ADMIN, createChange(tip, writeText("e/f", "lower")));
    store.createDraft(ADMIN, createChange(draft, writeText("e/g", "upper")));
    assertThat(collectUploads(store, Instant.now().plusSeconds(1))).isZero();
    workDirectory = Files.createDirectory(directory.resolve("work"));
    store.saveCheckpoint(StorageVerifier.getCheckpointDirectory(workDirectory));
  }

  @Test
  void namesChunkWhoseContentIsWrong() throws IOException {
    byte[] content = new byte[Manifest.CHUNK_BYTES];
    new Random(1).nextBytes(content);
    StoredObject chunk = StoredObject.create(ObjectKind.BLOB, content);
    try (Storage storage = Storage.open(workDirectory, cluster.getFatalError()::complete)) {
      assertThat(storage.getUploads().isChunk(chunk.id())).isTrue();
      chunk.encoded()[100] ^= 1;
      WriteBuffer buffer = storage.createBuffer();
      storage.getObjects().addObject(buffer, chunk);
      buffer.writeRecords();
    }

    assertThat(RecordingListener.listProblems(workDirectory))
        .anyMatch(problem -> problem.contains(chunk.id().describe() + " does not match its id"));
  }

  @Test
  void acceptsIntactStore() throws IOException {
    assertThat(RecordingListener.listProblems(workDirectory)).isEmpty();
  }

  @Test
  void acceptsHistoryAheadOfTheTipOnlyBeforeTheReplay() throws IOException {
    try (Storage storage = Storage.open(workDirectory, cluster.getFatalError()::complete)) {
      WriteBuffer buffer = storage.createBuffer();
      storage
          .getHistory()
          .addChangeset(
              buffer,
              4,
              Stream.of("d/f1", "new/file")
                  .map(path -> new FileChange(RepositoryPath.of(path), null, null))
                  .iterator());
      buffer.writeRecords();
    }

    assertThat(RecordingListener.listProblems(workDirectory, false)).isEmpty();
    FileOperations.deleteRecursively(workDirectory.resolve("expected"));
    assertThat(RecordingListener.listProblems(workDirectory, true)).hasSize(6);
  }

  @ParameterizedTest
  @EnumSource
  void reportsInjectedDamage(Damage damage) throws IOException {
    try (Storage storage = Storage.open(workDirectory, cluster.getFatalError()::complete)) {
      damage.applyTo(storage, new Random(damage.name().hashCode()));
    }

    assertThat(RecordingListener.listProblems(workDirectory))
        .anyMatch(problem -> problem.contains(damage.getExpectedText()));
  }

  @ParameterizedTest
  @ValueSource(strings = {".blob", ".sst"})
  void reportsFlippedBitInFileWithoutStoppingStore(String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(workDirectory)) {
      Path file =
          files
              .filter(path -> path.toString().endsWith(suffix))
              .max(Comparator.comparingLong(path -> path.toFile().length()))
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      bytes[100] ^= 1;
      Files.delete(file); // It is a hard link to the store's own file.
      Files.write(file, bytes);
    }

    assertThat(RecordingListener.listProblems(workDirectory)).isNotEmpty();
    assertThat(cluster.getFatalError()).isNotDone();
  }
}
