package dev.piton.cache.fetch;

import static dev.piton.cache.CacheFixtures.createLargeFiles;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.cache.CacheFixtures.openHost;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.HostCache;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a fetch sends upstream, and what it holds while it waits. */
class FetchMemoryTest {
  private final List<Long> requestPathLengths = new ArrayList<>();
  private int openStreamCount;

  private final InMemoryRepository origin =
      new InMemoryRepository() {
        @Override
        public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
          requestPathLengths.add(
              wants.stream()
                  .flatMap(want ->
                      want instanceof Want.Walk walk
                          ? walk.paths().toPaths().stream()
                          : Stream.of())
                  .mapToLong(path -> path.toString().length())
                  .sum());
          openStreamCount++;
          try {
            super.fetch(wants, sink);
          } finally {
            openStreamCount--;
          }
        }
      };

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 40})
  void requestsForManyPathsOfWideDirectoryAreBounded(int cachedFileCount) {
    String[] paths =
        IntStream.range(0, 12_000)
            .mapToObj(index -> "wide/" + index + "n".repeat(200))
            .toArray(String[]::new);
    Tip tip =
        origin.landFiles(Stream.of(paths).map(path -> FileEdit.writeText(path, path)).toList());
    try (HostCache host = openHost(origin)) {
      for (int index = 0; index < cachedFileCount; index++) {
        fetchIds(host, createWalk(tip, paths[index * 293]));
      }
      Want walk = createWalk(tip, paths);
      var expected = fetchIds(origin, walk);
      requestPathLengths.clear();

      assertThat(fetchIds(host, walk)).isEqualTo(expected);
      assertThat(requestPathLengths).allMatch(length -> length <= 1 << 20).hasSizeLessThan(20);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1 << 20, 64 << 20})
  void fetchWaitsForCapacityWithoutAnUpstreamStream(long cacheBytes) {
    Random random = new Random(cacheBytes);
    Want walk = createWalk(origin.landFiles(createLargeFiles(600, 1, random)), "src");
    var expected = fetchIds(origin, walk);
    List<Integer> openCountsAtWaits = new ArrayList<>();
    RequestContext context =
        new RequestContext() {
          private int remainingCheckCount = 10;

          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public boolean isWaitDue() {
            return openCountsAtWaits.size() < 8 && --remainingCheckCount < 0;
          }

          @Override
          public void awaitCapacity() {
            openCountsAtWaits.add(openStreamCount);
            remainingCheckCount = random.nextInt(100);
          }
        };

    try (HostCache host = HostCache.open(origin, CacheOptions.ofMemory(cacheBytes))) {
      assertThat(
              ScopedValue.where(RequestContext.CURRENT, context).call(() -> fetchIds(host, walk)))
          .isEqualTo(expected);
    }
    assertThat(openCountsAtWaits).hasSize(8).containsOnly(0);
  }
}
