package dev.piton.cli.workspace;

import dev.piton.api.Revision;
import dev.piton.cli.framework.HostedJob;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JobArguments;
import dev.piton.cli.framework.JobCommand;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.PathArguments;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.checkout.Checkout;
import dev.piton.workspace.checkout.CheckoutRequest;
import dev.piton.workspace.checkout.Download;
import dev.piton.workspace.state.Base;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "checkout",
    description =
        "Make a directory hold exactly the given paths of one changeset, and print its id.")
public final class CheckoutCommand implements JobCommand {
  @Parameters(
      index = "0",
      paramLabel = "DIR",
      description = "An absent or empty directory, or a workspace.")
  private Path directory;

  @Parameters(
      index = "1..*",
      paramLabel = "PATH",
      description = "Files or directories from the repository root (default: all).")
  private List<RepositoryPath> paths = new ArrayList<>();

  @Option(
      names = "--glob",
      paramLabel = "GLOB",
      description =
          "Also the files that match, such as '**/BUILD'. Then no PATH means none. Repeatable.")
  private List<String> globs = new ArrayList<>();

  @Option(
      names = "--clean",
      description = "Discard the workspace's local edits, untracked files and unlanded drafts.")
  private boolean isClean;

  @Option(
      names = "--keep-ignored",
      description = "Leave the files that .gitignore matches, such as build outputs.")
  private boolean keepsIgnored;

  @Option(
      names = "--in-place",
      description =
          "Change a workspace file by file. It is faster, and a kill can leave files missing until the next command.")
  private boolean isInPlace;

  @Mixin private RevisionOption revision;
  @Mixin private JsonOption json;

  @Override
  public boolean assignArguments(JobArguments arguments, Path workingDirectory) {
    List<String> parameters = arguments.parameters();
    if (parameters.isEmpty() || parameters.getFirst().isEmpty()) {
      return false;
    }
    directory = workingDirectory.resolve(parameters.getFirst());
    for (String path : parameters.subList(1, parameters.size())) {
      paths.add(PathArguments.parsePath(path));
    }
    revision = arguments.revision();
    json = arguments.json();
    return true;
  }

  @Override
  public void run(Invocation invocation) throws IOException {
    Revision selected = invocation.getCheckoutRevision(revision.getRevision());
    List<RepositoryPath> selectedPaths = paths;
    if (!globs.isEmpty()) {
      ChangesetId changeset = selected.resolveId(invocation.getRepository());
      selected = selected.pinTo(changeset);
      selectedPaths =
          invocation
              .getQueries()
              .expandGlobs(changeset, paths, globs, invocation.getStdout()::reportProgress);
    }
    CheckoutRequest request =
        new CheckoutRequest(
            directory,
            selectedPaths,
            selected,
            isClean,
            keepsIgnored,
            isInPlace,
            invocation.getWorkingDirectory());
    Base base;
    Reporter reporter;
    try (ProgressReporter progress = invocation.startProgress()) {
      reporter = new Reporter(invocation, progress);
      base =
          Checkout.checkOut(
              invocation.getRepository(),
              request,
              reporter,
              invocation.getCheckoutTarget(directory));
    } catch (PitonException e) {
      if (invocation.isHosted() && e.getCode() == ErrorCode.TOO_LARGE) {
        throw new HostedJob.DeclinedException(
            "the workspace is too large for the host cache (" + e.getMessage() + ")");
      }
      throw e;
    }
    Workspaces.printChangeset(invocation, json, base);
    if (reporter.hasSavedFiles) {
      invocation.printWarning("files that were written during the checkout are in .piton/saved");
    }
  }

  private static final class Reporter implements Download.Progress {
    private final Invocation invocation;
    private final ProgressReporter progress;
    private boolean hasSavedFiles;

    Reporter(Invocation invocation, ProgressReporter progress) {
      this.invocation = invocation;
      this.progress = progress;
    }

    @Override
    public void reportProgress(long fileCount, long totalFileCount, long sizeBytes) {
      progress.updateStatus(
          () -> fileCount + "/" + totalFileCount + " files, " + (sizeBytes >> 20) + " MiB");
    }

    @Override
    public void reportPublication(ChangesetId changeset) {
      invocation.reportPublication(changeset);
    }

    @Override
    public void reportSavedFile() {
      hasSavedFiles = true;
    }
  }
}
