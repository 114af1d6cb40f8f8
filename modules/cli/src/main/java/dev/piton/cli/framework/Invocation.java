package dev.piton.cli.framework;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.Queries;
import dev.piton.client.PitonClient;
import dev.piton.model.ChangesetId;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.checkout.CheckoutTarget;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.mount.Mounter;
import dev.piton.workspace.state.Base;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The caller of one command. The umask, user and namespaces are absent because the JVM's are the
 * caller's, unless the caller is a {@link HostedJob}. Thread-safe.
 *
 * <p>Cancellation (SIGINT, SIGTERM, or the death of the launcher) interrupts the thread that runs
 * the command, once. The command then cleans up in {@code finally} blocks and returns or throws.
 */
public final class Invocation implements AutoCloseable {
  private static final Pattern GIT_NAME =
      Pattern.compile("(?:HEAD|origin/main|origin/HEAD)(?=[~^]|$)");

  private final Path workingDirectory;
  private final Map<String, String> environment;
  private volatile @Nullable InputStream stdin;
  private final Output out;
  private final Output err;
  private final Path home;
  private final @Nullable ClientPool clients;
  private final @Nullable HostedJob job;
  private final Map<Revision, ChangesetId> tips = new HashMap<>();
  private final Set<String> printedWarnings = ConcurrentHashMap.newKeySet();
  private ClientPool.@Nullable Lease lease;
  private volatile Consumer<ChangesetId> publicationListener = _ -> {};

  /** {@code home} is the distribution's root. Both paths are absolute. */
  public Invocation(
      Path workingDirectory,
      Map<String, String> environment,
      Output out,
      Output err,
      Path home,
      ClientPool clients) {
    this(workingDirectory, environment, out, err, home, clients, null);
  }

  public static Invocation ofHostedJob(
      Path workingDirectory,
      Map<String, String> environment,
      Output out,
      Output err,
      HostedJob job) {
    return new Invocation(workingDirectory, environment, out, err, Path.of("/"), null, job);
  }

  private Invocation(
      Path workingDirectory,
      Map<String, String> environment,
      Output out,
      Output err,
      Path home,
      @Nullable ClientPool clients,
      @Nullable HostedJob job) {
    this.job = job;
    this.workingDirectory = workingDirectory;
    this.environment = environment;
    this.out = out;
    this.err = err;
    this.home = home;
    this.clients = clients;
  }

  public Path getWorkingDirectory() {
    return workingDirectory;
  }

  public Map<String, String> getEnvironment() {
    return environment;
  }

  /**
   * Only a command with a JVM of its own has one, which the launcher gives to those that read it.
   */
  public InputStream getStdin() {
    if (stdin == null) {
      throw new CommandException(
          ExitCode.USAGE, "this command has no standard input; set PITON_DAEMON=off");
    }
    return stdin;
  }

  public Invocation withStdin(InputStream input) {
    stdin = input;
    return this;
  }

  public Output getStdout() {
    return out;
  }

  public Output getStderr() {
    return err;
  }

  /** Prints each distinct {@code warning} once. */
  public void printWarning(String warning) {
    if (!printedWarnings.add(warning)) {
      return;
    }
    err.printLine("piton: warning: " + TerminalText.escapeLine(warning));
    err.flush();
  }

  /** Returns the value of an environment variable, treating a blank value as absent. */
  public Optional<String> getVariable(String name) {
    return Optional.ofNullable(environment.get(name))
        .map(String::strip)
        .filter(value -> !value.isEmpty());
  }

  public String requireVariable(String name) {
    return getVariable(name)
        .orElseThrow(() ->
            new CommandException(
                ExitCode.USAGE, "the environment variable " + name + " is not set"));
  }

  /** Returns the client for PITON_URL, which other commands share and this one does not close. */
  public synchronized PitonClient getClient() {
    if (lease == null) {
      lease =
          requireClients()
              .acquireClient(
                  requireVariable("PITON_URL"),
                  requireVariable("PITON_TOKEN"),
                  getVariable("PITON_CA_FILE").map(workingDirectory::resolve).orElse(null));
    }
    return lease.getClient();
  }

  private ClientPool requireClients() {
    if (clients == null) {
      throw new HostedJob.DeclinedException("the command does more than read the repository");
    }
    return clients;
  }

  /** Returns the caller's file system, which a command that a host runs does not have. */
  public SystemCalls getSystemCalls() {
    var _ = requireClients();
    return SystemCalls.getNative();
  }

  public CheckoutTarget getCheckoutTarget(Path directory) throws IOException {
    return job != null
        ? job.getTarget(directory)
        : CheckoutTarget.ofLocal(directory, getSystemCalls());
  }

