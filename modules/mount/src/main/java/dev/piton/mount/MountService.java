package dev.piton.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.JobScheduler;
import dev.piton.api.ObjectSource;
import dev.piton.api.Policy;
import dev.piton.model.Changeset;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host cache's mounts. It serves the FUSE connection that the helper holds, and asks the helper
 * for each job's overlay. A host that runs as root starts the helper at the first mount; any other
 * needs one that runs already. Thread-safe.
 */
public final class MountService {
  private static final Logger LOG = LoggerFactory.getLogger(MountService.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLICY_INTERVAL = Duration.ofMillis(500);
  private static final Duration RESUME_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(11);

  /** Without a spare core, reading ahead only adds the files that the job would have skipped. */
  private static final boolean READS_AHEAD = !MountThreads.HAS_FEW_CORES;

  private final Path dataDirectory;
  private final Path helperProgram;
  private final Path helperSocket;
  private final MountOwners owners;
  private final MountCounters counters =
      new MountCounters(new LongAdder(), new LongAdder(), new LongAdder());

  private final MountJobs jobs =
      new MountJobs(JobScheduler.SHARED, Callers::readNamespace, System::nanoTime);

  /** Native calls block their thread, which therefore must not carry virtual ones. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("mount").daemon().factory());

  private volatile @Nullable Source source;
  private volatile LayerPlanner planner = new LayerPlanner(this::dropView);

  /**
   * That of the current helper. One of a helper that has ended serves its mounts until they end.
   */
  private volatile @Nullable FuseSession session;

  public MountService(Path dataDirectory, Path helperProgram) {
    this.dataDirectory = dataDirectory.toAbsolutePath();
    this.helperProgram = helperProgram;
    this.helperSocket = Path.of(this.dataDirectory + ".mounts", "socket");
    this.owners = new MountOwners(helperSocket, () -> getSource().files().getPolicy());
  }

  /** {@code source} returns the ids of the signing keys that this host knows to be revoked. */
  public void setRevokedKeyIds(Supplier<List<String>> source) {
    owners.setRevokedKeyIds(source);
  }

  /** Serves from {@code objects} from now on, beginning with the mounts of an earlier process. */
  public void serveObjects(ObjectSource objects) {
    source =
        new Source(new TreeFileSystem(objects), new Prefetcher(objects), new LowerLayers(objects));
    // The bases may belong to a history that a restore has replaced.
    planner = new LayerPlanner(this::dropView);
    if (Files.exists(helperSocket)) {
      executor.execute(this::resumeSession);
    }
  }

  /**
   * Mounts {@code changeset} on the directory that the peer of {@code job} offers, and starts to
   * fetch {@code expectedValues}. {@code workspaceState} becomes {@code .piton/state}. Its reads
   * end if the token of {@link Caller#CURRENT} is revoked.
   *
   * @return false if what that directory held before a reboot is mounted instead
   */
  public boolean mountChangeset(
      SocketChannel job,
      Changeset changeset,
      Map<RepositoryPath, TreeValue> expectedValues,
      byte[] workspaceState) {
    long maxDistance =
        LayerPlanner.computeMaxDistance(getSource().files().countFiles(changeset.root()));
    List<View> layers = getSource().lowerLayers().planLayers(planner, changeset, maxDistance);
    getSource().prefetcher().startDifferenceFetch(changeset, maxDistance);
    HelperConnection.Reply reply = callHelper(HelperConnection.MOUNT, job, layers, workspaceState);
    owners.recordOwner(reply.mountName(), Caller.CURRENT.orElse(Caller.SELF));
    JobScheduler.Job readers =
        jobs.beginJob(SocketDescriptors.findPeerProcess(job), expectedValues.values());
    FuseSession current = session;
    if (current != null && !expectedValues.isEmpty()) {
      getSource()
          .prefetcher()
          .startPathFetch(
              expectedValues,
              List.of(current, layers.getLast()),
              readers,
              READS_AHEAD
                  ? paths -> readAhead(layers, paths)
                  : _ -> getSource().lowerLayers().tryLoadObjects(layers));
    }
    return !reply.isResumed();
  }

  /** Has the helper read {@code paths}, so that the job finds them in the kernel's caches. */
  private void readAhead(List<View> layers, List<RepositoryPath> paths) {
    byte[] data =
        paths.stream().map(path -> path + "\0").collect(Collectors.joining()).getBytes(UTF_8);
    try (HelperConnection connection = HelperConnection.connect(helperSocket)) {
      var _ =
          connection.sendRequest(
              HelperConnection.READ_AHEAD, layers, data, HelperConnection.NO_DESCRIPTOR);
    } catch (IOException | MountException e) {
      LOG.debug("the mount helper did not read ahead: {}", e.getMessage());
    }
  }

  /** Detaches the mount that the peer of {@code job} offers. Its files go with its last user. */
  public void unmountDirectory(SocketChannel job) {
    var _ = callHelper(HelperConnection.UNMOUNT, job, List.of(), new byte[0]);
  }

  /** Returns the number of inodes that the kernel caches for the mounts. */
  public int getNodeCount() {
    FuseSession current = session;
    return current == null ? 0 : current.getNodeCount();
  }

  public MountCounters getCounters() {
    return counters;
  }

  private Source getSource() {
    return requireNonNull(source, "the host has no cache yet");
  }

  private HelperConnection.Reply callHelper(
      int type, SocketChannel job, List<View> layers, byte[] state) {
    // No other job pauses while this one waits for the helper.
    JobScheduler.expectWork(Integer.MAX_VALUE);
    Callable<HelperConnection.Reply> call =
        () -> {
          try (HelperConnection connection = connectWithSession()) {
            int descriptor = SocketDescriptors.duplicateDescriptor(job);
            try {
              return connection.sendRequest(type, layers, state, descriptor);
            } catch (IOException e) {
              // The helper's worker has a timeout, which an overloaded host can exceed.
              throw PitonException.unavailable(
                  "the mount helper did not finish: " + e.getMessage(), e);
            } finally {
              var _ = Libc.CLOSE.invoke(descriptor);
            }
          } catch (IOException e) {
            throw MountException.ofUnavailability(
                "the mount helper does not respond: " + e.getMessage(), e);
          }
        };
    return Deadline.after(REQUEST_TIMEOUT).awaitResult(executor.submit(call), "the mount helper");
  }

  private HelperConnection connectWithSession() throws IOException {
    FuseSession current = session;
    if (current != null) {
      try {
        return HelperConnection.connect(helperSocket);
      } catch (ConnectException _) {
        endSession(current);
      }
    }
    openSession(true);
    return HelperConnection.connect(helperSocket);
  }

  /** A helper that is stalled, or still serves the previous process, accepts a later attempt. */
  private void resumeSession() {
    while (true) {
      try {
        openSession(false);
        return;
      } catch (ConnectException _) {
        return; // No helper runs, so there are no mounts to resume.
      } catch (IOException | MountException e) {
        LOG.warn("cannot serve mounts: {}", e.getMessage());
        Deadline.after(RESUME_INTERVAL).sleepUntilExpired();
      }
    }
  }

  private synchronized void openSession(boolean startsHelper) throws IOException {
    if (session != null) {
      return;
    }
    HelperConnection connection;
    try {
      connection = HelperConnection.connect(helperSocket);
    } catch (ConnectException e) {
      if (!startsHelper) {
        throw e;
      }
      startHelper();
      connection = HelperConnection.connect(helperSocket);
    }
    try {
      attachDevice(connection);
    } catch (IOException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  private void attachDevice(HelperConnection connection) throws IOException {
    List<Integer> descriptors =
        connection
            .sendRequest(
                HelperConnection.SERVE, List.of(), new byte[0], HelperConnection.NO_DESCRIPTOR)
            .descriptors();
    int device = descriptors.get(0);
    NodeTable nodes;
    try {
      nodes = NodeTable.open(Path.of("/proc/self/fd/" + descriptors.get(1)));
    } catch (IOException e) {
      var _ = Libc.CLOSE.invoke(device);
      throw MountException.ofUnavailability(String.valueOf(e.getMessage()), e);
    } finally {
      var _ = Libc.CLOSE.invoke(descriptors.get(1));
    }
    FuseSession newSession = new FuseSession(device, nodes, this::getSource, counters, jobs);
    newSession.startReaders();
    session = newSession;
    executor.execute(() -> sendHeartbeats(connection, newSession));
    executor.execute(() -> enforceRedactions(newSession));
    executor.execute(() -> owners.enforceRevocations(() -> newSession.equals(session)));
    LOG.info("serving mounts, with node_count={}", nodes.getNodeCount());
  }

  /** Applies each policy to the page cache, for as long as mounts use {@code ownSession}. */
  private void enforceRedactions(FuseSession ownSession) {
    // Compared by version, since a blob can be read between an unredaction and the next redaction.
    Policy enforced = Policy.EMPTY;
    boolean wasRefusing = false;
    while (ownSession.isOpen()) {
      boolean isRefusing = getSource().files().refusesContent();
      if (isRefusing && !wasRefusing) {
        executor.execute(() -> ownSession.dropPages(_ -> true));
      }
      wasRefusing = isRefusing;
      Policy policy = getSource().files().getPolicy();
      if (policy.version() != enforced.version()
          || !policy.redactions().equals(enforced.redactions())) {
        enforced = policy;
        if (!policy.redactions().isEmpty()) {
          executor.execute(() -> ownSession.dropPages(policy.redactions()::isRedacted));
        }
      }
      Deadline.after(POLICY_INTERVAL).sleepUntilExpired();
    }
  }

  /** Without them, the helper fails the requests that this process leaves unanswered. */
  private void sendHeartbeats(HelperConnection connection, FuseSession ownSession) {
    try (connection) {
      while (true) {
        connection.sendHeartbeat();
        Deadline.after(HEARTBEAT_INTERVAL).sleepUntilExpired();
      }
    } catch (IOException e) {
      LOG.warn("the mount helper has ended: {}", e.getMessage());
    } finally {
      endSession(ownSession);
      executor.execute(this::resumeSession);
    }
  }

  private synchronized void endSession(FuseSession ended) {
    if (ended.equals(session)) {
      session = null;
      // The next connection has none of these views cached.
      planner = new LayerPlanner(this::dropView);
    }
  }

  private void startHelper() throws IOException {
    if (!Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
      throw MountException.ofUnavailability(
          "the host cache does not run as root, and no mount helper runs beside it", null);
    }
    if (!Files.isExecutable(helperProgram)) {
      throw MountException.ofUnavailability("this build has no " + helperProgram, null);
    }
    Process helper =
        new ProcessBuilder(helperProgram.toString(), "--exit-when-idle", dataDirectory.toString())
            .redirectErrorStream(true)
            .start();
    helper.getOutputStream().close();
    try (BufferedReader output = helper.inputReader(UTF_8)) {
      String line = output.readLine();
      if (!"ready".equals(line)) {
        throw MountException.ofUnavailability(
            line == null ? "the mount helper exited" : line, null);
      }
    }
  }

  private void dropView(View view) {
    FuseSession current = session;
    if (current != null) {
      executor.execute(() -> current.dropView(view));
    }
  }
}
