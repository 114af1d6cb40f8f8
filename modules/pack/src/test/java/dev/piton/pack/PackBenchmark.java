package dev.piton.pack;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Repository;
import dev.piton.client.PitonClient;
import dev.piton.io.FileOperations;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Packs the history that PITON_URL serves, and prints sizes and read costs. It holds that history
 * in memory. journal/packs.md has its command and results.
 */
public final class PackBenchmark {
  private static final int THREAD_COUNT = 8;
  private static final long CACHE_BYTES = 256 << 20;

  private final Map<ObjectId, StoredObject> objects = new ConcurrentHashMap<>();
  private final Repository repository;
  private final Path directory;
  private final List<TreeId> roots;

  private PackBenchmark(Repository repository, Path directory) {
    this.repository = repository;
    this.directory = directory;
    roots =
        LongStream.rangeClosed(0, repository.readMain().sequence())
            .parallel()
            .mapToObj(
                sequence -> repository.readChangeset(repository.resolveSequence(sequence)).root())
            .toList();
  }

  /** The arguments are an empty directory, and then counts of changesets to pack together. */
  public static void main(String[] arguments) throws IOException {
    try (PitonClient client =
        PitonClient.connect(System.getenv("PITON_URL"), System.getenv("PITON_TOKEN"))) {
      PackBenchmark benchmark = new PackBenchmark(client, Path.of(arguments[0]));
      List<PackItem> items = benchmark.listItems();
      for (String argument : List.of(arguments).subList(1, arguments.length)) {
        benchmark.measurePacks(items, Integer.parseInt(argument));
      }
    }
  }

  /** Returns each tree and blob once, in the order in which main added them. */
  private List<PackItem> listItems() {
    Set<ObjectId> seenIds = new HashSet<>();
    List<PackItem> items =
        IntStream.range(1, roots.size())
            .parallel()
            .mapToObj(sequence -> listItems(roots.get(sequence - 1), sequence))
            .toList()
            .stream()
            .flatMap(List::stream)
            .filter(item -> seenIds.add(item.id()))
            .toList();
    items.parallelStream().forEach(item -> readObject(item.id()));
    System.out.printf(
        "changesets=%d objects=%d raw_mb=%.1f loose_mb=%.1f%n",
        roots.size() - 1,
        items.size(),
        items.stream().mapToLong(item -> readObject(item.id()).getSizeBytes()).sum() / 1e6,
        items.stream().mapToLong(item -> readObject(item.id()).encoded().length).sum() / 1e6);
    return items;
  }

  private List<PackItem> listItems(TreeId base, int sequence) {
    List<PackItem> items = new ArrayList<>();
    ObjectDiff.listObjects(this::readObject, base, roots.get(sequence), sequence, items::add);
    return items;
  }

  private StoredObject readObject(ObjectId id) {
    StoredObject object = objects.get(id);
    if (object == null) {
      object = repository.readObject(id);
      objects.put(id, object);
    }
    return object;
  }

  private void measurePacks(List<PackItem> items, int changesetCount) throws IOException {
    Path output = Files.createTempDirectory(directory, "packs");
    Map<Long, List<PackItem>> groups =
        items.stream()
            .collect(
                Collectors.groupingBy(
                    item -> item.sequence() / changesetCount, TreeMap::new, Collectors.toList()));
    List<Path> indexFiles = new ArrayList<>();
    Duration startCpu = readCpuTime();
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (List<PackItem> group : groups.values()) {
        try (var writer =
            new PackSetWriter(
                output, "set" + indexFiles.size(), PackSetWriter.DEFAULT_PACK_BYTES, threads)) {
          for (PackItem item : group.stream().sorted(PackItem.ORDER).toList()) {
            writer.addObject(readObject(item.id()));
          }
          indexFiles.add(writer.finish());
        }
      }
    }
    System.out.printf(
        "changesets_per_set=%d pack_mb=%.1f index_mb=%.1f write_s=%.1f write_cpu_s=%.1f%n",
        changesetCount,
        sumFileBytes(output, ".pack") / 1e6,
        sumFileBytes(output, ".index") / 1e6,
        (System.nanoTime() - startNanos) / 1e9,
        readCpuTime().minus(startCpu).toMillis() / 1e3);
    List<PackItem> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, new Random(1));
    measureReads("random", indexFiles, 0, shuffled.subList(0, Math.min(2000, items.size())));
    measureReads(
        "in time order",
        indexFiles,
        CACHE_BYTES,
        items.subList(items.size() * 9 / 10, items.size()));
    List<PackItem> revision = listItems(Tree.EMPTY_ID, roots.size() * 3 / 4);
    revision.sort(PackItem.ORDER);
    measureReads("old revision", indexFiles, CACHE_BYTES, revision);
    FileOperations.deleteRecursively(output);
  }

  /** Reads on one thread, from the newest set first, and compares each object with its source. */
  private void measureReads(
      String pattern, List<Path> indexFiles, long cacheBytes, List<PackItem> items)
      throws IOException {
    FrameCache cache = new FrameCache(cacheBytes);
    List<PackSet> sets = new ArrayList<>();
    for (Path file : indexFiles.reversed()) {
      sets.add(PackSet.open(file, cache));
    }
    long[] nanos = new long[items.size()];
    for (int index = 0; index < items.size(); index++) {
      ObjectId id = items.get(index).id();
      long startNanos = System.nanoTime();
      StoredObject object = null;
      for (int setIndex = 0; object == null; setIndex++) {
        object = sets.get(setIndex).findObject(id);
      }
      nanos[index] = System.nanoTime() - startNanos;
      assertThat(object.decode()).isEqualTo(readObject(id).decode());
    }
    Arrays.sort(nanos);
    System.out.printf(
        "  %s: objects=%d frame_reads=%d kb_per_frame=%.0f mean_ms=%.3f p99_ms=%.2f%n",
        pattern,
        items.size(),
        cache.getReadCount(),
        cache.getReadBytes() / 1e3 / cache.getReadCount(),
        LongStream.of(nanos).average().orElseThrow() / 1e6,
        nanos[nanos.length * 99 / 100] / 1e6);
  }

  private static long sumFileBytes(Path directory, String suffix) throws IOException {
    return FileOperations.listDirectory(directory).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  private static Duration readCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
