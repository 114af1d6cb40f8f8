package dev.piton.cache.log;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.io.FileOperations;
import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.ObjectFrames;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectLogTest {
  private static final long CAPACITY_BYTES = 16 << 20;

  @TempDir Path directory;
  private final Random random = new Random(1);

  @Test
  void staysWithinItsCapacityAndKeepsTheNewestObjects() throws IOException {
    List<StoredObject> objects = new ArrayList<>();
    try (ObjectLog log = openLog()) {
      for (int index = 0; index < 1000; index++) {
        objects.add(appendBlob(log, 64 << 10));
      }
    }

    try (ObjectLog log = openLog()) {
      assertThat(readPayload(log, objects.getFirst())).isNull();
      assertThat(objects.subList(780, 1000)).allMatch(object -> isReadable(log, object));
    }
    assertThat(listFiles("").stream().mapToLong(file -> file.toFile().length()).sum())
        .isLessThan(17 << 20);
  }

  @Test
  void keepsWhatIsReadWhileAScanPassesThrough() {
    try (ObjectLog log = openLog()) {
      // The first fill whole segments, and the others share theirs with unused objects.
      List<StoredObject> popular = new ArrayList<>();
      for (int index = 0; index < 64; index++) {
        StoredObject object = appendBlob(log, 64 << 10);
        if (index < 16 || index % 4 == 0) {
          popular.add(object);
        }
      }

      for (int round = 0; round < 8; round++) {
        assertThat(popular).allMatch(object -> isReadable(log, object));
        for (int index = 0; index < 128; index++) {
          appendBlob(log, 64 << 10);
        }
        waitUntil(() -> log.getSizeBytes() <= CAPACITY_BYTES);
      }
    }
  }

  @Test
  void objectOfARetainedExtentOutlivesItsNewerCopy() {
    StoredObject blob = StoredObject.create(ObjectKind.BLOB, new byte[] {1});
    StoredObject tree = Tree.EMPTY.toObject();
    LogKey extentKey = LogKey.ofExtent(Tree.EMPTY_ID);
    Run extent =
        new Run(2 * ObjectFrames.HEADER_BYTES + tree.encoded().length + blob.encoded().length);
    extent.addFrame(LogKey.ofObject(tree.id()), tree.encoded());
    extent.addFrame(LogKey.ofObject(blob.id()), blob.encoded());
    extent.addRange(extentKey, 0);
    try (ObjectLog log = openLog()) {
      log.appendRun(extent);
      appendBlob(log, 1 << 20);
      log.appendRun(Run.ofFrame(LogKey.ofObject(blob.id()), blob.encoded()));

      for (int round = 0; round < 3; round++) {
        assertThat(log.retainFrames(extentKey)).isPositive();
        for (int index = 0; index < 8; index++) {
          appendBlob(log, 1 << 20);
        }
        waitUntil(() -> log.getSizeBytes() <= CAPACITY_BYTES);
      }

      assertThat(isReadable(log, blob)).isTrue();
    }
  }

  @Test
  void segmentOfSmallObjectsEndsAtItsEntryLimit() throws IOException {
    try (ObjectLog log = new ObjectLog(directory, 1L << 40, 1L << 30, 1)) {
      for (int index = 0; index <= SegmentTable.MAX_SEGMENT_ENTRY_COUNT; index++) {
        appendBlob(log, 8);
      }
    }

    assertThat(listFiles(Segment.SUFFIX)).hasSize(2);
  }

  @Test
  void evictsWhenItsIndexIsFull() {
    try (ObjectLog log = new ObjectLog(directory, 1 << 20, 1000 * LogIndex.BYTES_PER_ENTRY, 1)) {
      StoredObject first = appendBlob(log, 100);
      for (int index = 0; index < 3000; index++) {
        appendBlob(log, 100);
      }

      waitUntil(() -> log.findSize(LogKey.ofObject(first.id())) == 0);
    }
  }

  @Property(tries = 40, seed = "3")
  void damageGivesMissesAndNeverWrongBytes(@ForAll long seed) throws IOException {
    random.setSeed(seed);
    directory = Files.createTempDirectory("object-log");
    List<StoredObject> objects;
    try (ObjectLog log = openLog()) {
      objects =
          Stream.generate(() -> appendBlob(log, 1 + random.nextInt(20_000))).limit(100).toList();
    }
    List<Path> files = listFiles("");
    damageFile(files.get(random.nextInt(files.size())), files.get(random.nextInt(files.size())));

    try (ObjectLog log = openLog()) {
      for (StoredObject object : objects) {
        byte[] payload = readPayload(log, object);
        assertThat(payload == null || Arrays.equals(payload, object.encoded())).isTrue();
        if (payload == null) {
          assertThat(log.findSize(LogKey.ofObject(object.id()))).isZero();
        }
      }
      // One segment has at most half of them.
      assertThat(objects.stream().filter(object -> isReadable(log, object))).hasSizeGreaterThan(50);
    }
    FileOperations.deleteRecursively(directory);
  }

  private void damageFile(Path path, Path otherPath) throws IOException {
    byte[] otherBytes = Files.readAllBytes(otherPath);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = random.nextLong(file.length());
      file.seek(offset);
      switch (random.nextInt(5)) {
        case 0 -> file.setLength(offset);
        case 1 -> file.write(new byte[4096]);
        case 2 -> Files.delete(path);
        case 3 -> {
          file.seek(0);
          file.write(otherBytes);
        }
        default -> {
          int value = file.read();
          file.seek(offset);
          file.write(value ^ 1 << random.nextInt(8));
        }
      }
    }
  }

  @Test
  void batchThatWaitsForTheDeviceAlsoReadsUnwrittenFrames() {
    StoredObject written;
    try (ObjectLog log = openLog()) {
      written = appendBlob(log, 1000);
    }
    try (ObjectLog log = openLog()) {
      StoredObject unwritten = appendBlob(log, 1000);
      FrameBatch batch = new FrameBatch();
      assertThat(log.addToBatch(LogKey.ofObject(written.id()), batch)).isTrue();
      assertThat(log.addToBatch(LogKey.ofObject(unwritten.id()), batch)).isTrue();

      assertThat(readBatch(log, batch)).isEqualTo(Run.ofObjects(List.of(written, unwritten)).bytes);
      assertThat(batch.hasWaitedForDevice()).isTrue();
      assertThat(log.takeLoss()).isFalse();
    }
  }

  @Property(tries = 20, seed = "5")
  void batchesBesideAppendsAreCompleteAndLoseNothing(@ForAll long seed) throws IOException {
    random.setSeed(seed);
    directory = Files.createTempDirectory("object-log");
    List<StoredObject> objects = new ArrayList<>();
    try (ObjectLog log = openLog()) {
      while (objects.size() < 300) {
        objects.add(appendBlob(log, 1 + random.nextInt(20_000)));
        List<StoredObject> expected = new ArrayList<>();
        FrameBatch batch = new FrameBatch();
        for (int index = random.nextInt(objects.size());
            index < objects.size();
            index += random.nextBoolean() ? 1 : random.nextInt(60)) {
          StoredObject object = objects.get(index);
          expected.add(object);
          if (random.nextInt(8) == 0) {
            batch.addObject(object);
          } else {
            assertThat(log.addToBatch(LogKey.ofObject(object.id()), batch)).isTrue();
          }
        }
        // A read may exceed its timeout on a saturated machine.
        waitUntil(() -> Arrays.equals(readBatch(log, batch), Run.ofObjects(expected).bytes));
      }
      assertThat(objects).allMatch(object -> log.findSize(LogKey.ofObject(object.id())) > 0);
    }
    FileOperations.deleteRecursively(directory);
  }

  @Test
  void readOfATmpfsNeedsNoHandOff() throws IOException {
    Path parent = Path.of("/dev/shm");
    assumeTrue(Files.isWritable(parent) && Files.getFileStore(parent).type().equals("tmpfs"));
    Path path = Files.write(Files.createTempFile(parent, "object-log", ""), new byte[] {1, 2, 3});
    NonblockingFile file = new NonblockingFile(path);
    Files.delete(path);
    byte[] output = new byte[2];

    assertThat(file.tryRead(1, 2, output, 0)).isTrue();
    assertThat(output).containsExactly(2, 3);
    file.close();
  }

  @Test
  void entryThatNamesAnotherObjectsFrameIsAMiss() {
    try (ObjectLog log = openLog()) {
      StoredObject object = appendBlob(log, 1000);
      Digest digest = object.id().digest();
      // The index holds only a hash of the first word.
      BlobId colliding = new BlobId(new Digest(digest.word0(), 1, 2, 3));

      assertThat(log.findSize(LogKey.ofObject(colliding))).isPositive();
      assertThat(log.readFrames(LogKey.ofObject(colliding))).isNull();
    }
  }

  @Test
  void damageWhileItRunsIsReportedAsALoss() throws IOException {
    StoredObject object;
    try (ObjectLog log = openLog()) {
      object = appendBlob(log, 1000);
    }
    try (ObjectLog log = openLog()) {
      assertThat(isReadable(log, object)).isTrue();
      Files.write(listFiles(Segment.SUFFIX).getFirst(), new byte[2000]);

      assertThat(readPayload(log, object)).isNull();
      assertThat(log.takeLoss()).isTrue();
    }
  }

  @Test
  void failedWriteLeavesMissesAndRefusesAppends() throws IOException {
    try (ObjectLog log = openLog()) {
      // Each write of this device fails with ENOSPC.
      Files.createSymbolicLink(directory.resolve(1 + Segment.SUFFIX), Path.of("/dev/full"));
      StoredObject object = appendBlob(log, 1000);

      waitUntil(() -> readPayload(log, object) == null);
      assertThat(log.appendRun(Run.ofFrame(LogKey.ofObject(object.id()), object.encoded())))
          .isFalse();
    }
  }

  @Test
  void hungReadIsAMissAndLaterReadsDoNotWait() throws Exception {
    StoredObject object;
    try (ObjectLog log = openLog()) {
      object = appendBlob(log, 1000);
    }
    try (ObjectLog log = openLog()) {
      // Opening a FIFO blocks until it has a writer.
      Path file = listFiles(Segment.SUFFIX).getFirst();
      Files.delete(file);
      assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();

      assertThat(readPayload(log, object)).isNull();
      waitUntil(() -> !log.isHealthy());
      assertThat(log.findSize(LogKey.ofObject(object.id()))).isZero();

      try (RandomAccessFile _ = new RandomAccessFile(file.toFile(), "rw")) {
        waitUntil(log::isHealthy);
      }
    }
  }

  @Test
  void deletesTheFilesOfAnEarlierRelease() throws IOException {
    Files.writeString(directory.resolve("000012.blob"), "RocksDB");

    openLog().close();

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void indexFindsEveryLiveEntryAsItGrows() {
    long[] hashes = random.longs(1_000_000).map(hash -> hash | 1).toArray();
    try (LogIndex index = new LogIndex(segment -> segment % 3 != 0)) {
      for (int number = 0; number < hashes.length; number++) {
        index.putEntry(new LogEntry(hashes[number], number, number, 1 << 20, -number, number % 4));
      }

      for (int number = 0; number < hashes.length; number++) {
        assertThat(index.findEntry(hashes[number], IntUnaryOperator.identity()))
            .isEqualTo(
                number % 3 == 0
                    ? null
                    : new LogEntry(hashes[number], number, number, 1 << 20, -number, number % 4));
      }
    }
  }

  private ObjectLog openLog() {
    return new ObjectLog(directory, CAPACITY_BYTES, 1 << 20, 1);
  }

  private StoredObject appendBlob(ObjectLog log, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    StoredObject object = StoredObject.create(ObjectKind.BLOB, content);
    log.awaitQueueSpace();
    assertThat(log.appendRun(Run.ofFrame(LogKey.ofObject(object.id()), object.encoded()))).isTrue();
    return object;
  }

  static byte[] readBatch(ObjectLog log, FrameBatch batch) {
    byte[] output = new byte[batch.getSizeBytes()];
    return log.readBatch(batch, _ -> {}, output) ? output : null;
  }

  private static byte[] readPayload(ObjectLog log, StoredObject object) {
    byte[] frame = log.readFrames(LogKey.ofObject(object.id()));
    return frame == null ? null : ObjectFrames.copyPayload(frame, 0);
  }

  private static boolean isReadable(ObjectLog log, StoredObject object) {
    return Arrays.equals(readPayload(log, object), object.encoded());
  }

  private List<Path> listFiles(String suffix) throws IOException {
    return FileOperations.listDirectory(directory).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .sorted()
        .toList();
  }
}
