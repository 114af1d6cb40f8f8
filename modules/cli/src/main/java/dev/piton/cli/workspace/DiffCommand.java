package dev.piton.cli.workspace;

import dev.piton.api.Revision;
import dev.piton.api.query.DiffPage;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.read.AbsentPaths;
import dev.piton.cli.read.ChangesetText;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.Interruptions;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.LocalPatch;
import dev.piton.workspace.scan.WorkspaceStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "diff",
    description =
        "Print the workspace's local changes, or those between two revisions, as a patch.")
public final class DiffCommand implements Subcommand {
  @Parameters(
      paramLabel = "PATH",
      description = "Files or directories from the repository root (default: all).")
  private List<RepositoryPath> paths = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "REV",
      description = "The old revision. Needs no workspace.")
  private @Nullable Revision from;

  @Option(
      names = "--to",
      paramLabel = "REV",
      description = "The new revision (default: main). Needs --from.")
  private @Nullable Revision to;

  @Option(names = "--name-status", description = "List the files instead of printing a patch.")
  private boolean isListing;

  @Option(
      names = {"-M", "--find-renames"},
      description = "Show a deleted file and a similar added file as a rename.")
  private boolean findsRenames;

  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) throws IOException {
    if (from != null) {
      Revision oldRevision = invocation.pinRevision(from);
      Revision newRevision =
          invocation.pinRevision(Objects.requireNonNullElse(to, Revision.main()));
      ScopedValue.where(Interruptions.STEP_LISTENER, invocation.getStdout()::reportProgressIfDue)
          .call(() -> {
            diffRevisions(invocation, oldRevision, newRevision);
            return true;
          });
    } else if (to != null) {
      throw new CommandException(ExitCode.USAGE, "--to needs --from");
    } else {
      Workspaces.runInWorkspace(invocation, workspace -> diffWorkspace(invocation, workspace));
    }
  }

  private void diffRevisions(Invocation invocation, Revision oldRevision, Revision newRevision)
      throws IOException {
    AbsentPaths absentPaths = new AbsentPaths(invocation, paths);
    PagedListing<DiffPage, DiffPage.File> listing =
        PagedListing.of(
            request -> {
              DiffPage page =
                  invocation
                      .getQueries()
                      .diffFiles(oldRevision, newRevision, paths, findsRenames, request);
              page.files().forEach(file -> absentPaths.removeFile(file.path()));
              return page;
            },
            "files",
            DiffPage::files);
    if (json.isEnabled()) {
      listing.printJson(invocation.getStdout());
    } else if (isListing) {
      listing.printText(invocation.getStdout(), ChangesetText::formatFile);
    } else {
      invocation
          .getQueries()
          .writePatch(
              oldRevision,
              newRevision,
              paths,
              findsRenames,
              openPatchStream(invocation.getStdout()));
    }
    absentPaths
        .removePresentAt(newRevision)
        .removePresentAt(oldRevision)
        .printWarnings("at either revision");
  }

  private void diffWorkspace(Invocation invocation, Workspace workspace) throws IOException {
    record Report(ChangesetId from, List<StatusCommand.File> files) {}
    PathSelection selection = paths.isEmpty() ? PathSelection.ALL : PathSelection.of(paths);
    try (LocalFiles localFiles = workspace.openLocalFiles()) {
      ChangesetId base = workspace.getState().base().changeset();
      WorkspaceStatus status = workspace.getStatus();
      List<StatusCommand.File> files =
          StatusCommand.listFiles(status).stream()
              .filter(file ->
                  selection.contains(file.path())
                      || (file.from() != null && selection.contains(file.from())))
              .toList();
      if (json.isEnabled()) {
        invocation.getStdout().printJson(new Report(base, files));
      } else if (isListing) {
        files.forEach(file -> invocation.getStdout().printLine(StatusCommand.formatFile(file)));
      } else if (!files.isEmpty()) {
        LocalPatch.writePatch(
            workspace.getRepository(),
            base,
            status.scan().changes().stream()
                .filter(change -> selection.contains(change.path()))
                .toList(),
            findsRenames ? status.renameSources() : Map.of(),
            localFiles,
            openPatchStream(invocation.getStdout()));
      }
      AbsentPaths absentPaths = new AbsentPaths(invocation, paths);
      status.scan().changes().forEach(change -> absentPaths.removeFile(change.path()));
      absentPaths.removeIf(localFiles::hasPath).printWarnings("in the workspace");
    }
  }

  private static OutputStream openPatchStream(Output output) {
    return output.isTerminal() ? new EscapingStream(output) : output.getStream();
  }
}
