package dev.piton.sim.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Repository;
import dev.piton.io.FileOperations;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.SimJson;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ReadPlan;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Runs each read as a {@code piton} process, timed until it exits. A checkout writes real files
 * into a new directory, which an {@link OutputInspector} hashes and deletes afterwards.
 */
public final class ProcessReadExecutor implements ReadExecutor, AutoCloseable {
  private static final int EXIT_ERROR = 1;
  private static final int EXIT_UNAVAILABLE = 4;
  private static final Duration INSPECTION_TIMEOUT = Duration.ofMinutes(10);

  /** Room for a few of the largest jobs. */
  private static final long DISK_RESERVE_BYTES = 4L << 30;

  /**
   * Takes the executable, the revision and the paths. A read that fails with EIO is an explicit
   * failure, like exit code 4. Any other error, such as a false "not found", is an undefined one.
   */
  private static final String MOUNT_SCRIPT =
      """
      revision=$1; shift
      "$0" mount --json --rev "$revision" -- mounted "$@" || exit
      mkdir files && cd mounted &&
        errors=$(for path; do LC_ALL=C cp -RPf --parents -t ../files -- "$path" 2>&1 || exit; done) && exit
      printf '%s\\n' "$errors" >&2
      printf '%s\\n' "$errors" | grep -qv 'Input/output error$' && exit 99
      exit 4
      """;

  /** Takes the executable, the revision and the paths. */
  private static final String ARCHIVE_SCRIPT =
      """
      revision=$1; shift
      "$0" checkout --rev "$revision" -- source "$@" >/dev/null && tar -cf selection.tar --exclude=./.piton -C source .
      """;

  /** The process exited with code 1: the path is absent, or the request is invalid. */
  static final class RejectedException extends IOException {
    private static final long serialVersionUID = 1;

    RejectedException(String message) {
      super(message);
    }
  }

