package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.sim.SimJson;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.CheckoutBenchmark.Method;
import dev.piton.sim.run.JobContainer;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Times a job's commands and their peers, each in a container of its own. Not thread-safe. */
final class ContainerBenchmark {
  private static final int SPREAD_FILE_COUNT = 20;

  /** The argument is the request's target. */
  private static final String CURL =
      "curl -fsS --unix-socket \"${PITON_URL#unix://}\" -H \"Authorization: Bearer $PITON_TOKEN\" \"http://localhost$1\"";

  private final BenchmarkOptions options;
  private final GitOrigin origin;
  private final Commands commands;
  private final JobContainer container;
  private final List<CheckoutJob> jobs;
  private final String executable;
  private final String url;

  ContainerBenchmark(
      BenchmarkOptions options, GitOrigin origin, Commands commands, List<CheckoutJob> jobs)
      throws IOException {
    this.options = options;
    this.origin = origin;
    this.jobs = jobs;
    this.container = JobContainer.of(options.simulator(), options.executable());
    this.executable = options.executable().toString();
    this.url = requireNonNull(commands.variables().get("PITON_URL"));
    Map<String, String> variables = new HashMap<>(commands.variables());
    JobContainer.isolateVariables(variables);
    this.commands = new Commands(commands.scratchDirectory(), variables);
  }

  List<Comparison> compareJobs() throws IOException, InterruptedException {
    String tip =
        readField(runInContainer(List.of(executable, "show", "--json")), "changeset").asString();
    FileCatalog catalog = FileCatalog.read(origin);
    String directory = jobs.getFirst().paths().getFirst();
    String file =
        catalog.files().stream()
            .filter(path -> path.startsWith(directory + "/"))
            .findFirst()
            .orElseThrow();
    Method tar = CheckoutBenchmark.createTarMethod(origin, jobs);
    WorkspacePair pair = WorkspacePair.create(options, origin, commands, catalog);
    int fileCount = pair.files().size();
    return List.of(
        compareCheckouts("container_by_id", tip, "tar", tar.commandFactory()),
        compareCheckouts(
            "container_at_main",
            "main",
            "curl_tar",
            job ->
                List.of(
                    "sh",
                    "-c",
                    CURL + " | tar x",
                    "sh",
                    "/v1/archive?" + encodePaths(job.paths()))),
        compareReads("cat", "file", file, null),
        compareReads("ls", "list", directory, "entries"),
        compareReads("blame", "blame", file, "ranges"),
        compareReuse("container_reuse", pair, tip, List.of(pair.files().get(fileCount / 2))),
        compareReuse(
            "container_reuse_20",
            pair,
            tip,
            IntStream.range(0, SPREAD_FILE_COUNT)
                .mapToObj(index -> pair.files().get(index * fileCount / SPREAD_FILE_COUNT))
                .distinct()
                .toList()));
  }

  private Comparison compareCheckouts(
      String name, String revision, String peerName, Function<CheckoutJob, List<String>> peer)
      throws IOException, InterruptedException {
    Map<String, TimedRun> runs = new LinkedHashMap<>();
    runs.put(
        "piton",
        createCheckoutRun(
            "job",
            job ->
                Commands.buildCommand(
                    job.paths(), executable, "checkout", "--rev", revision, "--", "job")));
    runs.put(peerName, createCheckoutRun(".", peer));
    runs.put("empty_container", () -> runInContainer(List.of("true")).durationNanos());
    return TimedRun.compareRuns(name, runs, options.sampleCount(), jobs.getFirst().fileCount());
  }

  private TimedRun createCheckoutRun(
      String targetPath, Function<CheckoutJob, List<String>> command) {
    CheckoutBenchmark checkouts = new CheckoutBenchmark(options.jobDirectory());
    Method method =
        new Method("container", commands, true, targetPath, command.andThen(this::wrapCommand));
    AtomicInteger runCount = new AtomicInteger();
    return () -> checkouts.timeCheckout(method, jobs.get(runCount.getAndIncrement() % jobs.size()));
  }

