package dev.piton.cli.read;

import dev.piton.api.FileContent;
import dev.piton.api.ReadHint;
import dev.piton.api.Repository;
import dev.piton.api.Want;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "cat",
    description = "Print a file's bytes, or a symlink's target.",
    footer =
        "%nWith --json the file is in \"content\" if it is UTF-8 of at most 1 MiB, and otherwise in \"content_base64\".")
public final class CatCommand implements Subcommand {
  @Parameters(paramLabel = "PATH", description = "The file, from the repository root.")
  RepositoryPath path;

  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) throws IOException {
    Repository repository = invocation.getRepository();
    ChangesetId changeset =
        revision
            .getRevision()
            .resolveId(
                repository,
                new ReadHint.Files(PathSelection.of(List.of(path)), Want.Depth.CONTENT));
    if (json.isEnabled()) {
      FileJsonPrinter printer = new FileJsonPrinter(invocation.out(), changeset, path);
      FileContent.visitFile(repository, changeset, path, printer::printHeader, printer::printChunk);
      printer.printEnd();
    } else {
      FileContent.visitFile(repository, changeset, path, _ -> {}, invocation.out()::printBytes);
    }
  }
}
