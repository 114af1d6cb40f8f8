package dev.piton.cache.log;

import static dev.piton.cache.log.ObjectLogTest.readBatch;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.io.DiskReads;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectReadTest {
  /** No multiple of a block, so the last read is short. */
  private static final int FILE_BYTES = 3_000_001;

  @TempDir Path directory;

  @Test
  void readsAnySpansOnManyThreadsAndLeavesThePageCacheEmpty() throws Exception {
    byte[] content = new byte[FILE_BYTES];
    new Random(1).nextBytes(content);
    Segment segment = openSegment(content);
    try (DiskReads reads = new DiskReads(Duration.ofMinutes(10));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 8)
          .mapToObj(seed ->
              CompletableFuture.runAsync(
                  () -> checkRandomSpans(segment, content, new Random(seed), reads), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    assertThat(segment.isOnlyOnDevice(0, FILE_BYTES)).isTrue();
    segment.close();
  }

  private static void checkRandomSpans(
      Segment segment, byte[] content, Random random, DiskReads reads) {
    for (int round = 0; round < 20; round++) {
      FrameBatch batch = new FrameBatch();
      for (int count = 1 + random.nextInt(12); count > 0; count--) {
        int length = 1 + random.nextInt(random.nextInt(4) == 0 ? 150_000 : 5000);
        addRange(batch, segment, Math.min(random.nextInt(FILE_BYTES), FILE_BYTES - length), length);
      }
      byte[] output = new byte[batch.getSizeBytes()];
      // The kernel refuses a nonblocking request while the device's queue is full.
      waitUntil(() -> tryRead(batch, output, reads));
      for (FrameBatch.Span span : batch.spans) {
        assertThat(Arrays.copyOfRange(output, span.outputOffset, span.outputOffset + span.length))
            .isEqualTo(Arrays.copyOfRange(content, span.offset, span.offset + span.length));
      }
    }
  }

  @Test
  void failsForATruncatedFileAndForAClosedSegment() throws Exception {
    Segment segment = openSegment(new byte[FILE_BYTES]);
    FrameBatch batch = new FrameBatch();
    addRange(batch, segment, 1000, 100);
    FrameBatch lastBatch = new FrameBatch();
    addRange(lastBatch, segment, FILE_BYTES - 100, 100);
    try (DiskReads reads = new DiskReads(Duration.ofMinutes(10));
        RandomAccessFile file = new RandomAccessFile(segment.path.toFile(), "rw")) {
      file.setLength(FILE_BYTES - 1);
      file.getFD().sync();

      assertThat(tryRead(lastBatch, new byte[100], reads)).isFalse();
      waitUntil(() -> tryRead(batch, new byte[100], reads));
      segment.close();
      assertThat(tryRead(batch, new byte[100], reads)).isFalse();
    }
  }

  /** Each timeout would otherwise keep an instance, of which there are at most 64. */
  @Test
  void readsThatTimeOutReturnTheirBuffers() throws Exception {
    Segment segment = openSegment(new byte[FILE_BYTES]);
    FrameBatch batch = new FrameBatch();
    addRange(batch, segment, 0, 1 << 20);
    byte[] output = new byte[1 << 20];
    try (DiskReads expired = new DiskReads(Duration.ZERO);
        DiskReads reads = new DiskReads(Duration.ofMinutes(10));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      // With every carrier busy, a read does not wait inline.
      IntStream.range(0, 500)
          .mapToObj(
              _ -> CompletableFuture.runAsync(() -> tryRead(batch, output, expired), executor))
          .toList()
          .forEach(CompletableFuture::join);

      waitUntil(() -> tryRead(batch, output, reads));
    }
    segment.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageOnTheDeviceIsAMissAndALoss(boolean isTruncated) throws Exception {
    Random random = new Random(2);
    List<StoredObject> objects = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      byte[] content = new byte[20_000];
      random.nextBytes(content);
      objects.add(StoredObject.create(ObjectKind.BLOB, content));
    }
    try (ObjectLog log = openLog()) {
      log.appendRun(Run.ofObjects(objects));
    }
    Path path = directory.resolve(1 + Segment.SUFFIX);
    try (ObjectLog log = openLog()) {
      FrameBatch batch = new FrameBatch();
      objects.forEach(object -> log.addToBatch(LogKey.ofObject(object.id()), batch));
      // The first read opens the file.
      for (int count = 0; count < 2; count++) {
        waitUntil(() -> Arrays.equals(readBatch(log, batch), Run.ofObjects(objects).bytes));
        dropPages(path);
      }
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.seek(150_000);
        file.writeLong(0);
        file.setLength(isTruncated ? 150_000 : file.length());
      }
      dropPages(path);

      waitUntil(() -> {
        assertThat(readBatch(log, batch)).isNull();
        return log.takeLoss();
      });
    }
  }

  private ObjectLog openLog() {
    return new ObjectLog(directory, 1 << 30, 1 << 20, Integer.MAX_VALUE);
  }

  private Segment openSegment(byte[] content) throws Exception {
    Segment segment = new Segment(directory, 1, content.length);
    Files.write(segment.path, content);
    segment.readBlocking(0, 1, new byte[1], 0);
    assumeTrue(segment.hasDirectReads(), "the file system has no nonblocking direct reads");
    dropPages(segment.path);
    return segment;
  }

  private static void dropPages(Path path) throws IOException, InterruptedException {
    ProcessBuilder command =
        new ProcessBuilder(
            "dd",
            "of=" + path,
            "oflag=nocache",
            "conv=notrunc,fdatasync",
            "count=0",
            "status=none");
    assertThat(command.start().waitFor()).isZero();
  }

  private static void addRange(FrameBatch batch, Segment segment, int offset, int length) {
    LogKey key = LogKey.ofObject(StoredObject.create(ObjectKind.BLOB, new byte[0]).id());
    batch.addEntry(key, new LogEntry(1, segment.number, offset, length, 0, 0), segment);
  }

  private static boolean tryRead(FrameBatch batch, byte[] output, DiskReads reads) {
    try {
      return DirectRead.tryReadSpans(batch.spans, output, reads);
    } catch (TimeoutException _) {
      return false;
    }
  }
}
