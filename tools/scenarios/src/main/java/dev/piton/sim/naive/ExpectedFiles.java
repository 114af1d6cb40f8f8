package dev.piton.sim.naive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import dev.piton.sim.run.Tasks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The files that a workload landed in one directory, to check its reads against. Thread-safe. */
final class ExpectedFiles {
  private static final String AUTHOR = "Simulator <simulator@example.com>";

  private final Caller caller;
  private final RepositoryPath directory;
  private final Map<RepositoryPath, String> contents = new ConcurrentHashMap<>();

  ExpectedFiles(Caller caller, String directory) {
    this.caller = caller;
    this.directory = RepositoryPath.of(directory);
  }

  PathSelection getSelection() {
    return PathSelection.of(List.of(directory));
  }

  /**
   * Gives new content to each named file, on top of main's tip.
   *
   * @return false on a conflict, which {@code requireUnchanged} alone may cause
   */
  boolean landFiles(
      Repository repository, List<String> names, List<RepositoryPath> requireUnchanged)
      throws InterruptedException {
    String key = UUID.randomUUID().toString();
    Map<RepositoryPath, String> written = new HashMap<>();
    names.forEach(name -> written.put(directory.resolve(name), name + " " + key + "\n"));
    List<FileEdit> edits =
        written.entrySet().stream()
            .map(file -> FileEdit.writeText(file.getKey().toString(), file.getValue()))
            .toList();
    ChangesetId base = Tasks.retryTransient(repository::readMain).changeset();
    LandRequest request =
        new LandRequest.OfChange(key, new Change(base, AUTHOR, "Edit", edits, requireUnchanged));
    LandResult result =
        Tasks.retryTransient(() -> {
          LandResult attempt = repository.land(caller, request);
          if (attempt instanceof LandResult.Unknown unknown) {
            throw new PitonException(ErrorCode.UNAVAILABLE, unknown.reason());
          }
          return attempt;
        });
    if (result instanceof LandResult.Landed) {
      contents.putAll(written);
      return true;
    }
    if (requireUnchanged.isEmpty()) {
      throw new IllegalStateException("files=" + names + " have one writer, but result=" + result);
    }
    return false;
  }

  /** Reads the directory at {@code changeset}, and throws unless it has exactly what was landed. */
  void checkContents(
      BiConsumer<List<Want>, Consumer<StoredObject>> fetcher, ChangesetId changeset) {
    Map<RepositoryPath, String> actual = new HashMap<>();
    List<Want> wants = List.of(new Want.Walk(changeset, getSelection(), Want.Depth.CONTENT));
    Walker.Visitor visitor =
        new Walker.Visitor() {
          private RepositoryPath currentPath = directory;

          @Override
          public void visitEntry(RepositoryPath path, TreeValue value) {
            currentPath = path;
          }

          @Override
          public void visitContent(StoredObject content) {
            actual.put(currentPath, new String(content.decode(), UTF_8));
          }
        };
    fetcher.accept(wants, new Walker(wants, visitor, Tree::decode));
    if (!actual.equals(contents)) {
      throw new IllegalStateException(
          "directory=%s at changeset=%s differs from the landed files"
              .formatted(directory, changeset));
    }
  }
}
