package dev.piton.cli.read;

import dev.piton.api.BundledObjects;
import dev.piton.api.FileContent;
import dev.piton.api.MainRequest;
import dev.piton.api.ObjectSource;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.TipBundle;
import dev.piton.cli.framework.Invocation;
import dev.piton.model.ChangesetId;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Command;

@Command(
    name = "cat",
    description = "Print a file's bytes, or a symlink's target.",
    footer =
        "%nWith --json the file is in \"content\" if it is UTF-8 of at most 1 MiB, and otherwise in \"content_base64\".")
public final class CatCommand extends FileCommand {
  @Override
  public void run(Invocation invocation) throws IOException {
    Repository repository = invocation.getRepository();
    BundledObjects objects = new BundledObjects(repository, List.of());
    Supplier<ChangesetId> mainReader =
        () -> {
          TipBundle bundle = repository.readMain(MainRequest.ofFile(path));
          bundle.objects().forEach(objects::addObject);
          return bundle.tip().changeset();
        };
    Revision pinned = invocation.pinRevision(revision.getRevision(), mainReader);
    printFile(
        invocation,
        objects,
        pinned instanceof Revision.Main ? mainReader.get() : pinned.resolveId(repository));
  }

  private void printFile(Invocation invocation, ObjectSource source, ChangesetId changeset)
      throws IOException {
    if (json.isEnabled()) {
      FileJsonPrinter printer = new FileJsonPrinter(invocation.getStdout(), changeset, path);
      FileContent.visitFile(
          source,
          changeset,
          path,
          file -> {
            invocation.reserveOutputMemory(file.sizeBytes());
            printer.printHeader(file);
          },
          printer::printChunk);
      printer.printEnd();
    } else {
      FileContent.visitFile(
          source,
          changeset,
          path,
          file -> invocation.reserveOutputMemory(file.sizeBytes()),
          invocation.getStdout()::printBytes);
    }
  }
}
