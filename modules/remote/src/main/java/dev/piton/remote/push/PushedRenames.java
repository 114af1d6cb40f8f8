package dev.piton.remote.push;

import dev.piton.api.RequestContext;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.query.rename.RenameDetector;
import dev.piton.remote.push.PushedTreeDiff.Difference;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Finds the copy sources of a push's commits, as an import does. A large write takes its memory
 * from the budget for comparisons, and would wait for itself. So a large push, or one that finds
 * that budget in use, pairs only equal files. Not thread-safe.
 */
final class PushedRenames {
  private static final int MAX_COMPARED_PACK_BYTES = 16 << 20;

  private final PushedObjects objects;
  private boolean comparesContent;

  PushedRenames(PushedObjects objects, long inflatedPackBytes) {
    this.objects = objects;
    this.comparesContent = inflatedPackBytes <= MAX_COMPARED_PACK_BYTES;
  }

  /** Returns the path from which blame continues, by added path. The added blobs are loaded. */
  Map<RepositoryPath, RepositoryPath> findSources(List<Difference> differences) {
    Map<RepositoryPath, GitTreeEntry> deleted = new LinkedHashMap<>();
    Map<RepositoryPath, GitTreeEntry> added = new LinkedHashMap<>();
    for (Difference difference : differences) {
      GitTreeEntry oldFile = difference.oldFile();
      GitTreeEntry newFile = difference.newFile();
      if (newFile == null && oldFile != null && PushedObjects.hasBlob(oldFile)) {
        deleted.put(difference.path(), oldFile);
      } else if (oldFile == null && newFile != null && PushedObjects.hasBlob(newFile)) {
        added.put(difference.path(), newFile);
      }
    }
    if (deleted.isEmpty() || added.isEmpty()) {
      return Map.of();
    }
    objects.loadBlobs(deleted.values().stream().map(GitTreeEntry::id).toList());
    try {
      return detectSources(deleted, added);
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.OVERLOADED) {
        throw e;
      }
      comparesContent = false;
      RequestContext.getCurrent().restartDeadline();
      return detectSources(deleted, added);
    }
  }

  private Map<RepositoryPath, RepositoryPath> detectSources(
      Map<RepositoryPath, GitTreeEntry> deleted, Map<RepositoryPath, GitTreeEntry> added) {
    return RenameDetector.detectBlameSources(
        describeFiles(deleted),
        describeFiles(added),
        order -> {
          Function<GitId, byte[]> reader =
              objects.openReader(order.stream().map(file -> (GitId) file.contentId()).toList());
          return file -> reader.apply((GitId) file.contentId());
        });
  }

  /** The detector pairs a file that is too large to read only with an equal one. */
  private List<RenameDetector.File> describeFiles(Map<RepositoryPath, GitTreeEntry> files) {
    List<RenameDetector.File> descriptions = new ArrayList<>();
    files.forEach((path, file) ->
        descriptions.add(
            new RenameDetector.File(
                path,
                file.id(),
                comparesContent ? objects.getBlobSize(file.id()) : Integer.MAX_VALUE,
                file.mode() == FileMode.SYMLINK)));
    return descriptions;
  }
}
