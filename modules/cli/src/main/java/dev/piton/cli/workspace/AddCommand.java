package dev.piton.cli.workspace;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    description = {
      "With --force, make ignored files part of the local changes.",
      "Other new files need no adding: there is no staging step."
    })
public final class AddCommand implements Subcommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "Files or directories, from the repository root.")
  private List<RepositoryPath> paths = new ArrayList<>();

  @Option(
      names = {"-f", "--force"},
      description =
          "Include ignored files and a nested repository's, and confirm files that Git would convert.")
  private boolean isForced;

  @Override
  public void run(Invocation invocation) {
    Workspaces.runInWorkspace(
        invocation,
        workspace -> {
          Workspaces.checkUnambiguousPaths(invocation, workspace, paths);
          workspace.getMarks().addPaths(paths, isForced);
        });
  }
}
