package dev.piton.store.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CheckpointFilesTest {
  @TempDir Path directory;

  private Path saveCheckpoint() throws IOException {
    Path checkpoint = directory.resolve("checkpoint");
    try (Storage storage = Storage.open(directory.resolve("database"), _ -> {})) {
      for (int index = 1; index <= 2; index++) {
        WriteBuffer buffer = storage.createBuffer();
        buffer.addRecord(Column.OBJECTS, new byte[] {(byte) index}, new byte[200]);
        storage.getMain().setAppliedIndex(buffer, index);
        buffer.writeRecords();
        storage.flushWrites();
      }
      storage.saveSnapshot(checkpoint);
    }
    return checkpoint;
  }

  private static Path findFile(Path parent, String namePart) throws IOException {
    return FileOperations.listDirectory(parent).stream()
        .filter(file -> file.getFileName().toString().contains(namePart))
        .findFirst()
        .orElseThrow();
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 4;
    Files.write(file, bytes);
  }

  @Test
  void acceptsIntactCheckpointAndAddsNoFile() throws IOException {
    Path checkpoint = saveCheckpoint();
    List<Path> files = FileOperations.listDirectory(checkpoint);
    for (Path file : files) {
      CheckpointFiles.verifyFile(file.getFileName().toString(), file);
    }
    CheckpointFiles.verifyDirectory(checkpoint, 2);
    assertThat(FileOperations.listDirectory(checkpoint)).isEqualTo(files);
    assertThatThrownBy(() -> CheckpointFiles.verifyDirectory(checkpoint, 3))
        .isInstanceOf(CorruptLogException.class);
  }

  @Test
  void detectsFlippedBitInEveryByteOfBlobFileAndInTableBlock() throws IOException {
    Path checkpoint = saveCheckpoint();
    Path blob = findFile(checkpoint, ".blob");
    for (int offset = 0; offset < Files.size(blob); offset++) {
      flipBit(blob, offset);
      assertThatThrownBy(() -> CheckpointFiles.verifyFile("1.blob", blob), "offset=%d", offset)
          .isInstanceOf(CorruptLogException.class);
      flipBit(blob, offset);
    }
    Path table = findFile(checkpoint, ".sst");
    flipBit(table, 3);
    assertThatThrownBy(() -> CheckpointFiles.verifyFile("1.sst", table))
        .isInstanceOf(CorruptLogException.class);
  }

  @Test
  void detectsDamagedManifestAndCurrent() throws IOException {
    Path checkpoint = saveCheckpoint();
    for (String name : List.of("MANIFEST", "CURRENT")) {
      Path file = findFile(checkpoint, name);
      for (int offset = 0; offset < Files.size(file); offset += 5) {
        flipBit(file, offset);
        assertThatThrownBy(
                () -> CheckpointFiles.verifyDirectory(checkpoint, 1),
                "file=%s offset=%d",
                name,
                offset)
            .isInstanceOf(CorruptLogException.class);
        flipBit(file, offset);
      }
    }
  }

  @Test
  void reportsMissingBlobFileAsDamageOnReadAndAtStart() throws IOException {
    saveCheckpoint();
    Path root = directory.resolve("database");
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (Database database = new Database(root, failures::add)) {
      Files.delete(findFile(root.resolve("current"), ".blob"));
      assertThatThrownBy(() -> database.readValue(Column.OBJECTS, new byte[] {1}))
          .isInstanceOf(PitonException.class);
      assertThat(failures).singleElement().isInstanceOf(CorruptLogException.class);
    }
    assertThatThrownBy(() -> new Database(root, _ -> {})).isInstanceOf(CorruptLogException.class);
  }

  @Test
  void stopsWithoutDamageIfFileIsUnreadableForAnotherReason() throws IOException {
    saveCheckpoint();
    Path root = directory.resolve("database");
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (Database database = new Database(root, failures::add)) {
      Path blob = findFile(root.resolve("current"), ".blob");
      Files.delete(blob);
      Files.createSymbolicLink(blob, blob);
      assertThatThrownBy(() -> database.readValue(Column.OBJECTS, new byte[] {1}))
          .isInstanceOf(PitonException.class);
      assertThat(failures).singleElement().isExactlyInstanceOf(IOException.class);
    }
  }

  @Test
  void takesReadErrorForDamage() {
    // Reading an unmapped address fails with EIO.
    assertThatThrownBy(() -> CheckpointFiles.verifyFile("1.blob", Path.of("/proc/self/mem")))
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("cannot read");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void reportsDamagedManifestAtStart() throws IOException {
    Path checkpoint = saveCheckpoint();
    Path manifest = findFile(checkpoint, "MANIFEST");
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
    // The type of the second record: a header has a checksum of 4 bytes, a length of 2 and the
    // type.
    flipBit(manifest, 7 + bytes.getShort(4) + 6);
    Path root = Files.createDirectory(directory.resolve("copy"));
    new DatabaseDirectory(root).stageSnapshot(checkpoint);
    assertThatThrownBy(() -> new Database(root, _ -> {})).isInstanceOf(CorruptLogException.class);
  }
}
