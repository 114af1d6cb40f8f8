package dev.piton.cli.mount;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JobArguments;
import dev.piton.cli.framework.JobCommand;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.PathArguments;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.checkout.CheckoutTarget;
import dev.piton.workspace.mount.Mounter;
import dev.piton.workspace.mount.Mounts;
import dev.piton.workspace.state.Base;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "mount",
    description = {
      "Show the whole repository at one changeset in a directory, and print its id.",
      "Content arrives when it is read. PITON_URL must be a host cache's socket."
    })
public final class MountCommand implements JobCommand {
  @Parameters(index = "0", paramLabel = "DIR", description = "An absent or empty directory.")
  private Path directory;

  @Parameters(
      index = "1..*",
      paramLabel = "PATH",
      description = "Files or directories from the repository root, which are fetched ahead.")
  private List<RepositoryPath> paths = new ArrayList<>();

  @Mixin private RevisionOption revision;
  @Mixin private JsonOption json;

  @Override
  public boolean assignArguments(JobArguments arguments, Path workingDirectory) {
    List<String> parameters = arguments.parameters();
    if (parameters.isEmpty() || parameters.getFirst().isEmpty()) {
      return false;
    }
    directory = workingDirectory.resolve(parameters.getFirst());
    parameters.stream().skip(1).map(PathArguments::parsePath).forEach(paths::add);
    revision = arguments.revision();
    json = arguments.json();
    return true;
  }

  @Override
  public void run(Invocation invocation) throws IOException {
    Mounter mounter = invocation.getMounter();
    CheckoutTarget target = invocation.getCheckoutTarget(directory);
    Base base =
        Mounts.mountRevision(
            invocation.getRepository(), revision.getRevision(), paths, target, mounter);
    invocation.recordRead(base.changeset());
    if (json.isEnabled()) {
      invocation.getStdout().printJson(base);
    } else {
      invocation.getStdout().printLine(base.changeset().toString());
    }
    if (target.getPath().equals(invocation.getWorkingDirectory())) {
      invocation.printWarning("the mount covers the working directory; change to it again");
    }
  }
}
