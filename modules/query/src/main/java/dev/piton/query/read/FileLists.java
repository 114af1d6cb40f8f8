package dev.piton.query.read;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListId;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Reads ranges of a changeset's files in one round trip per level of its file list. */
public final class FileLists {
  /** Nodes have about this size, whatever the length of their paths. */
  private static final long NODE_BYTES = 64 << 10;

  /** A decoded file, beside its encoding. */
  private static final long FILE_BYTES = 192;

  private static final int MAX_PAGE_NODE_COUNT = 24;

  private FileLists() {}

  /** As {@link #readFiles}, but fewer if their paths are long; at least one if there is any. */
  public static List<FileChange> readPage(
      Repository repository, FileList root, RepositoryPath after, int maxCount) {
    return readFiles(repository, root, after, maxCount, MAX_PAGE_NODE_COUNT);
  }

  /** Returns whether the last of the files is {@code path}. */
  public static boolean endsWith(FileList root, RepositoryPath path) {
    return path.equals(
        root.pages().isEmpty() ? root.files().getLast().path() : root.pages().getLast().lastPath());
  }

  /** Returns up to {@code maxCount} files whose paths are greater than {@code after}. */
  public static List<FileChange> readFiles(
      Repository repository, FileList root, RepositoryPath after, int maxCount) {
    return readFiles(repository, root, after, maxCount, Integer.MAX_VALUE);
  }

  private static List<FileChange> readFiles(
      Repository repository, FileList root, RepositoryPath after, int maxCount, int maxNodeCount) {
    List<FileList> level = List.of(root);
    while (!level.isEmpty() && !level.getFirst().pages().isEmpty()) {
      List<FileListId> ids = new ArrayList<>();
      long certainCount = 0;
      for (FileList node : level) {
        for (FileList.Page page : node.pages()) {
          if (certainCount < maxCount
              && ids.size() < maxNodeCount
              && page.lastPath().compareTo(after) > 0) {
            // Of the first page, only the last file is certain to follow the start.
            certainCount += ids.isEmpty() ? 1 : page.fileCount();
            ids.add(page.id());
          }
        }
      }
      RequestContext.getCurrent()
          .holdMemory(NODE_BYTES * ids.size() + FILE_BYTES * Math.min(certainCount, maxCount));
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
          RequestContext.getCurrent().checkDeadline();
          if (path.isRoot()) {
            return true;
          }
          Iterator<FileChange> files = root.iterateFiles(repository::readObject, path);
          return files.hasNext() && files.next().path().isWithin(path);
        });
  }
}
