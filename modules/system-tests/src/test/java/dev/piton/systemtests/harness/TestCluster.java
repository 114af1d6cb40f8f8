package dev.piton.systemtests.harness;

import dev.piton.cluster.LocalCluster;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster of real processes, started by the distribution's {@code cluster up}. Closing kills the
 * nodes and deletes every file, which also ends the daemon of its commands. Thread-safe.
 *
 * <p>Starting takes seconds, so a test class shares one in an {@code @AutoClose static} field.
 */
public final class TestCluster implements AutoCloseable {
  /** A store logs a handover after the transfer, which takes at most 3 s. */
  private static final Duration HANDOVER_LOG_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_HANDOVER_ATTEMPT_COUNT = 3;

  private final ScratchDirectory scratch = ScratchDirectory.create();
  private final Path directory = scratch.getPath().resolve("cluster");
  private final String javaOptions;
  private volatile Path executable;
  private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();
  private final AtomicInteger pathCount = new AtomicInteger();
  private volatile List<TestNode> nodes = List.of();
  private volatile String token = "";

  private TestCluster(Path executable, String javaOptions) {
    this.javaOptions = javaOptions;
    this.executable = executable;
  }

  /** Starts a cluster with these options of {@code cluster up}. */
  public static TestCluster start(Object... options) {
    return startFrom(Distribution.getExecutable(), options);
  }

  /** Starts a cluster for a heavy load, whose nodes use every core and the optimizing compiler. */
  public static TestCluster startWithDefaultJvms(Object... options) {
    return startNodes(new TestCluster(Distribution.getExecutable(), ""), options);
  }

  /** Starts a cluster whose nodes and commands come from another distribution. */
  public static TestCluster startFrom(Path executable, Object... options) {
    return startNodes(new TestCluster(executable, Distribution.getShortLivedOptions()), options);
  }

  private static TestCluster startNodes(TestCluster cluster, Object... options) {
    try {
      cluster.runClusterCommand("up", options);
      // A store is ready before it has recorded that its log is complete, which a fault may need.
      for (TestNode store : cluster.getNodes("store")) {
        Path marker = store.dataDirectory().resolve("store/raft/incomplete");
        Polling.waitUntil("the complete log of " + store.name(), () -> Files.notExists(marker));
      }
      return cluster;
    } catch (RuntimeException | AssertionError e) {
      cluster.close();
      throw e;
    }
  }

  /** Starts three stores and one cache of each tier. */
  public static TestCluster startSmall() {
    return start("--regions", 1, "--hosts", 1);
  }

  /** Runs {@code piton cluster SUBCOMMAND DIR ...}, and reads {@code cluster.json} again. */
  public CommandResult runClusterCommand(String subcommand, Object... arguments) {
    return runClusterCommand(Map.of(), subcommand, arguments);
  }

  private synchronized CommandResult runClusterCommand(
      Map<String, String> variables, String subcommand, Object... arguments) {
    Object[] allArguments =
        Stream.concat(Stream.of("cluster", subcommand, directory), Stream.of(arguments)).toArray();
    CommandResult result =
        createBareCommand(allArguments)
            .withVariable("PITON_JAVA_OPTIONS", javaOptions)
            .withVariables(variables)
            .runSuccessfully();
    JsonNode description = JsonMapper.shared().readTree(directory.resolve("cluster.json"));
    token = description.get("token").asString();
    List<TestNode> describedNodes = new ArrayList<>();
    for (JsonNode entry : description.get("nodes")) {
      TestNode node =
          new TestNode(
              entry.get("name").asString(),
              entry.get("role").asString(),
              entry.path("region").asInt(0),
              entry.get("url").asString(),
              entry.hasNonNull("socket")
                  ? "unix://" + directory.resolve(entry.get("socket").asString())
                  : null,
              directory.resolve(entry.get("data_directory").asString()));
      describedNodes.add(node);
      // A known handle is kept: it holds the start time, so it never matches a reused pid.
      long pid = entry.path("pid").asLong(0);
      ProcessHandle known = processes.get(node.name());
      if (pid > 0 && (known == null || known.pid() != pid)) {
        ProcessHandle.of(pid).ifPresent(process -> processes.put(node.name(), process));
      }
    }
    nodes = List.copyOf(describedNodes);
    return result;
  }

