package dev.piton.cli.read;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Revision;
import dev.piton.api.query.PatchOptions;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.patch.PatchFormat;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.Interruptions;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** The patch of one changeset against its parent, with renames as Git's log shows them. */
record ChangesetPatch(Invocation invocation, ChangesetId changeset, List<RepositoryPath> paths)
    implements PatchFormat.Source {
  /** Finding renames is refused for about this many files. */
  private static final long MAX_RENAMING_FILE_COUNT = 50_000;

  @Override
  public void writePatch(int contextLineCount, OutputStream output) throws IOException {
    Changeset header = invocation.getRepository().readChangeset(changeset);
    PatchOptions options =
        new PatchOptions(
            header.files().getFileCount() <= MAX_RENAMING_FILE_COUNT, contextLineCount);
    Revision parent = new Revision.Id(requireNonNullElse(header.parent(), changeset));
    ScopedValue.where(Interruptions.STEP_LISTENER, invocation.getStdout()::reportProgressIfDue)
        .call(() -> {
          invocation
              .getQueries()
              .writePatch(parent, new Revision.Id(changeset), paths, options, output);
          return true;
        });
  }
}
