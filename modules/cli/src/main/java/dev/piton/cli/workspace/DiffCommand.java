package dev.piton.cli.workspace;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Revision;
import dev.piton.api.RevisionPair;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.PatchOptions;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.cli.patch.PatchFormat;
import dev.piton.cli.read.AbsentPaths;
import dev.piton.cli.read.ChangesetText;
import dev.piton.cli.read.RevisionParameters;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.Interruptions;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.LocalPatch;
import dev.piton.workspace.scan.WorkspaceStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "diff",
    description =
        "Print the workspace's local changes, or those between two revisions, as a patch.")
public final class DiffCommand implements Subcommand {
  @Parameters(
      paramLabel = "[REV [REV]] [PATH...]",
      hideParamSyntax = true,
      description = "Files or directories from the repository root (default: all).")
  private List<String> parameters = new ArrayList<>();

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

  @Option(
      names = {"-M", "--find-renames"},
      description = "Show a deleted file and a similar added file as a rename.")
  private boolean findsRenames;

  @Spec private CommandSpec command;
  @Mixin private PatchFormat format;
  @Mixin private JsonOption json;

  @Override
  public void run(Invocation invocation) throws IOException {
    format.checkOptions(json);
    if (from == null && to != null) {
      throw new CommandException(ExitCode.USAGE, "--to needs --from");
    }
    RevisionParameters named =
        RevisionParameters.parse(invocation, command, parameters, from == null ? 2 : 0);
    List<RepositoryPath> paths = named.getPaths();
    List<Revision> revisions = named.revisions();
    if (from != null) {
      diffPinned(invocation, from, requireNonNullElse(to, Revision.main()), paths);
    } else if (revisions.size() == 2
        || (revisions.size() == 1 && invocation.findWorkspaceRoot() == null)) {
      diffPinned(
          invocation,
          revisions.getFirst(),
          revisions.size() == 2 ? revisions.getLast() : Revision.main(),
          paths);
    } else {
      Workspaces.runInWorkspace(
          invocation, workspace -> diffLocal(invocation, workspace, revisions, paths));
    }
  }

  private void diffLocal(
      Invocation invocation,
      Workspace workspace,
      List<Revision> revisions,
      List<RepositoryPath> paths)
      throws IOException {
    Revision base = new Revision.Id(workspace.getState().base().changeset());
    Revision other =
        revisions.isEmpty() || revisions.getFirst().equals(base)
            ? base
            : new Revision.Id(revisions.getFirst().resolveId(invocation.getRepository()));
    PathSelection selection = paths.isEmpty() ? PathSelection.ALL : PathSelection.of(paths);
    if (other.equals(base)) {
      diffWorkspace(invocation, workspace, paths, selection);
    } else if (workspace.getStatus().scan().changes().stream()
        .noneMatch(change -> selection.contains(change.path()))) {
      diffPinned(invocation, other, base, paths);
    } else {
      throw new CommandException(
          ExitCode.USAGE,
          "local changes are compared only with HEAD; run piton diff REV HEAD and piton diff, or commit first");
    }
  }

  private void diffPinned(
      Invocation invocation, Revision oldSide, Revision newSide, List<RepositoryPath> paths)
      throws IOException {
    RevisionPair pair =
        new RevisionPair(invocation.pinRevision(oldSide), invocation.pinRevision(newSide))
            .pinSharedTip(invocation.getRepository());
    ScopedValue.where(Interruptions.STEP_LISTENER, invocation.getStdout()::reportProgressIfDue)
        .call(() -> {
          diffRevisions(invocation, pair.from(), pair.to(), paths);
          return true;
        });
  }

  private void diffRevisions(
      Invocation invocation, Revision oldRevision, Revision newRevision, List<RepositoryPath> paths)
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
    } else if (format.isListing()) {
      listing.printText(
          invocation.getStdout(),
          file ->
              format.omitsStatuses()
                  ? TerminalText.quotePath(file.path())
                  : ChangesetText.formatFile(file));
    } else {
      // A summary and its patch are two requests, which must see one tip.
      Revision newId =
          format.needsContent() ? newRevision.pinIn(invocation.getRepository()) : newRevision;
      Revision oldId =
          format.needsContent() ? oldRevision.pinIn(invocation.getRepository()) : oldRevision;
      format.printChanges(
          invocation.getStdout(),
          (lineCount, output) ->
              invocation
                  .getQueries()
                  .writePatch(
                      oldId, newId, paths, new PatchOptions(findsRenames, lineCount), output));
    }
    absentPaths
        .removePresentAt(newRevision)
        .removePresentAt(oldRevision)
        .printWarnings("at either revision");
  }

  private void diffWorkspace(
      Invocation invocation,
      Workspace workspace,
      List<RepositoryPath> paths,
      PathSelection selection)
      throws IOException {
    record Report(ChangesetId from, List<StatusCommand.File> files) {}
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
      } else if (format.isListing()) {
        files.forEach(file ->
            invocation
                .getStdout()
                .printLine(
                    format.omitsStatuses()
                        ? TerminalText.quotePath(file.path())
                        : StatusCommand.formatFile(file)));
      } else if (!files.isEmpty()) {
        format.printChanges(
            invocation.getStdout(),
            (lineCount, output) ->
                LocalPatch.writePatch(
                    workspace.getRepository(),
                    base,
                    status.scan().changes().stream()
                        .filter(change -> selection.contains(change.path()))
                        .toList(),
                    findsRenames ? status.renameSources() : Map.of(),
                    localFiles,
                    lineCount,
                    output));
      }
      AbsentPaths absentPaths = new AbsentPaths(invocation, paths);
      status.scan().changes().forEach(change -> absentPaths.removeFile(change.path()));
      absentPaths.removeIf(localFiles::hasPath).printWarnings("in the workspace");
    }
  }
}
