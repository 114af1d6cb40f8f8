package dev.piton.cli.read;

import dev.piton.cli.framework.JobArguments;
import dev.piton.cli.framework.JobCommand;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.PathArguments;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.model.RepositoryPath;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments of a command that reads one file. */
abstract class FileCommand implements JobCommand {
  @Parameters(paramLabel = "PATH", description = "The file, from the repository root.")
  RepositoryPath path;

  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public final boolean assignArguments(JobArguments arguments, Path workingDirectory) {
    if (arguments.parameters().size() != 1) {
      return false;
    }
    path = PathArguments.parsePath(arguments.parameters().getFirst());
    revision = arguments.revision();
    json = arguments.json();
    return true;
  }
}
