package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.landOnBase;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Tip;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileListWriter;
import dev.piton.model.FileMode;
import dev.piton.model.ObjectKind;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures lands per second on three stores in one process, without HTTP. Each writer replaces one
 * 1 KB file at depth 10 at a time, on its previous changeset, while one reader follows the feed.
 *
 * <p>Arguments: an empty directory, the writer count, the seconds to run, the repository's file
 * count, and the file count of a large change that lands every second (0 for none).
 */
final class LandBenchmark {
  private static final int[] FAN_OUTS = {24, 12, 2, 1, 1, 1, 2, 3, 3};
  private static final int WARMUP_SECONDS = 8;

  private final Store leader;
  private final int fileCount;
  private final Queue<Long> latenciesNanos = new ConcurrentLinkedQueue<>();
  private volatile boolean isRunning = true;

  private LandBenchmark(Store leader, int fileCount) {
    this.leader = leader;
    this.fileCount = fileCount;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    int[] numbers = Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    try (RaftCluster cluster =
        new RaftCluster(directory, ReplicatedLogOptions.DEFAULT_SNAPSHOT_THRESHOLD_BYTES)) {
      String leaderId = cluster.awaitLeaderId();
      LandBenchmark benchmark = new LandBenchmark(cluster.getStore(leaderId), numbers[2]);
      benchmark.importFiles();
      benchmark.runLoad(numbers[0], numbers[1], numbers[3]);
      Tip tip = benchmark.leader.readMain();
      cluster
          .getStores()
          .forEach((nodeId, store) ->
              System.out.println(
                  nodeId + " lags by " + (tip.sequence() - store.readRecentTip().sequence())));
      for (Store store : cluster.getStores().values()) {
        assertThat(store.awaitTip(tip.sequence() - 1, Duration.ofMinutes(1))).isEqualTo(tip);
      }
      assertThat(cluster.getFatalErrors()).isEmpty();
      System.out.println(benchmark.leader.getStatus());
      cluster.stopStore(leaderId);
      try (Stream<Path> files =
          Files.walk(directory.resolve(leaderId).resolve("database/current"))) {
        System.out.println(
            "database bytes per land: "
                + files.mapToLong(file -> file.toFile().length()).sum() / tip.sequence());
      }
    }
  }

  private static RepositoryPath createPath(int fileIndex) {
    StringBuilder path = new StringBuilder();
    int remainder = fileIndex;
    for (int fanOut : FAN_OUTS) {
      path.append("directory").append(remainder % fanOut).append('/');
      remainder /= fanOut;
    }
    return RepositoryPath.of(path + "SourceFile" + remainder + ".java");
  }

  private static FileEdit createEdit(RepositoryPath path, Random random) {
    byte[] content = new byte[1024];
    for (int index = 0; index < content.length; index++) {
      content[index] = (byte) (index % 64 == 63 ? '\n' : 'a' + random.nextInt(26));
    }
    return new FileEdit.Write(path, new FileEdit.Inline(content), null, null);
  }

  private void importFiles() {
    StoredObject blob = StoredObject.create(ObjectKind.BLOB, "text\n".getBytes(UTF_8));
    TreeValue file = new TreeValue.File(FileMode.FILE, BlobRef.of(blob));
    Consumer<StoredObject> sink = object -> leader.putObjects(ADMIN, List.of(object));
    sink.accept(blob);
    FileListWriter writer = new FileListWriter(sink);
    IntStream.range(0, fileCount)
        .mapToObj(LandBenchmark::createPath)
        .sorted()
        .forEach(path -> writer.addFile(new FileChange(path, file, null)));
    ImportedCommit commit =
        new ImportedCommit(Changeset.GENESIS.description(), writer.finishList());
    long startNanos = System.nanoTime();
    LandResult result =
        leader.land(
            ADMIN, new LandRequest.OfImport("import", Changeset.GENESIS_ID, List.of(commit)));
    assertThat(result).isInstanceOf(LandResult.Landed.class);
    System.out.printf(
        "imported %d files in %d ms%n", fileCount, (System.nanoTime() - startNanos) / 1_000_000);
  }

  private void runLoad(int writerCount, int seconds, int largeFileCount)
      throws InterruptedException {
    ChangesetId base = leader.readMain().changeset();
    Thread feedReader =
        Thread.startVirtualThread(
            () -> assertFailsWith(ErrorCode.UNAVAILABLE, () -> leader.streamFeed(1, _ -> {})));
    List<Thread> writers = new ArrayList<>();
    IntStream.range(0, writerCount)
        .forEach(index ->
            writers.add(Thread.startVirtualThread(() -> runWriter(index, writerCount, base))));
    Thread.sleep(Duration.ofSeconds(WARMUP_SECONDS));
    if (largeFileCount > 0) {
      writers.add(Thread.startVirtualThread(() -> runLargeWriter(largeFileCount, base)));
    }
    latenciesNanos.clear();
    long startCpuNanos = getCpuNanos();
    Thread.sleep(Duration.ofSeconds(seconds));
    long[] latencies = latenciesNanos.stream().mapToLong(Long::longValue).sorted().toArray();
    System.out.printf(
        "%d lands/s, p50 %.1f ms, p99 %.1f ms, max %.0f ms, CPU %d us per land%n",
        latencies.length / seconds,
        latencies[latencies.length / 2] / 1e6,
        latencies[(int) (latencies.length * 0.99)] / 1e6,
        latencies[latencies.length - 1] / 1e6,
        (getCpuNanos() - startCpuNanos) / 1000 / latencies.length);
    isRunning = false;
    for (Thread writer : writers) {
      writer.join();
    }
    feedReader.interrupt();
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private void runWriter(int writerIndex, int writerCount, ChangesetId firstBase) {
    Random random = new Random(writerIndex);
    ChangesetId base = firstBase;
    while (isRunning) {
      FileEdit edit =
          createEdit(
              createPath(random.nextInt(fileCount / writerCount) * writerCount + writerIndex),
              random);
      long startNanos = System.nanoTime();
      base = ((LandResult.Landed) landOnBase(leader, base, edit)).changeset();
      latenciesNanos.add(System.nanoTime() - startNanos);
    }
  }

  private void runLargeWriter(int largeFileCount, ChangesetId base) {
    for (int round = 0; isRunning; round++) {
      String prefix = "large" + round + "/";
      FileEdit[] edits =
          IntStream.range(0, largeFileCount)
              .mapToObj(index -> writeText(prefix + "d" + index / 5 + "/f" + index, prefix + index))
              .toArray(FileEdit[]::new);
      long startNanos = System.nanoTime();
      assertThat(landOnBase(leader, base, edits)).isInstanceOf(LandResult.Landed.class);
      System.out.printf(
          "landed %d files in %d ms%n",
          largeFileCount, (System.nanoTime() - startNanos) / 1_000_000);
      Deadline.after(Duration.ofSeconds(1)).sleepUntilExpired();
    }
  }
}
