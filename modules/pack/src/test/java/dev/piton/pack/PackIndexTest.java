package dev.piton.pack;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackIndexTest {
  /** With few distinct prefixes, a run of equal ones spans blocks. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 50, 5000})
  void findsEveryEntryOfAPrefix(int prefixCount, @TempDir Path directory) throws IOException {
    Random random = new Random(prefixCount);
    long[] prefixes = random.longs(prefixCount).toArray();
    int blockSize = PackIndex.BLOCK_ENTRY_COUNT;
    for (int entryCount : List.of(1, blockSize - 1, blockSize, blockSize + 1, 8 * blockSize)) {
      List<PackIndex.Entry> entries = new ArrayList<>();
      for (int index = 0; index < entryCount; index++) {
        entries.add(
            new PackIndex.Entry(
                prefixes[random.nextInt(prefixCount)],
                random.nextInt(1 << 16),
                random.nextInt(1 << 16),
                random.nextInt(1 << 16)));
      }
      Map<Long, List<PackIndex.Entry>> expected =
          entries.stream().collect(Collectors.groupingBy(PackIndex.Entry::prefix));
      Path file = directory.resolve("index");
      try (OutputStream output = Files.newOutputStream(file)) {
        PackIndex.writeIndex(output, List.of(), entries);
      }

      PackIndex index = PackIndex.open(file);
      for (long prefix : prefixes) {
        assertThat(index.findEntries(prefix)).isEqualTo(expected.getOrDefault(prefix, List.of()));
      }
      // The padding of the last block is zeros.
      assertThat(index.findEntries(0)).isEmpty();
      assertThat(index.findEntries(-1)).isEmpty();
    }
  }
}
