package dev.piton.cli.mount;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.workspace.checkout.CheckoutTarget;
import dev.piton.workspace.mount.Mounter;
import dev.piton.workspace.mount.Mounts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "unmount", description = "Remove a mount, and leave its directory empty.")
public final class UnmountCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "DIR", description = "The directory of piton mount.")
  private Path directory;

  @Option(names = "--clean", description = "Discard the mount's local edits and untracked files.")
  private boolean isClean;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) throws IOException {
    Mounter mounter = invocation.getMounter();
    CheckoutTarget target = invocation.getCheckoutTarget(directory);
    Mounts.unmountDirectory(invocation.getRepository(), target, isClean, mounter);
    if (json.isEnabled()) {
      invocation.getStdout().printJson(Map.of("directory", target.getPath().toString()));
    }
  }
}