  /** With a {@code field}, both responses are JSON and must agree in it. */
  private Comparison compareReads(
      String command, String endpoint, String path, @Nullable String field)
      throws IOException, InterruptedException {
    List<String> curl =
        List.of(
            "curl",
            "-fsS",
            "--unix-socket",
            url.substring("unix://".length()),
            "-H",
            "Authorization: Bearer " + commands.variables().get("PITON_TOKEN"),
            "http://localhost/v1/" + endpoint + "?" + encodePaths(List.of(path)));
    List<String> piton =
        field == null
            ? List.of(executable, command, "--", path)
            : List.of(executable, command, "--json", "--", path);
    Function<Commands.Result, Object> response =
        result -> field == null ? result.output() : readField(result, field);
    Object expected = response.apply(runInContainer(curl));
    Map<String, TimedRun> runs = new LinkedHashMap<>();
    for (List<String> arguments : List.of(piton, curl)) {
      runs.put(
          runs.isEmpty() ? "piton" : "curl",
          () -> {
            Commands.Result result = runInContainer(arguments);
            if (!response.apply(result).equals(expected)) {
              throw new IOException("piton " + command + " and curl disagree for path=" + path);
            }
            return result.durationNanos();
          });
    }
    return TimedRun.compareRuns("container_" + command, runs, options.sampleCount(), 1);
  }

  /**
   * Each method moves back and forth between the tip and a draft that edits {@code editedFiles}.
   */
  private Comparison compareReuse(
      String name, WorkspacePair pair, String tip, List<String> editedFiles)
      throws IOException, InterruptedException {
    String gitTip = runGit(pair, "git rev-parse HEAD");
    pair.editFiles(editedFiles);
    String gitDraft = runGit(pair, WorkspacePair.GIT_COMMIT + "; git rev-parse HEAD");
    String draft =
        commands
            .runCommand(
                pair.workspace(),
                List.of("env", "PITON_DAEMON=off", executable, "commit", "-m", "Edit"))
            .output()
            .strip();
    Function<String, List<String>> checkout =
        revision ->
            Commands.buildCommand(
                pair.paths(),
                executable,
                "checkout",
                "--clean",
                "--rev",
                revision,
                "--",
                pair.workspace().toString());
    Function<String, List<String>> reset =
        commit ->
            List.of(
                "sh",
                "-ec",
                "cd \"$1\"; git reset -q --hard $2; exec git clean -qfdx",
                "sh",
                pair.workTree().toString(),
                commit);
    Map<String, TimedRun> runs = new LinkedHashMap<>();
    runs.put("piton", createReuseRun(pair.workspace(), editedFiles, checkout, tip, draft));
    runs.put("git", createReuseRun(pair.workTree(), editedFiles, reset, gitTip, gitDraft));
    Comparison comparison =
        TimedRun.compareRuns(name, runs, options.sampleCount(), pair.files().size());
    runInContainer(checkout.apply(tip));
    runInContainer(reset.apply(gitTip));
    runInContainer(
        List.of(
            "diff",
            "-r",
            "--no-dereference",
            "-x",
            ".git",
            "-x",
            ".piton",
            pair.workspace().toString(),
            pair.workTree().toString()));
    return comparison;
  }

  /** {@code directory} is at {@code draft}, in which each edited file is one byte longer. */
  private TimedRun createReuseRun(
      Path directory,
      List<String> editedFiles,
      Function<String, List<String>> command,
      String tip,
      String draft)
      throws IOException {
    Path file = directory.resolve(editedFiles.getLast());
    long draftSizeBytes = Files.size(file);
    return () -> {
      boolean isAtDraft = Files.size(file) == draftSizeBytes;
      long durationNanos = runInContainer(command.apply(isAtDraft ? tip : draft)).durationNanos();
      if (Files.size(file) != draftSizeBytes - (isAtDraft ? 1 : 0)) {
        throw new IOException("file=" + file + " was not replaced");
      }
      return durationNanos;
    };
  }

  private String runGit(WorkspacePair pair, String script)
      throws IOException, InterruptedException {
    return origin
        .commands()
        .runCommand(pair.workTree(), List.of("sh", "-ec", script))
        .output()
        .strip();
  }

  private Commands.Result runInContainer(List<String> command)
      throws IOException, InterruptedException {
    return commands.runCommand(options.jobDirectory(), wrapCommand(command));
  }

  /** The work directory holds the archives for {@code tar}. */
  private List<String> wrapCommand(List<String> command) {
    List<String> wrapped =
        new ArrayList<>(container.wrapCommand(command, options.jobDirectory(), url));
    wrapped.add(1, options.workDirectory().toString());
    return wrapped;
  }

  private static JsonNode readField(Commands.Result result, String field) {
    return SimJson.MAPPER.readTree(result.output()).required(field);
  }

  private static String encodePaths(List<String> paths) {
    return paths.stream()
        .map(path -> "path=" + URLEncoder.encode(path, UTF_8).replace("+", "%20"))
        .collect(Collectors.joining("&"));
  }
}
