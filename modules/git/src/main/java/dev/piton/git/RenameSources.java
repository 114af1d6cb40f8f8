package dev.piton.git;

import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.query.rename.RenameDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;

/** Runs {@link RenameDetector} on the files that one commit deletes and adds. */
final class RenameSources {
  private static final int MAX_FILE_COUNT = 500_000;

  private RenameSources() {}

  /** Returns the path from which {@code git blame} would continue, by added path. */
  static Map<RepositoryPath, RepositoryPath> findSources(GitTreeDiff diff) throws IOException {
    Map<RepositoryPath, GitFile> deleted = new LinkedHashMap<>();
    Map<RepositoryPath, GitFile> added = new LinkedHashMap<>();
    if (diff.oldTree() != null) {
      diff.visitDifferences(difference -> {
        boolean isAddition = difference.oldFile() == null;
        GitFile file = isAddition ? difference.newFile() : difference.oldFile();
        Map<RepositoryPath, GitFile> files = isAddition ? added : deleted;
        if ((isAddition || difference.newFile() == null)
            && file != null
            && file.mode() != FileMode.SUBMODULE
            && files.size() < MAX_FILE_COUNT) {
          files.put(difference.path(), file);
        }
      });
    }
    if (deleted.isEmpty()) {
      return Map.of();
    }
    GitSource git = diff.source();
    try {
      return RenameDetector.detectBlameSources(
          describeFiles(git, deleted),
          describeFiles(git, added),
          _ -> file -> readBlob(git, (ObjectId) file.contentId()));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static List<RenameDetector.File> describeFiles(
      GitSource git, Map<RepositoryPath, GitFile> files) throws IOException {
    List<RenameDetector.File> descriptions = new ArrayList<>();
    for (Map.Entry<RepositoryPath, GitFile> entry : files.entrySet()) {
      GitFile file = entry.getValue();
      descriptions.add(
          new RenameDetector.File(
              entry.getKey(), file.id(), git.readBlobSize(file.id()), !file.isRegularFile()));
    }
    return descriptions;
  }

  private static byte[] readBlob(GitSource git, ObjectId id) {
    try {
      return git.openBlob(id).getCachedBytes(Limits.MAX_BLAME_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
