package dev.piton.cli.hosted;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.HostedJob;
import dev.piton.model.Changeset;
import dev.piton.model.TreeValue;
import dev.piton.mount.MountException;
import dev.piton.mount.MountService;
import dev.piton.workspace.mount.Mounter;
import java.nio.channels.SocketChannel;
import java.util.List;

/** Mounts for the process at the other end of {@code socket}, whose target is {@code directory}. */
record JobMounter(MountService service, SocketChannel socket, String directory) implements Mounter {
  @Override
  public void attachMount(Changeset changeset, List<TreeValue> expectedValues, byte[] state) {
    runRequest(() -> service.mountChangeset(socket, changeset, expectedValues, state));
  }

  @Override
  public void detachMount() {
    runRequest(() -> service.unmountDirectory(socket));
  }

  private void runRequest(Runnable request) {
    try {
      request.run();
    } catch (MountException e) {
      throw e.isRefusal()
          ? new CommandException(ExitCode.ERROR, directory + " " + e.getMessage(), e)
          : HostedJob.createMountError(String.valueOf(e.getMessage()));
    }
  }
}