  public Mounter getMounter() {
    if (job != null) {
      return job.getMounter();
    }
    var _ = requireVariable("PITON_TOKEN");
    throw HostedJob.createMountError(
        "they need the native bin/piton, and unix:///PATH of a host cache first in PITON_URL");
  }

  public void setPublicationListener(Consumer<ChangesetId> listener) {
    publicationListener = listener;
  }

  /**
   * Precedes a checkout's first change of its directory. If the launcher then repeats the command,
   * it names {@code changeset}: a later tip may lack a path, which must change nothing.
   */
  public void reportPublication(ChangesetId changeset) {
    if (job != null) {
      job.pinMain(changeset);
    }
    recordRead(changeset);
    publicationListener.accept(changeset);
  }

  /** On a host, names {@code changeset} in the request log. */
  public void recordRead(ChangesetId changeset) {
    if (job != null) {
      job.recordRead(changeset);
    }
  }

  /**
   * Replaces a tip with the changeset that an earlier attempt of this checkout began to publish.
   */
  public Revision getCheckoutRevision(Revision revision) {
    ChangesetId pinned =
        job != null
            ? job.findPinnedMain()
            : getVariable("PITON_PINNED_MAIN").map(ChangesetId::parse).orElse(null);
    return pinned != null && revision.isMoving() ? revision.pinTo(pinned) : revision;
  }

  /**
   * Returns null outside a workspace. The launcher sends a host no command that asks from inside
   * one.
   */
  public @Nullable Path findWorkspaceRoot() {
    return isHosted() ? null : Workspace.findRoot(workingDirectory);
  }

  /**
   * As {@link Revision#parse}, and with Git's names: HEAD is a workspace's base, and elsewhere
   * main.
   */
  public Revision parseRevision(String text) {
    Matcher name = GIT_NAME.matcher(text);
    if (!name.lookingAt()) {
      return Revision.parse(text);
    }
    String base = "main";
    if (name.group().equals("HEAD") && findWorkspaceRoot() != null) {
      try (Workspace workspace =
          Workspace.open(workingDirectory, this::getRepository, getSystemCalls(), environment)) {
        Base head = workspace.getState().base();
        base = head.getTip().pinTo(head.changeset()).toString();
      }
    }
    return Revision.parse(base + text.substring(name.end()));
  }

  public boolean isHosted() {
    return job != null;
  }

  public Repository getRepository() {
    return job != null ? job.getRepository() : getClient();
  }

  public Queries getQueries() {
    return job != null ? job.getQueries() : getClient();
  }

  /**
   * A host may drop a job that stalls, which then repeats its command and skips what it has
   * printed. So a command that prints more than a line passes each of its revisions through here,
   * and a tip is the same changeset each time. It must pin its tips in a fixed order.
   */
  public Revision pinRevision(Revision revision) {
    return pinRevision(revision, () -> revision.resolveId(getRepository()));
  }

  /** {@code mainReader} is called at most once, and only on a host. */
  public Revision pinRevision(Revision revision, Supplier<ChangesetId> mainReader) {
    if (job == null) {
      return revision;
    }
    if (revision instanceof Revision.Ancestor(Revision base, long distance)) {
      return pinRevision(new Revision.Ancestor(pinRevision(base), distance).pinIn(getRepository()));
    }
    ChangesetId changeset =
        revision.isMoving() ? tips.get(revision) : revision.resolveId(getRepository());
    if (changeset == null) {
      changeset =
          pinTip(
              job,
              revision instanceof Revision.Main
                  ? mainReader
                  : () -> revision.resolveId(getRepository()));
      tips.put(revision, changeset);
    }
    job.recordRead(changeset);
    return new Revision.Id(changeset);
  }

  private ChangesetId pinTip(HostedJob hostedJob, Supplier<ChangesetId> reader) {
    List<ChangesetId> pinned = new ArrayList<>(hostedJob.getPinnedTips());
    if (pinned.size() == tips.size()) {
      pinned.add(reader.get());
      hostedJob.pinTips(pinned);
    }
    return pinned.get(tips.size());
  }

  /** On a host, waits for the memory to print {@code sizeBytes}. Call it at most once. */
  public void reserveOutputMemory(long sizeBytes) {
    if (job != null) {
      job.reserveOutputMemory(sizeBytes);
    }
  }

  /** Returns the principal of writes. */
  public Caller getCaller() {
    return getClient().getCaller();
  }

  /** Returns {@code bin/piton}, for starting nodes and jobs as processes. */
  public Path getExecutable() {
    return home.resolve("bin/piton");
  }

  public ProgressReporter startProgress() {
    return new ProgressReporter(err, System::nanoTime);
  }

  /** Returns the client to its pool. */
  @Override
  public synchronized void close() {
    if (lease != null) {
      requireClients().releaseClient(lease);
      lease = null;
    }
  }
}
