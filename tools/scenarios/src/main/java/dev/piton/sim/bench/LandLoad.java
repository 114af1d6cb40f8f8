package dev.piton.sim.bench;

import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.run.LoadDriver;
import dev.piton.sim.run.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writers that each rewrite their own 1 KB files at depth 10, one file per change. It keeps only
 * sums of hashes, so its memory does not grow with the duration.
 */
final class LandLoad {
  private static final int FILE_BYTES = 1024;
  private static final int LINE_BYTES = 64;
  private static final int FILES_PER_WRITER = 16;
  static final int GROUP_COUNT = 16;

  private final LandTarget target;
  private final String directory;
  private final long[] editCounts;
  private final AcknowledgedLands acknowledgedLands = new AcknowledgedLands();
  private final Map<String, Long> fileHashes = new ConcurrentHashMap<>();

  /** {@code directory} is a top-level directory that main does not have yet. */
  LandLoad(LandTarget target, String directory, int writerCount) {
    this.target = target;
    this.directory = directory;
    editCounts = new long[writerCount];
  }

  static String formatGroupPath(String directory, int groupIndex) {
    return directory + "/group" + groupIndex;
  }

  /** Writes each file once. */
  void writeAllFiles() throws InterruptedException {
    Tasks.runAll(
        IntStream.range(0, editCounts.length).boxed().toList(),
        editCounts.length,
        writerIndex -> {
          for (int index = 0; index < FILES_PER_WRITER; index++) {
            landNextEdit(writerIndex, Long.MAX_VALUE);
          }
        });
  }

  /** Returns a load of further edits of the same files, for {@code nextTarget}. */
  LandLoad continueOn(LandTarget nextTarget) {
    LandLoad next = new LandLoad(nextTarget, directory, editCounts.length);
    System.arraycopy(editCounts, 0, next.editCounts, 0, editCounts.length);
    return next;
  }

  AcknowledgedLands getAcknowledgedLands() {
    return acknowledgedLands;
  }

  LoadDriver.Result runLoop(Duration duration) throws IOException, InterruptedException {
    return LoadDriver.runClosedLoop(editCounts.length, duration, this::landNextEdit);
  }

  /** Returns lands per second, which count only once {@link #checkMain} has passed. */
  Figure measureRate(String method, Duration duration) throws IOException, InterruptedException {
    return measureRate(method, duration, null);
  }

  /** With an {@code offeredRate}, lands are due at that rate instead of back to back. */
  Figure measureRate(String method, Duration duration, @Nullable Integer offeredRate)
      throws IOException, InterruptedException {
    RateTimeline timeline = new RateTimeline(duration);
    LoadDriver.Step step =
        (writerIndex, deadlineNanos) -> {
          boolean hasLanded = landNextEdit(writerIndex, deadlineNanos);
          if (hasLanded) {
            timeline.addAcknowledgement();
          }
          return hasLanded;
        };
    LoadDriver.Result loop =
        offeredRate == null
            ? LoadDriver.runClosedLoop(editCounts.length, duration, step)
            : LoadDriver.runOpenLoop(editCounts.length, offeredRate, duration, step);
    Map<String, Double> details = Figure.describeLatencies(loop.latencies());
    details.putAll(timeline.getDetails());
    details.put("writers", (double) editCounts.length);
    details.put("seconds", loop.seconds());
    return Figure.of(method, loop.getRatePerSecond(), details);
  }

  Figure measureCheckedRate(String method, Duration duration)
      throws IOException, InterruptedException {
    Figure figure = measureRate(method, duration);
    checkMain();
    return figure;
  }

  boolean landNextEdit(int writerIndex, long deadlineNanos)
      throws IOException, InterruptedException {
    long editIndex = editCounts[writerIndex]++;
    String key = directory + "-" + writerIndex + "-" + editIndex;
    String path =
        formatGroupPath(directory, writerIndex % GROUP_COUNT)
            + "/module"
            + writerIndex
            + "/src/main/java/com/example/app/File"
            + editIndex % FILES_PER_WRITER
            + ".java";
    byte[] content = generateContent(ContentDigest.hashText(key));
    String receipt =
        target.landEdit(new LandTarget.Edit(writerIndex, key, path, content), deadlineNanos);
    if (receipt == null) {
      return false;
    }
    acknowledgedLands.addReceipt(receipt);
    fileHashes.put(
        path,
        ContentDigest.hashFile(path, ContentDigest.Mode.FILE, ContentDigest.hashContent(content)));
    return true;
  }

  /** Checks every land so far against main. */
  void checkMain() throws IOException, InterruptedException {
    acknowledgedLands.checkMain(target);
    long expectedDigest = fileHashes.values().stream().mapToLong(Long::longValue).sum();
    if (target.movesMain()
        && !fileHashes.isEmpty()
        && target.digestDirectory(directory) != expectedDigest) {
      throw new IOException(
          "directory=" + directory + " at main's tip differs from the last acknowledged contents");
    }
  }

  private static byte[] generateContent(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] content = new byte[FILE_BYTES];
    for (int index = 0; index < FILE_BYTES; index++) {
      content[index] = (byte) ((index + 1) % LINE_BYTES == 0 ? '\n' : 'a' + random.nextInt(16));
    }
    return content;
  }
}
