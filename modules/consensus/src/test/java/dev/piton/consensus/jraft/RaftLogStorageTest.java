package dev.piton.consensus.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.TlsOptions;
import dev.piton.consensus.Voter;
import dev.piton.consensus.jraft.workaround.CompactionBarrier;
import dev.piton.consensus.storage.ReplicaStorage;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RaftLogStorageTest {
  private static LogEntry createEntry(long term, long index) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.wrap((term + "/" + index).getBytes(UTF_8)));
    return entry;
  }

  /** Modifies ids as the library's log manager does: a truncation overwrites the last one. */
  @Property(seed = "1", tries = 10)
  void returnsAppendedBytesAcrossTruncationIndexReuseAndCompaction(@ForAll long seed)
      throws IOException {
    var random = new Random(seed);
    Path directory = Files.createTempDirectory("raft-log");
    var options =
        new ReplicatedLogOptions(
            directory,
            "a",
            new InetSocketAddress(0),
            List.of(new Voter("a", "a", 1)),
            new TlsOptions(directory, directory, ""),
            Set.of(),
            ReplicatedLogOptions.DEFAULT_ELECTION_TIMEOUT,
            2000,
            () -> true);
    List<Throwable> failures = new ArrayList<>();
    var expectedTerms = new TreeMap<Long, Long>();
    try (var storage = new ReplicaStorage(options, RaftEntry::decode, failures::add)) {
      var log = new RaftLogStorage(storage.log, new ReadStalls(), new CompactionBarrier());
      for (long term = 1; term <= 12; term++) {
        int truncatedCount = 4 * random.nextInt(5);
        List<LogEntry> entries = new ArrayList<>();
        long index = log.getLastLogIndex();
        for (int count = truncatedCount + 1 + random.nextInt(5); count > 0; count--) {
          entries.add(createEntry(term, ++index));
          expectedTerms.put(index, term);
        }
        log.appendEntries(entries);
        long lastIndexKept = index - truncatedCount;
        log.truncateSuffix(lastIndexKept);
        entries.getLast().getId().setIndex(lastIndexKept);
        expectedTerms.tailMap(lastIndexKept, false).clear();
        if (random.nextInt(4) == 0) {
          long firstIndexKept = random.nextLong(expectedTerms.firstKey(), lastIndexKept + 1);
          log.truncatePrefix(firstIndexKept);
          expectedTerms.headMap(firstIndexKept).clear();
        }
        expectedTerms.forEach((expectedIndex, expectedTerm) -> {
          LogEntry actual = log.getEntry(expectedIndex);
          LogEntry expected = createEntry(expectedTerm, expectedIndex);
          assertThat(actual.getId()).isEqualTo(expected.getId());
          assertThat(actual.getData()).isEqualTo(expected.getData());
          actual.getId().setTerm(0);
        });
      }
    } finally {
      FileOperations.deleteRecursively(directory);
    }
    assertThat(failures).isEmpty();
  }
}
