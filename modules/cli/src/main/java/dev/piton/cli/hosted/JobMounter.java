package dev.piton.cli.hosted;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.HostedJob;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.mount.MountException;
import dev.piton.mount.MountService;
import dev.piton.workspace.mount.Mounter;
import java.nio.channels.SocketChannel;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Mounts for the process at the other end of {@code socket}, whose target is {@code directory}. */
record JobMounter(MountService service, SocketChannel socket, String directory, HostedJob job)
    implements Mounter {
  @Override
  public boolean attachMount(
      Changeset changeset, Map<RepositoryPath, TreeValue> expectedValues, byte[] state) {
    try {
      return service.mountChangeset(socket, changeset, expectedValues, state);
    } catch (MountException e) {
      throw translateFailure(e);
    }
  }

  @Override
  public void detachMount() {
    try {
      service.unmountDirectory(socket);
    } catch (MountException e) {
      throw translateFailure(e);
    }
  }

  @Override
  public void announceChangeset(ChangesetId changeset) {
    job.pinMain(changeset);
  }

  @Override
  public @Nullable ChangesetId findAnnouncedChangeset() {
    return job.findPinnedMain();
  }

  private CommandException translateFailure(MountException failure) {
    return failure.isRefusal()
        ? new CommandException(ExitCode.ERROR, directory + " " + failure.getMessage(), failure)
        : HostedJob.createMountError(String.valueOf(failure.getMessage()));
  }
}
