package dev.piton.cli.workspace;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.scan.WorkspaceStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "discard",
    description = {
      "Discard the local changes to some paths, and list them.",
      "Edited and deleted files are restored, and new files are removed. Ignored files stay."
    })
public final class DiscardCommand implements Subcommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "Files or directories, from the repository root; . is the whole workspace.")
  private List<RepositoryPath> paths = new ArrayList<>();

  @Option(
      names = {"-n", "--dry-run"},
      description = "Only list the changes.")
  private boolean isDryRun;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) {
    record Report(List<StatusCommand.File> files) {}
    Workspaces.runInWorkspace(
        invocation,
        workspace -> {
          Workspaces.checkUnambiguousPaths(invocation, workspace, paths);
          List<StatusCommand.File> files =
              StatusCommand.listFiles(
                  new WorkspaceStatus(
                      workspace.discardChanges(paths, isDryRun), Map.of(), List.of()));
          if (json.isEnabled()) {
            invocation.getStdout().printJson(new Report(files));
          } else {
            files.forEach(file -> invocation.getStdout().printLine(StatusCommand.formatFile(file)));
          }
          Workspaces.warnOfExposedFiles(invocation, workspace.getMarks().getNewlyExposedPaths());
          Workspaces.warnOfSavedFiles(invocation, workspace);
        });
  }
}
