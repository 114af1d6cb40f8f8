package dev.piton.cli.operations;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.ProgressReporter;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.ChangesetId;
import dev.piton.server.backup.BackupDirectory;
import dev.piton.server.backup.BackupManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code piton backup}. */
@Command(
    name = "backup",
    description = "Back up the running cluster into DIR, or update the backup there.")
public final class BackupCommand implements Subcommand {
  @Parameters(paramLabel = "DIR", description = "An empty directory, or an earlier backup.")
  private Path directory;

  @Option(names = "--verify", description = "Only check the backup in DIR; contact no cluster.")
  private boolean isVerifyOnly;

  @Mixin private JsonOption json;

  record Summary(
      ChangesetId changeset, long sequence, String time, long sizeBytes, long transferredBytes) {}

  @Override
  public void run(Invocation invocation) throws IOException {
    Summary summary;
    try (BackupDirectory backup =
            isVerifyOnly
                ? BackupDirectory.openForReading(directory)
                : BackupDirectory.openForWriting(directory);
        ProgressReporter progress = invocation.startProgress()) {
      progress.updateStatus(() ->
          backup.getTransferredBytes() == 0
              ? "Checking files"
              : "Transferred " + (backup.getTransferredBytes() >> 20) + " MiB");
      BackupManifest manifest =
          isVerifyOnly ? backup.verifyDatabase() : backup.updateBackup(invocation.getClient());
      Optional<String> notice = manifest.findEvictionNotice();
      if (notice.isPresent()) {
        invocation.getStderr().printLine(notice.get());
      }
      summary =
          new Summary(
              manifest.changeset(),
              manifest.sequence(),
              manifest.time(),
              manifest.computeSizeBytes(),
              backup.getTransferredBytes());
    }
    if (json.isEnabled()) {
      invocation.getStdout().printJson(summary);
    } else {
      invocation
          .getStdout()
          .printLine(
              "The backup holds sequence %d (%s): %d bytes, %d transferred"
                  .formatted(
                      summary.sequence(),
                      summary.changeset(),
                      summary.sizeBytes(),
                      summary.transferredBytes()));
    }
  }
}
