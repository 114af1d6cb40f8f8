package dev.piton.sim.run;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ScriptedEdit;
import dev.piton.sim.trace.TraceEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Closed-loop load that gets every JVM compiled before the clock starts. It knows nothing of the
 * trace: it reads a few random directories, and merges files of its own, which it deletes again.
 */
public final class WarmUp {
  private static final int DIRECTORY_COUNT = 24;
  private static final int MAX_DIRECTORY_FILE_COUNT = 150;
  private static final long MAX_DIRECTORY_BYTES = 2_000_000;
  private static final int FILE_SIZE_BYTES = 4000;
  private static final int EDIT_SIZE_BYTES = 200;

  private final JobRunner runner;
  private final List<String> checkoutPaths = new ArrayList<>();
  private final List<String> filePaths = new ArrayList<>();

  private WarmUp(JobRunner runner) {
    this.runner = runner;
  }

  /** Runs one job after another on each host for {@code duration}. */
  public static void runLoad(JobRunner runner, List<SimulatedHost> hosts, Duration duration)
      throws InterruptedException {
    if (duration.isZero()) {
      return;
    }
    runner.prepareHosts(hosts, 0);
    WarmUp warmUp = new WarmUp(runner);
    Repository repository = requireNonNull(hosts.getFirst().getRepository());
    TreeId root = Tasks.retryTransient(repository::readMain).root();
    SplittableRandom random = new SplittableRandom();
    for (int index = 0; index < DIRECTORY_COUNT; index++) {
      warmUp.samplePaths(repository, root, random);
    }
    long endMicros = RunClock.readMicros() + TimeUnit.MICROSECONDS.convert(duration);
    Tasks.runAll(hosts, host -> warmUp.runHost(host, endMicros));
  }

  /** Descends at random to a file, and keeps it and the first job-sized path on the way. */
  private void samplePaths(Repository repository, TreeId root, SplittableRandom random)
      throws InterruptedException {
    RepositoryPath path = RepositoryPath.ROOT;
    boolean hasCheckoutPath = false;
    while (true) {
      RepositoryPath directory = path;
      List<Map.Entry<RepositoryPath, TreeValue>> children =
          Tasks.retryTransient(() -> listChildren(repository, root, directory));
      if (children.isEmpty()) {
        return;
      }
      Map.Entry<RepositoryPath, TreeValue> child = children.get(random.nextInt(children.size()));
      path = child.getKey();
      TreeValue value = child.getValue();
      boolean isSmall =
          value.fileCount() <= MAX_DIRECTORY_FILE_COUNT && value.sizeBytes() <= MAX_DIRECTORY_BYTES;
      if (isSmall && !hasCheckoutPath) {
        hasCheckoutPath = checkoutPaths.add(path.toString());
      }
      if (isSmall && value instanceof TreeValue.File) {
        filePaths.add(path.toString());
      }
    }
  }

  private static List<Map.Entry<RepositoryPath, TreeValue>> listChildren(
      Repository repository, TreeId root, RepositoryPath directory) {
    List<Map.Entry<RepositoryPath, TreeValue>> children = new ArrayList<>();
    Walker.visitWalk(
        repository,
        new Want.Walk(root, PathSelection.of(List.of(directory)), Want.Depth.CHILDREN),
        new Walker.Visitor() {
          @Override
          public void visitEntry(RepositoryPath path, TreeValue value) {
            // Another machine's warm-up deletes its files again.
            if (path.isBelow(directory) && !path.getName().startsWith(".sim-warm-up")) {
              children.add(Map.entry(path, value));
            }
          }
        });
    return children;
  }

  private void runHost(SimulatedHost host, long endMicros) throws InterruptedException {
    SplittableRandom random = new SplittableRandom();
    String ownFile = ".sim-warm-up/%x/src/File.java".formatted(random.nextLong());
    runMerge(
        host,
        new ScriptedEdit(ownFile, ScriptedEdit.Action.ADD, FILE_SIZE_BYTES, random.nextLong()));
    while (RunClock.readMicros() < endMicros) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      int percentile = random.nextInt(100);
      String file = random.nextBoolean() ? ownFile : pickPath(filePaths, ownFile, random);
      if (percentile < 15) {
        runMerge(
            host,
            new ScriptedEdit(
                ownFile, ScriptedEdit.Action.EDIT, EDIT_SIZE_BYTES, random.nextLong()));
      } else if (percentile < 55) {
        runRead(host, percentile < 35 ? Operation.BLAME : Operation.CAT, List.of(file), random);
      } else {
        runRead(
            host,
            Operation.CHECKOUT,
            List.of(
                file, pickPath(checkoutPaths, file, random), pickPath(checkoutPaths, file, random)),
            random);
      }
    }
    runMerge(host, new ScriptedEdit(ownFile, ScriptedEdit.Action.DELETE, 0, 0));
  }

  private static String pickPath(List<String> paths, String fallback, SplittableRandom random) {
    return paths.isEmpty() ? fallback : paths.get(random.nextInt(paths.size()));
  }

  private void runRead(
      SimulatedHost host, Operation operation, List<String> paths, SplittableRandom random) {
    Integer lag = random.nextInt(10) == 0 ? 0 : null;
    runner.runJob(
        host,
        new TraceEvent.Read(0, host.getNumber(), operation, paths, lag, null),
        Phase.WARM_UP,
        RunClock.readMicros());
  }

  private void runMerge(SimulatedHost host, ScriptedEdit edit) {
    runner.runJob(
        host,
        new TraceEvent.Merge(0, host.getNumber(), 0, List.of(edit), null),
        Phase.WARM_UP,
        RunClock.readMicros());
  }
}