  /** The job did not start, because the output of earlier ones has filled the disk. */
  static final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    DiskFullException(long reserveBytes) {
      super("the simulator's work directory has less than reserve_bytes=" + reserveBytes);
    }
  }

  /** A large job has hashed what it read. */
  private record LargeInspection(LargeJob.Result result) implements Inspection {
    @Override
    public Response inspectResponse() {
      return result.response();
    }

    @Override
    public LargeJob.Result findResult() {
      return result;
    }
  }

  /** One repetition of a large job by {@link #runTar}. */
  record TarRun(long durationMicros, long digest) {}

  private final Path simulator;
  private final Path executable;
  private final boolean usesMounts;
  private final @Nullable JobContainer container;
  private final List<String> sharedEnvironment;
  private final ProcessSpawner spawner = new ProcessSpawner();
  private final Path workDirectory;
  private final AtomicLong jobCounter = new AtomicLong();
  private final OutputInspector inspector;
  private final FileStore disk;
  private final long reserveBytes;

  /**
   * Creates {@code workDirectory}, which {@link #close} deletes. Jobs run {@code executable}, with
   * the tools of {@code simulator}'s distribution.
   */
  public ProcessReadExecutor(
      Path simulator, Path executable, JobMode jobMode, String token, Path workDirectory)
      throws IOException, InterruptedException {
    this.simulator = simulator;
    this.executable = executable.toRealPath();
    container = jobMode == JobMode.PROCESS ? null : JobContainer.of(simulator, executable);
    usesMounts = jobMode == JobMode.MOUNT;
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.put("PITON_TOKEN", token);
    variables.remove("PITON_URL");
    // The simulator's own JVM options are not the job's.
    variables.remove("PITON_JAVA_OPTIONS");
    if (container != null) {
      JobContainer.isolateVariables(variables);
    }
    sharedEnvironment =
        variables.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .toList();
    this.workDirectory = Files.createDirectories(workDirectory).toRealPath();
    disk = Files.getFileStore(this.workDirectory);
    reserveBytes = Math.min(DISK_RESERVE_BYTES, disk.getUsableSpace() / 4);
    inspector =
        new OutputInspector(
            NativeTools.findHome(simulator).resolve("libexec/piton-inspect"), this.workDirectory);
    if (container != null
        && runCommand(container, List.of("/bin/sh", "-c", ":"), "", this.workDirectory) != 0) {
      throw PitonException.invalidRequest(
          "jobs=container needs root or user namespaces: " + readError(this.workDirectory));
    }
  }

  /** Returns the CPU time that went into containers, and into hashing and deleting files. */
  public double getOverheadCpuSeconds() {
    return inspector.getCpuSeconds() + (container == null ? 0 : spawner.getOwnCpuSeconds());
  }

  @Override
  public void finishInspections() throws IOException, InterruptedException {
    inspector.finishRequests(INSPECTION_TIMEOUT);
  }

  private int runCommand(
      @Nullable JobContainer jobContainer, List<String> command, String url, Path directory)
      throws IOException, InterruptedException {
    List<String> environment = new ArrayList<>(sharedEnvironment);
    environment.add("PITON_URL=" + url);
    return spawner.runProcess(
        jobContainer == null ? command : jobContainer.wrapCommand(command, directory, url),
        environment,
        directory);
  }

  private static String readError(Path directory) throws IOException {
    return new String(Files.readAllBytes(directory.resolve(ProcessSpawner.ERROR_FILE)), UTF_8)
        .strip();
  }

  @Override
  public Inspection runRead(
      SimulatedHost host, Repository repository, TraceEvent.Read read, @Nullable ChangesetId pinned)
      throws IOException, InterruptedException {
    if (disk.getUsableSpace() < reserveBytes) {
      throw new DiskFullException(reserveBytes);
    }
    Path jobDirectory = createJobDirectory();
    ReadPlan plan = read.plan();
    List<String> command =
        plan != null && plan.via().isGit()
            ? GitJob.buildCommand(plan.via(), host.getHttpUrl(), read.paths())
            : beginCommand(read, pinned);
    if (plan == null
        || plan.via() == ReadPlan.Access.CHECKOUT
        || plan.via() == ReadPlan.Access.MOUNT) {
      command.addAll(toArguments(read.paths()));
    }
    // A mount outside a container would outlive its job.
    JobContainer jobContainer =
        container == null && plan != null && plan.via().isMount()
            ? JobContainer.of(simulator, executable)
            : container;
    int exitCode =
        runCommand(
            jobContainer,
            plan == null ? command : LargeJob.wrapCommand(simulator, plan, read.paths(), command),
            host.getUrl(),
            jobDirectory);
    if (exitCode == 0 && plan == null) {
      return new SmallInspection(read.operation(), jobDirectory);
    }
    if (exitCode == 0) {
      LargeJob.Result result =
          LargeJob.readResult(jobDirectory.resolve(ProcessSpawner.OUTPUT_FILE));
      inspector.deleteDirectory(jobDirectory);
      return new LargeInspection(result);
    }
    String message = readError(jobDirectory);
    inspector.deleteDirectory(jobDirectory);
    switch (exitCode) {
      case EXIT_UNAVAILABLE -> throw PitonException.unavailable(message);
      case EXIT_ERROR -> throw new RejectedException(message);
      default -> {
        // A malformed path is a usage error, which is a result; anything else is a failure.
        read.paths().forEach(RepositoryPath::of);
        throw new IOException("exit_code=" + exitCode + ": " + message);
      }
    }
  }

  private Path createJobDirectory() throws IOException {
    return Files.createDirectory(
        workDirectory.resolve(Long.toString(jobCounter.incrementAndGet())));
  }

  private static List<String> toArguments(List<String> paths) {
    return paths.stream().map(path -> path.isEmpty() ? "." : path).toList();
  }

  /** Archives a selection, and then times a job that extracts that archive and reads it. */
  TarRun runTar(SimulatedHost host, ReadPlan plan, List<String> paths, String revision)
      throws IOException, InterruptedException {
    Path directory = createJobDirectory();
    try {
      List<String> archiver =
          new ArrayList<>(
              List.of("/bin/sh", "-c", ARCHIVE_SCRIPT, executable.toString(), revision));
      archiver.addAll(toArguments(paths));
      runSuccessfully(archiver, host, directory);
      Files.createDirectory(directory.resolve(LargeJob.DIRECTORY));
      List<String> extractor =
          List.of("tar", "-xf", "selection.tar", "--no-same-owner", "-C", LargeJob.DIRECTORY);
      long startMicros = RunClock.readMicros();
      runSuccessfully(LargeJob.wrapCommand(simulator, plan, paths, extractor), host, directory);
      LargeJob.Result result = LargeJob.readResult(directory.resolve(ProcessSpawner.OUTPUT_FILE));
      return new TarRun(result.endMicros() - startMicros, result.response().digest());
    } finally {
      FileOperations.deleteRecursively(directory);
    }
  }

  private void runSuccessfully(List<String> command, SimulatedHost host, Path directory)
      throws IOException, InterruptedException {
    int exitCode = runCommand(container, command, host.getUrl(), directory);
    if (exitCode != 0) {
      throw new IOException("exit_code=" + exitCode + ": " + readError(directory));
    }
  }

  /** Returns the command line without the paths. */
  private List<String> beginCommand(TraceEvent.Read read, @Nullable ChangesetId pinned) {
    if (usesMounts && read.operation() == Operation.CHECKOUT && read.plan() == null) {
      return new ArrayList<>(
          List.of(
              "/bin/sh",
              "-c",
              MOUNT_SCRIPT,
              executable.toString(),
              Objects.toString(pinned, "main")));
    }
    List<String> command = new ArrayList<>(List.of(executable.toString(), getCommandName(read)));
    if (read.operation() != Operation.CAT) {
      command.add("--json");
    }
    if (pinned != null) {
      command.add("--rev=" + pinned);
    }
    command.add("--");
    if (read.operation().selectsPaths()) {
      command.add(LargeJob.DIRECTORY);
    }
    return command;
  }

  private static String getCommandName(TraceEvent.Read read) {
    ReadPlan plan = read.plan();
    return plan == null
        ? read.operation().getWireName()
        : plan.via().isMount() ? "mount" : "checkout";
  }

  private final class SmallInspection implements Inspection {
    private final Operation operation;
    private final Path jobDirectory;

    SmallInspection(Operation operation, Path jobDirectory) {
      this.operation = operation;
      this.jobDirectory = jobDirectory;
    }

    @Override
    public Response inspectResponse() throws IOException {
      if (operation == Operation.CAT) {
        return new Response(null, 0, 0, 0, null);
      }
      JsonNode json =
          SimJson.MAPPER.readTree(
              Files.readAllBytes(jobDirectory.resolve(ProcessSpawner.OUTPUT_FILE)));
      if (operation != Operation.BLAME) {
        return new Response(toPosition(json), 0, 0, 0, null);
      }
      inspector.deleteDirectory(jobDirectory);
      long[] ranges =
          json.required("ranges")
              .valueStream()
              .flatMapToLong(range ->
                  LongStream.of(
                      range.required("line_count").longValue(),
                      range.required("sequence").longValue()))
              .toArray();
      return new Response(toPosition(json), 0, 0, 0, ranges);
    }

    @Override
    public CompletableFuture<Response> inspectFiles(Response response) throws IOException {
      if (operation == Operation.BLAME) {
        return CompletableFuture.completedFuture(response);
      }
      CompletableFuture<OutputInspector.Content> content =
          operation == Operation.CAT
              ? inspector.consumeFile(jobDirectory, ProcessSpawner.OUTPUT_FILE)
              : inspector.consumeTree(jobDirectory, LargeJob.DIRECTORY);
      return content.thenApply(files ->
          new Response(response.tip(), files.digest(), files.fileCount(), files.sizeBytes(), null));
    }
  }

  static Position toPosition(JsonNode json) {
    return new Position(
        json.required("sequence").longValue(), json.required("changeset").stringValue());
  }

  @Override
  public void close() throws IOException {
    spawner.close();
    inspector.close();
    FileOperations.deleteRecursively(workDirectory);
  }
}
