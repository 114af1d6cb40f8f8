package dev.piton.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentedLogTest {
  private final List<Throwable> failures = new ArrayList<>();

  private SegmentedLog openLog(Path directory, long segmentBytes) throws IOException {
    return openLog(directory, segmentBytes, 12345);
  }

  private SegmentedLog openLog(Path directory, long segmentBytes, long salt) throws IOException {
    return new SegmentedLog(directory, segmentBytes, salt, TestEntry::decode, failures::add);
  }

  private static StoredEntry createEntry(long term, long index) {
    return new TestEntry(term, index, 32);
  }

  private record TestEntry(long term, long index, int sizeBytes) implements StoredEntry {
    static TestEntry decode(byte[] payload) {
      ByteBuffer buffer = ByteBuffer.wrap(payload);
      return new TestEntry(buffer.getLong(), buffer.getLong(), payload.length);
    }

    @Override
    public LogPosition getPosition() {
      return new LogPosition(term, index);
    }

    @Override
    public RaftConfiguration findMembership() {
      return null;
    }

    @Override
    public byte[] encode() {
      return ByteBuffer.allocate(sizeBytes).putLong(term).putLong(index).array();
    }
  }

  @Property(seed = "1", tries = 20)
  void matchesModelAcrossTruncationsAndRestarts(@ForAll long seed) throws IOException {
    var random = new Random(seed);
    Path directory = Files.createTempDirectory("segmented-log");
    var expected = new TreeMap<Long, StoredEntry>();
    long firstIndex = 1;
    // The first restart is an upgrade.
    SegmentedLog log = openLog(directory, 300, LogSegment.NO_SALT);
    for (long term = 1; term <= 40; term++) {
      long nextIndex = firstIndex + expected.size();
      switch (random.nextInt(7)) {
        case 0 -> {
          firstIndex += random.nextInt(expected.size() + 3);
          assertThat(log.truncatePrefix(firstIndex)).isTrue();
          expected.headMap(firstIndex).clear();
        }
        case 1 -> {
          long lastIndexKept = nextIndex - 1 - random.nextInt(expected.size() + 1);
          assertThat(log.truncateSuffix(lastIndexKept)).isTrue();
          expected.tailMap(lastIndexKept, false).clear();
        }
        case 2 -> {
          log.close();
          log = openLog(directory, 300);
        }
        default -> {
          List<StoredEntry> entries = new ArrayList<>();
          for (int count = 1 + random.nextInt(5); count > 0; count--, nextIndex++) {
            entries.add(createEntry(term, nextIndex));
            expected.put(nextIndex, entries.getLast());
          }
          assertThat(log.appendEntries(entries)).isEqualTo(entries.size());
        }
      }
      for (long index = firstIndex; index <= firstIndex + expected.size(); index++) {
        assertThat(log.getEntry(index)).isEqualTo(expected.get(index));
      }
      assertThat(log.getFirstLogIndex()).isLessThanOrEqualTo(firstIndex);
    }
    log.close();
    FileOperations.deleteRecursively(directory);
    assertThat(failures).isEmpty();
  }

  @Test
  void dropsDamageInLastWriteAndReportsAnyEarlierDamage(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve(IndexedFiles.formatIndex(1));
    long lastWriteOffset;
    try (SegmentedLog log = openLog(directory, 1 << 20)) {
      log.appendEntries(List.of(createEntry(1, 1), createEntry(1, 2)));
      lastWriteOffset = Files.size(file);
      log.appendEntries(List.of(createEntry(1, 3), createEntry(1, 4)));
    }
    byte[] intact = Files.readAllBytes(file);

    for (int offset = 0; offset < intact.length; offset++) {
      byte[] flipped = intact.clone();
      flipped[offset] ^= 0x40;
      if (offset < lastWriteOffset) {
        Files.write(file, flipped);
        assertThatThrownBy(() -> openLog(directory, 1 << 20))
            .isInstanceOf(CorruptLogException.class);
        continue;
      }
      for (byte[] torn : List.of(flipped, Arrays.copyOf(intact, offset))) {
        Files.write(file, torn);
        try (SegmentedLog log = openLog(directory, 1 << 20)) {
          assertThat(log.getLastLogIndex()).isBetween(2L, 3L);
          assertThat(log.appendEntry(createEntry(2, log.getLastLogIndex() + 1))).isTrue();
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "12345, false", "12345, true"})
  void dropsATornWriteWhosePayloadIsAnotherLog(
      long salt, boolean isHeaderLost, @TempDir Path directory) throws IOException {
    Path file = directory.resolve(IndexedFiles.formatIndex(1));
    try (SegmentedLog log = openLog(directory, 1 << 20, salt)) {
      for (long index = 1; index <= 9; index++) {
        log.appendEntry(createEntry(1, index));
      }
    }
    byte[] otherLog = Files.readAllBytes(file);
    Files.delete(file);
    int tornOffset;
    try (LogSegment segment = new LogSegment(file, salt)) {
      segment.appendRecords(List.of(createEntry(1, 1).encode()));
      tornOffset = segment.getSizeBytes();
      segment.appendRecords(List.of(otherLog));
    }
    byte[] torn = Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1);
    Arrays.fill(torn, tornOffset, tornOffset + (isHeaderLost ? 28 : 0), (byte) 0);
    Files.write(file, torn);

    try (SegmentedLog log = openLog(directory, 1 << 20, salt)) {
      assertThat(log.getLastLogIndex()).isEqualTo(1);
    }
  }

  @Test
  void reportsMissingSegmentAndDamageFoundOnRead(@TempDir Path directory) throws IOException {
    Path secondFile = directory.resolve(IndexedFiles.formatIndex(2));
    try (SegmentedLog log = openLog(directory, 1)) {
      for (long index = 1; index <= 20; index++) {
        log.appendEntry(createEntry(1, index));
      }
      Files.write(secondFile, new byte[(int) Files.size(secondFile)]);

      assertThat(log.getEntry(2)).isNull();
      assertThat(failures).singleElement().isInstanceOf(CorruptLogException.class);
    }
    Files.delete(secondFile);
    assertThatThrownBy(() -> openLog(directory, 1)).isInstanceOf(CorruptLogException.class);
  }

  @Test
  @Timeout(30)
  void unlinksCompactedSegmentsAtOnceAndThenClosesThem(@TempDir Path directory) throws Exception {
    try (SegmentedLog log = openLog(directory, 1)) {
      for (long index = 1; index <= 50; index++) {
        log.appendEntry(createEntry(1, index));
      }
      long descriptorsPerSegment = countOpenDescriptors(directory) / 50;
      assertThat(descriptorsPerSegment).isPositive();

      assertThat(log.truncatePrefix(50)).isTrue();

      assertThat(IndexedFiles.listIndexedFiles(directory)).hasSize(1);
      waitForDescriptorCount(directory, descriptorsPerSegment);
    }
  }

  @Test
  @Timeout(30)
  void leavesHardLinkToCompactedSegmentIntact(@TempDir Path directory) throws Exception {
    Path logDirectory = directory.resolve("log");
    Path link = directory.resolve("link");
    try (SegmentedLog log = openLog(logDirectory, 1)) {
      for (long index = 1; index <= 2; index++) {
        log.appendEntry(new TestEntry(1, index, 3 << 20));
      }
      Files.createLink(link, logDirectory.resolve(IndexedFiles.formatIndex(1)));
      assertThat(log.truncatePrefix(3)).isTrue();
    }
    waitForDescriptorCount(logDirectory, 0);

    assertThat(Files.size(link)).isGreaterThan(3 << 20);
    assertThat(logDirectory).isEmptyDirectory();
  }

  private static void waitForDescriptorCount(Path directory, long expectedCount) throws Exception {
    while (countOpenDescriptors(directory) != expectedCount) {
      Thread.sleep(1);
    }
  }

  private static long countOpenDescriptors(Path directory) throws IOException {
    Path realDirectory = directory.toRealPath();
    long descriptorCount = 0;
    try (DirectoryStream<Path> links = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path link : links) {
        try {
          descriptorCount += Files.readSymbolicLink(link).startsWith(realDirectory) ? 1 : 0;
        } catch (NoSuchFileException _) {
          // Closed since it was listed.
        }
      }
    }
    return descriptorCount;
  }

  @ParameterizedTest
  @CsvSource({"2, 17", "17, 18", "30, 20"})
  void compactionKeepsAFewSegmentsOfRetainedEntries(
      long retainedIndex, long expectedFirstIndex, @TempDir Path directory) throws IOException {
    try (SegmentedLog log = openLog(directory, 1000)) {
      for (long index = 1; index <= 20; index++) {
        log.appendEntry(new TestEntry(1, index, 1000));
      }
      log.retainEntriesAfter(retainedIndex);

      assertThat(log.truncatePrefix(20)).isTrue();

      assertThat(log.getFirstLogIndex()).isEqualTo(expectedFirstIndex);
    }
  }
}
