package dev.piton.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.JobScheduler;
import dev.piton.api.JobScheduler.Job;
import dev.piton.api.ObjectSource;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.PathHash;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefetcherTest {
  private static final long BATCH_BYTES = 8 << 20;

  /** It has enough cores to pause no job. */
  private final JobScheduler scheduler = new JobScheduler(Integer.MAX_VALUE, () -> 0);

  private final Job job = scheduler.beginMountJob(100 * BATCH_BYTES);

  private static Want createWalk(String path) {
    return new Want.Walk(createTreeId(path), PathSelection.ALL, Want.Depth.CONTENT);
  }

  /** Returns directories that each fill one batch. */
  private static Map<RepositoryPath, TreeValue> createValues(String prefix, int count) {
    Map<RepositoryPath, TreeValue> values = new LinkedHashMap<>();
    for (int index = 0; index < count; index++) {
      values.put(
          RepositoryPath.of(prefix + index),
          new TreeValue.Directory(createTreeId(prefix + index), 0, BATCH_BYTES));
    }
    return values;
  }

  private static TreeId createTreeId(String name) {
    return new TreeId(Digest.compute(name.getBytes(UTF_8)));
  }

  private static long addDirectory(NodeTable nodes, String path, long parentId) {
    return nodes.acquireNode(
        new Node(
            Node.Type.DIRECTORY,
            PathHash.of(RepositoryPath.of(path)),
            createTreeId(path).digest(),
            null,
            BATCH_BYTES,
            parentId));
  }

  /** Returns a root of 4 directories, each too large for a batch, with 10 small ones in each. */
  private static TreeId landLargeDirectories(InMemoryRepository repository) {
    List<FileEdit> edits = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      edits.add(
          FileEdit.writeText("d%d/e%d/file".formatted(index / 10, index), "x".repeat(1 << 20)));
    }
    return repository.landFiles(edits).root();
  }

  @Test
  void largeDirectoryIsDividedAfterOneFetchOfItsTrees() {
    InMemoryRepository repository = new InMemoryRepository();
    TreeId root = landLargeDirectories(repository);
    List<Want> loads = new ArrayList<>();
    List<String> paths = new ArrayList<>();
    FetchBatch.splitItems(
        recordLoads(repository, loads),
        List.of(
            new FetchBatch.Item(
                RepositoryPath.ROOT, PathHash.ROOT, repository.readTree(root).toDirectory(root))),
        (path, _) -> !path.equals(PathHash.of(RepositoryPath.of("d1"))),
        batch -> batch.paths.forEach(path -> paths.add(path.toString())));

    assertThat(loads).containsExactly(new Want.Walk(root, PathSelection.ALL, Want.Depth.TREES));
    assertThat(paths)
        .hasSize(30)
        .doesNotHaveDuplicates()
        .allMatch(path -> path.matches("d[023]/e\\d+"));
  }

  @ParameterizedTest
  @ValueSource(ints = {FuseRequest.LOOKUP, FuseRequest.READDIRPLUS})
  void missInDirectoryFetchesTheTreesBelowIt(int opcode) throws IOException {
    NodeTable nodes = new NodeTable(Arena.ofAuto().allocate(1 << 20, Long.BYTES));
    List<Want> loads = new ArrayList<>();
    long nodeId = addDirectory(nodes, "d", Node.ROOT_ID);
    new Prefetcher(recordLoads(new InMemoryRepository(), loads))
        .fetchAround(nodes, new FuseRequest(opcode, 1, nodeId, 1, ByteBuffer.allocate(40)), job);

    assertThat(loads)
        .containsExactly(new Want.Walk(createTreeId("d"), PathSelection.ALL, Want.Depth.TREES));
  }

  private static ObjectSource recordLoads(ObjectSource source, List<Want> loads) {
    return new ObjectSource() {
      @Override
      public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
        source.fetch(wants, sink);
      }

      @Override
      public void loadAhead(List<Want> wants) {
        loads.addAll(wants);
      }
    };
  }

  @Test
  void batchOfSmallerJobOvertakesQueuedBatches() throws InterruptedException {
    BlockingQueue<List<Want>> startedFetches = new LinkedBlockingQueue<>();
    Semaphore responses = new Semaphore(0);
    Prefetcher prefetcher =
        new Prefetcher((wants, _) -> {
          startedFetches.add(wants);
          responses.acquireUninterruptibly();
        });
    try {
      prefetcher.startPathFetch(createValues("large", 8), "scope", job, _ -> {}).join();
      for (int index = 0; index < Prefetcher.THREAD_COUNT; index++) {
        var _ = startedFetches.take();
      }
      Job smaller = scheduler.beginMountJob(BATCH_BYTES);
      prefetcher.startPathFetch(createValues("small", 1), "scope", smaller, _ -> {}).join();

      responses.release();

      assertThat(startedFetches.take()).containsExactly(createWalk("small0"));
    } finally {
      responses.release(8);
    }
  }

  @Test
  void missRunsTheQueuedBatchThatHasIt() throws IOException, InterruptedException {
    Want queuedWalk = createWalk("d5");
    NodeTable nodes = new NodeTable(Arena.ofAuto().allocate(1 << 20, Long.BYTES));
    long nodeId = addDirectory(nodes, "d5/child", addDirectory(nodes, "d5", Node.ROOT_ID));
    CompletableFuture<Void> end = new CompletableFuture<>();
    BlockingQueue<List<Want>> finishedFetches = new LinkedBlockingQueue<>();
    Prefetcher prefetcher =
        new Prefetcher((wants, _) -> {
          // The earlier batches occupy every thread.
          if (!wants.contains(queuedWalk)) {
            end.join();
          }
          finishedFetches.add(wants);
        });
    try {
      prefetcher.startPathFetch(createValues("d", 6), "scope", job, _ -> {}).join();
      prefetcher.fetchAround(
          nodes, new FuseRequest(FuseRequest.LOOKUP, 1, nodeId, 1, ByteBuffer.allocate(1)), job);

      assertThat(finishedFetches.take()).containsExactly(queuedWalk);
    } finally {
      end.complete(null);
    }
  }

  @Test
  void chunksOfLargeFilesAreFetched() {
    InMemoryRepository repository = new InMemoryRepository();
    List<FileEdit> edits = new ArrayList<>();
    for (int index = 0; index < 7; index++) {
      edits.add(FileEdit.writeText("assets/" + index, Integer.toString(index).repeat(1_500_000)));
    }
    TreeId root = repository.landFiles(edits).root();
    List<Want> loads = new ArrayList<>();
    ObjectSource objects = recordLoads(repository, loads);

    FetchBatch.splitItems(
        objects,
        List.of(
            new FetchBatch.Item(
                RepositoryPath.ROOT, PathHash.ROOT, repository.readTree(root).toDirectory(root))),
        (_, _) -> true,
        batch -> batch.loadObjects(objects));

    assertThat(loads).filteredOn(want -> want instanceof Want.Single(BlobId _)).hasSize(14);
  }
}