  /** Nodes and commands that start after this call come from {@code newExecutable}. */
  public void setExecutable(Path newExecutable) {
    executable = newExecutable;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Gives a stopped store the node directory of a new machine. */
  public void deleteStartedEpochs(TestNode store) throws IOException {
    FileOperations.deleteRecursively(
        LocalCluster.open(directory).readConfig(store.name()).keys().getStartedEpochsDirectory());
  }

  /** Starts the only, emptied store, after deleting the records that keep it from a new history. */
  public void beginSecondHistory(TestNode store) throws IOException {
    deleteStartedEpochs(store);
    Files.delete(directory.resolve("authority/history.toml"));
    startNode(store);
    runClusterCommand("init");
  }

  public String getToken() {
    return token;
  }

  public List<TestNode> getNodes(String role) {
    return nodes.stream().filter(node -> node.role().equals(role)).toList();
  }

  public TestNode getFirstHost() {
    return getNodes("host").getFirst();
  }

  /** Returns an absent path that is deleted with the cluster. */
  public Path allocatePath() {
    return scratch.getPath().resolve("path-" + pathCount.incrementAndGet());
  }

  /** Returns the environment of a client of the first host. */
  public Map<String, String> getClientVariables() {
    return Map.of(
        "PITON_URL",
        getFirstHost().url(),
        "PITON_TOKEN",
        token,
        "XDG_RUNTIME_DIR",
        scratch.getPath().toString());
  }

  /** Returns {@code piton ARGUMENTS} as a client of the first host. */
  public TestCommand createCommand(Object... arguments) {
    return createBareCommand(arguments).withVariables(getClientVariables());
  }

  private TestCommand createBareCommand(Object... arguments) {
    return TestCommand.of(executable, arguments).inDirectory(scratch.getPath());
  }

  public HttpApi getApi() {
    return getApi(getFirstHost());
  }

  public HttpApi getApi(TestNode node) {
    return new HttpApi(node.url(), token);
  }

  public ProcessHandle getProcess(TestNode node) {
    return Objects.requireNonNull(processes.get(node.name()), node.name() + " never started");
  }

  public boolean isRunning(TestNode node) {
    return Processes.isRunning(getProcess(node));
  }

  /** Sends {@code signal} and waits for the node to exit. */
  public void stopNode(TestNode node, Signal signal) {
    signal.sendTo(getProcess(node));
    Processes.waitForExit(getProcess(node));
  }

  /** Returns without waiting for the node to catch up. */
  public void startNode(TestNode node) {
    startNode(node, Map.of());
  }

  /** The node inherits the environment {@code variables}. */
  public void startNode(TestNode node, Map<String, String> variables) {
    runClusterCommand(variables, "start", node.name());
  }

  public void waitUntilReady(TestNode node) {
    Polling.waitUntil(
        node.name() + " to be ready",
        () -> getApi(node).sendRequest("GET", "/healthz", new byte[0]).statusCode() == 200);
  }

  public void waitForLogMessage(TestNode node, String message) {
    Polling.waitUntil(node.name() + " to log " + message, () -> readLog(node).contains(message));
  }

  private String readLog(TestNode node) throws IOException {
    return Files.readString(directory.resolve("logs/" + node.name() + ".log"));
  }

  /** Returns once {@code store} has led. A store that gets little CPU time may hand over again. */
  public void transferLeadership(TestNode store) {
    Polling.waitUntil(
        store.name() + " to lead",
        () -> {
          CommandResult result = createCommand("store", "handover", store.name()).run();
          if (result.exitCode() != 0) {
            throw new IOException(result.stderr());
          }
          return findLeader().equals(store);
        });
  }

  /** Begins or ends a fault. A repeated call renews it. */
  public interface FaultSwitch {
    void setFaulty(boolean isFaulty) throws IOException;
  }

  /**
   * Makes {@code store} lead, begins the fault, and waits until the store has handed over with
   * {@code message}. The fault ends and begins again only if the store had lost leadership when it
   * began.
   */
  public void waitForHandover(TestNode store, FaultSwitch fault, String message)
      throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      transferLeadership(store);
      int offset = readLog(store).length();
      Callable<Boolean> hasMessage = () -> readLog(store).indexOf(message, offset) >= 0;
      fault.setFaulty(true);
      // A store's read of main needs a leader, and so outlasts an election that it has begun.
      for (TestNode reader : getNodes("store")) {
        var _ = getApi(reader).sendRequest("GET", "/v1/main", new byte[0]);
      }
      boolean wasLeader = isLeader(store);
      Polling.waitUntil(
          store.name() + " to log " + message,
          () -> {
            fault.setFaulty(true);
            return hasMessage.call() || !isLeader(store);
          });
      try {
        Polling.waitUntil(store.name() + " to log " + message, HANDOVER_LOG_TIMEOUT, hasMessage);
        return;
      } catch (AssertionError e) {
        if (wasLeader || attemptCount == MAX_HANDOVER_ATTEMPT_COUNT) {
          throw e;
        }
      }
      fault.setFaulty(false);
    }
  }

  private boolean isLeader(TestNode store) {
    return isRunning(store) && getApi(store).getJson("/v1/status").path("leader").asBoolean();
  }

  /** Returns the only running store that leads. No store may be paused. */
  public TestNode findLeader() {
    return Polling.waitForValue(
        "exactly one leader",
        Polling.DEFAULT_TIMEOUT,
        () -> {
          List<TestNode> leaders = getNodes("store").stream().filter(this::isLeader).toList();
          return leaders.size() == 1 ? Optional.of(leaders.getFirst()) : Optional.empty();
        });
  }

  @Override
  public void close() {
    scratch.close();
  }
}
