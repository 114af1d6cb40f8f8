package dev.piton.cache.objects;

import static dev.piton.cache.CacheFixtures.MEMORY_BYTES;
import static dev.piton.cache.CacheFixtures.createFiles;
import static dev.piton.cache.CacheFixtures.createLargeFiles;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.testing.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Repository;
import dev.piton.api.Want;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.HostCache;
import dev.piton.io.FileOperations;
import dev.piton.model.ObjectFrames;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
  @TempDir Path directory;
  private final InMemoryRepository origin = new InMemoryRepository();
  private final Want walk = createWalk(origin.landFiles(createFiles("src", 200)), "src");

  @Test
  void servesFromDiskAfterARestart() {
    assertThat(countRequestsOfOneRun()).isEqualTo(1);
    assertThat(countRequestsOfOneRun()).isZero();
  }

  @Property(tries = 12, seed = "6")
  void recoversFromDamageToAnyFile(@ForAll long seed) throws Exception {
    Random random = new Random(seed);
    directory = Files.createTempDirectory("disk-cache");
    countRequestsOfOneRun();
    List<Path> files = listFiles();
    Path file = files.get(random.nextInt(files.size()));
    byte[] bytes = Files.readAllBytes(file);
    for (int count = 0; count < 20 && bytes.length > 0; count++) {
      bytes[random.nextInt(bytes.length)] ^= 0x55;
    }
    Files.write(file, bytes);

    waitUntil(() -> countRequestsOfOneRun() == 0);

    for (Path remaining : listFiles()) {
      Files.delete(remaining);
    }
    Files.delete(directory);
  }

  @Test
  void damageThatKeepsTheChecksumIsFetchedAgain() throws IOException {
    countRequestsOfOneRun();
    Path segment = directory.resolve("1.frames");
    byte[] bytes = Files.readAllBytes(segment);
    int offset = new String(bytes, ISO_8859_1).indexOf("src123");
    // Adding the CRC32C polynomial to a message leaves its checksum unchanged.
    byte[] polynomial = HexFormat.of().parseHex("f176ec0501");
    for (int index = 0; index < polynomial.length; index++) {
      bytes[offset + index] ^= polynomial[index];
    }
    Files.write(segment, bytes);

    try (CacheRepository host =
        HostCache.open(origin, new CacheOptions(MEMORY_BYTES, directory, 1 << 30))) {
      assertThat(readContents(host)).isEqualTo(readContents(origin));
      assertThat(host.getStatus().upstreamRequests()).isPositive();
    }
  }

  @Property(tries = 30, seed = "7")
  void failedReadWithinABatchLeavesTheResponseWhole(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    Path cacheDirectory = Files.createTempDirectory("disk-cache");
    // Segments of 256 KiB, so that a batch has parts of several.
    CacheOptions options = new CacheOptions(1 << 20, cacheDirectory, 16 << 20);
    Want first = createWalk(origin.landFiles(createLargeFiles(200, 1, random)), "src");
    Want second = createWalk(origin.landFiles(createLargeFiles(200, 31, random)), "src");
    try (CacheRepository host = HostCache.open(origin, options)) {
      fetchIds(host, first);
      fetchIds(host, second);
    }
    try (CacheRepository host = HostCache.open(origin, options)) {
      List<Path> segments =
          FileOperations.listDirectory(cacheDirectory).stream()
              .filter(file -> file.toString().endsWith(".frames"))
              .sorted()
              .toList();
      Path damaged = segments.get(random.nextInt(segments.size()));
      try (FileChannel file = FileChannel.open(damaged, StandardOpenOption.WRITE)) {
        file.truncate(random.nextLong(file.size()));
      }

      assertThat(fetchResponse(host, second)).isEqualTo(fetchResponse(origin, second));
    }
    FileOperations.deleteRecursively(cacheDirectory);
  }

  private static byte[] fetchResponse(Repository repository, Want want) {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    repository.fetch(
        List.of(want),
        new ObjectFrames.Sink() {
          @Override
          public void accept(StoredObject object) {
            byte[] frame = new byte[ObjectFrames.HEADER_BYTES + object.encoded().length];
            ObjectFrames.writeFrame(object, frame, 0);
            acceptFrames(frame, frame.length);
          }

          @Override
          public void acceptFrames(byte[] frames, int length) {
            response.write(frames, 0, length);
          }
        });
    return response.toByteArray();
  }

  private List<String> readContents(Repository repository) {
    List<String> contents = new ArrayList<>();
    repository.fetch(
        List.of(walk),
        object -> contents.add(new String(repository.decodeContent(object), ISO_8859_1)));
    return contents;
  }

  private long countRequestsOfOneRun() {
    try (CacheRepository host =
        HostCache.open(origin, new CacheOptions(MEMORY_BYTES, directory, 1 << 30))) {
      assertThat(fetchIds(host, walk)).isEqualTo(fetchIds(origin, walk));
      return host.getStatus().upstreamRequests();
    }
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
