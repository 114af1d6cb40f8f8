package dev.piton.query.merge;

import dev.piton.model.RepositoryPath;
import dev.piton.query.merge.MergeResult.Output;
import dev.piton.query.merge.TrackedFile.Version;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The merge of one draft of a stack, before any resolution.
 *
 * @param ours the tree onto which the draft was merged
 * @param cleanFiles the result without the deferred files, whose paths it leaves empty
 * @param arrivals the files of {@code cleanFiles} that this draft adds or moves, by their new path
 */
record DraftMerge(
    PathValues ours,
    Map<RepositoryPath, MergedFile> cleanFiles,
    Map<RepositoryPath, TrackedFile> arrivals,
    Map<TrackedFile, DeferredState> deferredStates) {
  /**
   * A deferred file as of this draft.
   *
   * @param copyFrom its copy source in {@code ours}, if that is not deferred
   */
  record DeferredState(
      @Nullable Version base,
      @Nullable Version theirs,
      List<Output> outputs,
      boolean hasConflicted,
      @Nullable RepositoryPath copyFrom) {
    @Nullable Output findOutput(RepositoryPath path) {
      return outputs.stream()
          .filter(output -> output.getPath().equals(path))
          .findFirst()
          .orElse(null);
    }

    /** Returns the file's path, or null if it has none or its location conflicts. */
    @Nullable RepositoryPath findAgreedPath() {
      if (outputs.size() != 1) {
        return null;
      }
      Output output = outputs.getFirst();
      ConflictReason conflict = output.merged().conflict();
      boolean isAgreed =
          output.hasContent()
              && !output.isShared()
              && conflict != ConflictReason.FILE_DIRECTORY
              && conflict != ConflictReason.DIRECTORY_RENAME;
      return isAgreed ? output.getPath() : null;
    }
  }

  static DraftMerge of(MergeResult result, DeferredFiles deferred) {
    Map<RepositoryPath, MergedFile> cleanFiles = new HashMap<>();
    Map<RepositoryPath, TrackedFile> arrivals = new HashMap<>();
    Map<TrackedFile, DeferredState> states = new LinkedHashMap<>();
    for (TrackedFile file : result.getTrackedFiles()) {
      List<Output> outputs = result.listOutputs(file);
      if (file.ours != null) {
        cleanFiles.putIfAbsent(file.ours.path(), MergedFile.of(file.ours.path(), null, null));
      }
      if (deferred.getFiles().contains(file)) {
        states.put(
            file,
            new DeferredState(
                file.base, file.theirs, outputs, deferred.hasConflicted(file), file.copyFrom));
      } else {
        for (Output output : outputs) {
          cleanFiles.put(output.getPath(), output.merged());
          if (!output.isShared()
              && (file.ours == null || !file.ours.path().equals(output.getPath()))) {
            arrivals.put(output.getPath(), file);
          }
        }
      }
    }
    return new DraftMerge(result.getOurs(), cleanFiles, arrivals, states);
  }
}
