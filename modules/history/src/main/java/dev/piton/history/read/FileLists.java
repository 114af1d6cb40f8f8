package dev.piton.history.read;

import dev.piton.api.Repository;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListId;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Reads ranges of a changeset's files in one round trip per level of its file list. */
public final class FileLists {
  private FileLists() {}

  /** Returns up to {@code maxCount} files whose paths are greater than {@code after}. */
  public static List<FileChange> readFiles(
      Repository repository, FileList root, RepositoryPath after, int maxCount) {
    List<FileList> level = List.of(root);
    while (!level.isEmpty() && !level.getFirst().pages().isEmpty()) {
      List<FileListId> ids = new ArrayList<>();
      long certainCount = 0;
      for (FileList node : level) {
        for (FileList.Page page : node.pages()) {
          if (certainCount < maxCount && page.lastPath().compareTo(after) > 0) {
            // Of the first page, only the last file is certain to follow the start.
            certainCount += ids.isEmpty() ? 1 : page.fileCount();
            ids.add(page.id());
          }
        }
      }
      level = repository.readObjects(ids).stream().map(FileList::decode).toList();
    }
    return level.stream()
        .flatMap(node -> node.files().stream())
        .filter(file -> file.path().compareTo(after) > 0)
        .limit(maxCount)
        .toList();
  }

  /** Returns whether a file is at or under one of {@code paths}. Every list touches the root. */
  public static boolean touchesPaths(
      Repository repository, FileList root, List<RepositoryPath> paths) {
    return paths.stream()
        .anyMatch(path -> {
          if (path.isRoot()) {
            return true;
          }
          Iterator<FileChange> files = root.iterateFiles(repository::readObject, path);
          return files.hasNext() && files.next().path().isWithin(path);
        });
  }
}
