package dev.piton.sim.bench;

import static java.util.Objects.requireNonNull;

import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.report.LatencyRecorder;
import dev.piton.sim.run.CheckoutInspector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Times whole processes that write a job's files into a new directory. Not thread-safe. */
final class CheckoutBenchmark {
  /** Few enough that a host with default settings keeps them all. */
  static final int JOB_COUNT = 10;

  /** Compiles the host's and the client's code, which a long-running machine has done. */
  private static final int WARM_UP_CHECKOUTS_PER_SAMPLE = 4;

  /** The arguments are the mirror and the directories. The archives run in parallel. */
  private static final String MIRROR_SCRIPT =
      """
      mirror=$1; shift
      git -C "$mirror" fetch -q origin +refs/heads/main:refs/heads/main || exit
      for path; do git -C "$mirror" archive --prefix="$path/" "main:$path" | tar x & done
      wait
      """;

  /** The arguments are the origin's URL, its upload-pack command and the directories. */
  private static final String SPARSE_CLONE_SCRIPT =
      """
      set -e; url=$1; server=$2; shift 2
      git clone -q --depth 1 --filter=blob:none --no-checkout -u "$server" -c "remote.origin.uploadpack=$server" "$url" .
      git sparse-checkout set --cone --sparse-index --skip-checks -- "$@"
      git checkout -q main
      """;

  /**
   * {@code isExact} is false if the method also writes files outside the job's directories. {@code
   * targetPath} receives the files, and is relative to the command's empty working directory.
   */
  record Method(
      String name,
      Commands commands,
      boolean isExact,
      String targetPath,
      Function<CheckoutJob, List<String>> commandFactory) {}

  private final Path jobDirectory;

  /** Outputs stay in {@code jobDirectory}: deleting files slows the creation of the next ones. */
  CheckoutBenchmark(Path jobDirectory) {
    this.jobDirectory = jobDirectory;
  }

  /**
   * Returns the median of the first of {@code pitonMethods} against the others' and its peers'. The
   * methods alternate on the same jobs.
   */
  Comparison compareMethods(
      List<Method> pitonMethods, GitOrigin origin, List<CheckoutJob> jobs, int sampleCount)
      throws IOException, InterruptedException {
    List<Method> methods = new ArrayList<>(pitonMethods);
    methods.addAll(
        List.of(
            createMirrorMethod(origin),
            createSparseCloneMethod(origin, "git-upload-pack"),
            createTarMethod(origin, jobs)));
    for (int index = 0;
        index < Math.max(jobs.size(), WARM_UP_CHECKOUTS_PER_SAMPLE * sampleCount);
        index++) {
      for (Method method : index < Math.min(jobs.size(), sampleCount) ? methods : pitonMethods) {
        timeCheckout(method, jobs.get(index % jobs.size()));
      }
    }
    List<LatencyRecorder> latencies = methods.stream().map(_ -> new LatencyRecorder()).toList();
    List<Integer> order = new ArrayList<>(IntStream.range(0, methods.size()).boxed().toList());
    Random random = new Random(1);
    for (int sample = 0; sample < sampleCount; sample++) {
      Collections.shuffle(order, random);
      for (int index : order) {
        latencies
            .get(index)
            .addNanos(timeCheckout(methods.get(index), jobs.get(sample % jobs.size())));
      }
    }
    List<BenchmarkReport.Figure> figures =
        order.stream()
            .sorted()
            .map(index -> Figure.ofMedian(latencies.get(index), methods.get(index).name()))
            .toList();
    return Comparison.of(
        "checkout_process", "p50 ms", figures.getFirst(), figures.subList(1, figures.size()));
  }

  /** Returns the duration in nanoseconds, after checking the files. */
  long timeCheckout(Method method, CheckoutJob job) throws IOException, InterruptedException {
    Path workingDirectory = Files.createTempDirectory(jobDirectory, method.name());
    long durationNanos =
        method
            .commands()
            .runCommand(workingDirectory, method.commandFactory().apply(job))
            .durationNanos();
    Path output = workingDirectory.resolve(method.targetPath());
    ContentDigest digest = new ContentDigest();
    for (String prefix :
        method.isExact() ? List.of("") : job.paths().stream().map(path -> path + "/").toList()) {
      CheckoutInspector.digestDirectory(output.resolve(prefix), prefix, digest);
    }
    job.checkDigest(method.name(), digest.getSum());
    return durationNanos;
  }

  /** Returns the checkout that creates its directory, and the one into the working directory. */
  static List<Method> createPitonMethods(Path executable, Commands commands) {
    return List.of(
        createPitonMethod("piton", "job", executable, commands),
        createPitonMethod("piton_in_place", ".", executable, commands));
  }

  private static Method createPitonMethod(
      String name, String targetPath, Path executable, Commands commands) {
    return new Method(
        name,
        commands,
        true,
        targetPath,
        job ->
            Commands.buildCommand(
                job.paths(), executable.toString(), "checkout", "--", targetPath));
  }

  static Method createSparseCloneMethod(GitOrigin origin, String uploadPackCommand) {
    return new Method(
        "git_sparse_clone",
        origin.commands(),
        false,
        ".",
        job ->
            Commands.buildCommand(
                job.paths(),
                "sh",
                "-c",
                SPARSE_CLONE_SCRIPT,
                "sh",
                origin.getUrl(),
                uploadPackCommand));
  }

  static Method createMirrorMethod(GitOrigin origin) throws IOException, InterruptedException {
    GitOrigin mirror = origin.cloneBare(origin.directory().resolveSibling("mirror.git"));
    return new Method(
        "git_mirror",
        origin.commands(),
        true,
        ".",
        job ->
            Commands.buildCommand(
                job.paths(), "sh", "-c", MIRROR_SCRIPT, "sh", mirror.directory().toString()));
  }

  static Method createTarMethod(GitOrigin origin, List<CheckoutJob> jobs)
      throws IOException, InterruptedException {
    Map<CheckoutJob, String> archives = new HashMap<>();
    for (CheckoutJob job : jobs) {
      String archive =
          Files.createTempFile(origin.commands().scratchDirectory(), "job", ".tar").toString();
      origin
          .commands()
          .runCommand(
              origin.directory(),
              Commands.buildCommand(
                  job.paths(),
                  "git",
                  "--literal-pathspecs",
                  "archive",
                  "-o",
                  archive,
                  GitOrigin.MAIN,
                  "--"));
      archives.put(job, archive);
    }
    return new Method(
        "tar",
        origin.commands(),
        true,
        ".",
        job -> List.of("tar", "xf", requireNonNull(archives.get(job))));
  }
}
