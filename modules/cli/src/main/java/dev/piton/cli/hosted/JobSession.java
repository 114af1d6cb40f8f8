package dev.piton.cli.hosted;

import dev.piton.api.Repository;
import dev.piton.api.query.Queries;
import dev.piton.cli.framework.HostedJob;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.TerminalText;
import dev.piton.client.protocol.Headers;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.mount.MountService;
import dev.piton.server.http.Exchange;
import dev.piton.workspace.checkout.CheckoutTarget;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.JobChannel;
import dev.piton.workspace.mount.Mounter;
import dev.piton.workspace.state.BootId;
import java.io.BufferedOutputStream;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/** One command that a host cache runs for a job. Not thread-safe. */
final class JobSession implements HostedJob, CheckoutTarget {
  private static final int STDOUT_BUFFER_BYTES = 4 << 10;

  private final Repository repository;
  private final Queries queries;
  private final MountService mounts;
  private final Exchange exchange;
  private final JobChannel channel;
  private final JobRequest request;
  private List<ChangesetId> pinnedTips;
  private boolean hasDownloadMemory;

  JobSession(Repository repository, Queries queries, MountService mounts, Exchange exchange) {
    this.mounts = mounts;
    this.repository = repository;
    this.queries = queries;
    this.exchange = exchange;
    this.channel =
        new JobChannel(exchange.openDuplexBody(), exchange.openResponse(Headers.BINARY_TYPE));
    this.request = JobRequest.decode(channel.readReply());
    this.pinnedTips = request.pinnedTips();
    channel.setCanCompare(request.canCompare());
    channel.setCanListMountPoints(request.canListMountPoints());
  }

  /** {@code name} is the command that the request was admitted as. */
  void runCommand(String name, ToIntBiFunction<List<String>, Invocation> runner) {
    if (!request.arguments().getFirst().equals(name)) {
      throw PitonException.invalidRequest("the arguments are not those of command=" + name);
    }
    exchange.getReadRecord().setArguments(request.arguments());
    Invocation invocation =
        Invocation.ofHostedJob(
            request.workingDirectory(),
            Map.of("PITON_DEBUG", request.debugSetting()),
            new Output(
                new BufferedOutputStream(channel.openStdout(), STDOUT_BUFFER_BYTES),
                request.isStdoutTerminal(),
                channel::sendHeartbeat),
            new Output(channel.openStderr(), request.isStderrTerminal()),
            this);
    try {
      channel.sendExit(
          BootId.bindCurrent(request.bootId())
              .call(() -> runner.applyAsInt(request.arguments(), invocation)));
    } catch (DeclinedException e) {
      channel.sendDecline(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public Repository getRepository() {
    return repository;
  }

  @Override
  public Queries getQueries() {
    return queries;
  }

  @Override
  public CheckoutTarget getTarget(Path directory) {
    if (request.targetPath().isEmpty()
        || !request.workingDirectory().resolve(request.targetArgument()).equals(directory)) {
      throw new DeclinedException(
          "directory=" + TerminalText.escapeLine(directory.toString()) + " cannot be opened");
    }
    CheckoutTarget.checkEncoding(getPath());
    return this;
  }

  @Override
  public Mounter getMounter() {
    SocketChannel socket = exchange.findUnixSocket();
    if (socket == null) {
      throw HostedJob.createMountError("the request did not come through the host's socket");
    }
    return new JobMounter(mounts, socket, request.targetPath(), this);
  }

  @Override
  public void reserveDownloadMemory() {
    if (!hasDownloadMemory) {
      exchange.reserveResponseMemory(Long.MAX_VALUE);
      hasDownloadMemory = true;
    }
  }

  @Override
  public List<ChangesetId> getPinnedTips() {
    return pinnedTips;
  }

  @Override
  public void pinTips(List<ChangesetId> tips) {
    pinnedTips = List.copyOf(tips);
    channel.sendPinnedTips(JobRequest.formatTips(tips));
  }

  @Override
  public void recordRead(ChangesetId changeset) {
    exchange.getReadRecord().addChangeset(changeset);
  }

  @Override
  public void reserveOutputMemory(long sizeBytes) {
    exchange.reserveResponseMemory(sizeBytes);
  }

  @Override
  public Path getPath() {
    return Path.of(request.targetPath());
  }

  @Override
  public boolean wasAbsent() {
    return request.isTargetAbsent();
  }

  @Override
  public @Nullable Directory findParent() {
    return request.hasTargetParent() ? createParent() : null;
  }

  @Override
  public Directory createParent() {
    return channel.openParent(
        String.valueOf(getPath().getParent()),
        request.effectiveUserId(),
        request.hasTargetParent());
  }
}
