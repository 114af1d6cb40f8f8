package dev.piton.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blame;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.query.blame.BlameService;
import dev.piton.query.blame.BlameStorage;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Repositories and polling for the cache tests. */
public final class CacheFixtures {
  public static final long MEMORY_BYTES = 64 << 20;
  public static final String DEEP_DIRECTORY = "a/b/c/d/e/f/g/h/i/j/k/l/m/n/o";

  private CacheFixtures() {}

  public static HostCache openHost(Repository upstream) {
    return HostCache.open(upstream, CacheOptions.ofMemory(MEMORY_BYTES));
  }

  public static SharedCache openRegion(InMemoryRepository upstream) {
    return SharedCache.openRegion(upstream, upstream, CacheOptions.ofMemory(MEMORY_BYTES));
  }

  /**
   * Returns {@code fileCount} files in subdirectories of {@code directory}, up to three levels
   * below it.
   */
  public static List<FileEdit> createFiles(String directory, int fileCount) {
    return IntStream.range(0, fileCount)
        .mapToObj(index ->
            FileEdit.writeText(
                directory + "/x" + index % 3 + "/y" + index % 5 + "/z" + index % 2 + "/f" + index,
                directory + index))
        .toList();
  }

  /** Returns every {@code step}th of {@code fileCount} files of 8 KB, in directories of 25. */
  public static List<FileEdit> createLargeFiles(int fileCount, int step, Random random) {
    List<FileEdit> edits = new ArrayList<>();
    for (int index = 0; index < fileCount; index += step) {
      byte[] content = new byte[8000];
      random.nextBytes(content);
      String path = "src/m" + index / 250 + "/p" + index / 25 % 10 + "/f" + index;
      edits.add(
          new FileEdit.Write(RepositoryPath.of(path), new FileEdit.Inline(content), null, null));
    }
    return edits;
  }

  public static Want.Walk createWalk(Tip tip, String... paths) {
    return new Want.Walk(
        tip.changeset(),
        PathSelection.of(Stream.of(paths).map(RepositoryPath::of).toList()),
        Want.Depth.CONTENT);
  }

  public static List<ObjectId> fetchIds(Repository repository, Want... wants) {
    List<ObjectId> ids = new ArrayList<>();
    repository.fetch(
        List.of(wants),
        object -> {
          object.decode();
          ids.add(object.id());
        });
    return ids;
  }

  public static Blame computeBlame(Repository origin, ChangesetId changeset, RepositoryPath path) {
    Map<String, byte[]> records = new ConcurrentHashMap<>();
    return new BlameService(
            origin,
            new BlameStorage() {
              @Override
              public byte[] readRecord(RepositoryPath key, long sequence) {
                return records.get(sequence + " " + key);
              }

              @Override
              public void writeRecord(RepositoryPath key, long sequence, byte[] value) {
                records.put(sequence + " " + key, value);
              }
            })
        .readBlame(changeset, path);
  }

  public static void awaitLatch(CountDownLatch latch) {
    try {
      assertThat(latch.await(30, TimeUnit.SECONDS)).isTrue();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  public static <T> List<T> runConcurrently(int count, IntFunction<T> task) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return IntStream.range(0, count)
          .mapToObj(index -> CompletableFuture.supplyAsync(() -> task.apply(index), executor))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }
}
