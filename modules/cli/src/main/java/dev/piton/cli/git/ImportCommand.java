package dev.piton.cli.git;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.git.GitImporter;
import dev.piton.git.ImportProgress;
import dev.piton.git.MirrorAnchor;
import dev.piton.git.Omission;
import dev.piton.model.ChangesetId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code piton import}. */
@Command(
    name = "import",
    description = {
      "Append a Git branch's first-parent history to main, and import the tags. Needs an admin token.",
      "Run it again to resume after an interruption, or to import new commits."
    })
public final class ImportCommand implements Subcommand {
  @Parameters(paramLabel = "GIT_DIR", description = "A bare repository or a work tree.")
  private Path gitDirectory;

  @Option(names = "--branch", defaultValue = "main", description = "The branch (default: main).")
  private String branch;

  @Option(
      names = "--release-branch",
      paramLabel = "NAME",
      description = "Also import this branch, as a release branch. Repeatable.")
  private List<String> releaseBranches = new ArrayList<>();

  @Option(
      names = "--anchor",
      description = "Import nothing: the branch mirrors main, and Git clients shall get its ids.")
  private boolean setsAnchor;

  @Mixin private JsonOption json;

  private record Summary(
      long importedCommits,
      long contentBytes,
      double seconds,
      ChangesetId changeset,
      long sequence,
      Map<String, Long> notCarried) {}

  @Override
  public void run(Invocation invocation) throws IOException, InterruptedException {
    if (setsAnchor) {
      setAnchor(invocation);
      return;
    }
    long startNanos = System.nanoTime();
    ImportProgress result;
    try (ProgressReporter reporter = invocation.startProgress()) {
      result =
          GitImporter.importBranches(
              gitDirectory,
              branch,
              releaseBranches,
              invocation.getRepository(),
              invocation.getCaller(),
              progress -> reporter.updateStatus(() -> formatProgress(progress)));
    }
    double seconds = Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1000.0;
    if (json.isEnabled()) {
      Map<String, Long> notCarried = new LinkedHashMap<>();
      result
          .omissions()
          .forEach(
              (omission, count) -> notCarried.put(omission.name().toLowerCase(Locale.ROOT), count));
      invocation
          .getStdout()
          .printJson(
              new Summary(
                  result.importedCount(),
                  result.contentBytes(),
                  seconds,
                  result.tip(),
                  result.sequence(),
                  notCarried));
    } else {
      invocation
          .getStdout()
          .printLine(
              String.format(
                  Locale.ROOT,
                  "%s in %.1f s; main is %s, sequence %d",
                  formatProgress(result),
                  seconds,
                  result.tip(),
                  result.sequence()));
      invocation.getStdout().flush();
      printOmissions(invocation.getStderr(), result.omissions());
    }
  }

  private void setAnchor(Invocation invocation) throws IOException, InterruptedException {
    MirrorAnchor.Result result =
        MirrorAnchor.setAnchor(
            gitDirectory, branch, invocation.getRepository(), invocation.getCaller());
    if (json.isEnabled()) {
      invocation.getStdout().printJson(result);
    } else {
      invocation
          .getStdout()
          .printLine("Sequence " + result.sequence() + " is commit " + result.commit());
    }
  }

  private static void printOmissions(Output output, Map<Omission, Long> omissions) {
    if (!omissions.isEmpty()) {
      output.printLine("Not carried into Piton:");
    }
    omissions.forEach((omission, count) ->
        output.printLine(String.format(Locale.ROOT, "%8d %s", count, omission.getDescription())));
  }

  private static String formatProgress(ImportProgress progress) {
    if (progress.unarchivedCount() > 0) {
      return "Archiving original Git objects: " + progress.unarchivedCount() + " commits remain";
    }
    return String.format(
        Locale.ROOT,
        "Imported %d of %d new commits, %.1f MB",
        progress.importedCount(),
        progress.commitCount(),
        progress.contentBytes() / 1e6);
  }
}
