package dev.piton.store.land;

import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.store.storage.ObjectTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The paths that landing a stack must find unchanged. Both lists are sorted, and together they may
 * be as long as one request.
 */
record StackPaths(
    List<RepositoryPath> filePaths, List<RepositoryPath> requiredPaths, ChangeSize size) {
  /** Passes each file of each draft to {@code fileCheck}. */
  static StackPaths collectPaths(
      DraftStack stack,
      List<RepositoryPath> landerPaths,
      ObjectTable objects,
      Consumer<FileChange> fileCheck) {
    List<RepositoryPath> filePaths = new ArrayList<>();
    Set<RepositoryPath> requiredPaths = new TreeSet<>(landerPaths);
    ChangeSize size = new ChangeSize().addPaths(landerPaths);
    long sizeBytes = 0;
    for (Header header : stack.drafts()) {
      Changeset draft = header.changeset();
      List<RepositoryPath> draftFiles = new ArrayList<>();
      draft
          .files()
          .iterateFiles(objects::readObject)
          .forEachRemaining(file -> {
            fileCheck.accept(file);
            draftFiles.add(file.path());
          });
      List<RepositoryPath> draftGuards =
          Text.parsePaths(objects.readText(draft.description().requireUnchanged()));
      size.addPaths(SortedPaths.mergePaths(draftFiles, draftGuards));
      sizeBytes += addPaths(filePaths, draftFiles) + addPaths(requiredPaths, draftGuards);
      Limits.checkLimit("stack paths size_bytes", sizeBytes, Limits.MAX_REQUEST_BYTES);
      Limits.checkLimit(
          "stack paths count",
          filePaths.size() + (long) requiredPaths.size(),
          2L * Limits.MAX_CHANGE_FILE_COUNT);
    }
    return new StackPaths(
        filePaths.stream().sorted().distinct().toList(), List.copyOf(requiredPaths), size);
  }

  List<RepositoryPath> listAllPaths() {
    return SortedPaths.mergePaths(filePaths, requiredPaths);
  }

  /** Returns the size in bytes of those that were new. */
  private static long addPaths(Collection<RepositoryPath> target, List<RepositoryPath> paths) {
    long sizeBytes = 0;
    for (RepositoryPath path : paths) {
      sizeBytes += target.add(path) ? path.toBytes().length : 0;
    }
    return sizeBytes;
  }
}
