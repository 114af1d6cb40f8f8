package dev.piton.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Builds a {@link FileList} from files in path order, holding one page of them in memory. Not
 * thread-safe.
 */
public final class FileListWriter {
  private static final int MAX_INLINE_BYTES = 1024;
  private static final int PAGE_BYTES = 64 << 10;
  private static final int MAX_PAGE_COUNT = 128;

  private final Consumer<StoredObject> sink;
  private final List<FileChange> files = new ArrayList<>();
  private final List<FileList.Page> pages = new ArrayList<>();
  private Encoder encodedFiles = new Encoder();

  /** {@code sink} receives each page, children before parents. */
  public FileListWriter(Consumer<StoredObject> sink) {
    this.sink = sink;
  }

  public static FileList writeFiles(Iterable<FileChange> files, Consumer<StoredObject> sink) {
    FileListWriter writer = new FileListWriter(sink);
    files.forEach(writer::addFile);
    return writer.finishList();
  }

  public void addFile(FileChange file) {
    files.add(file);
    file.writeTo(encodedFiles);
    if (encodedFiles.getSizeBytes() >= PAGE_BYTES) {
      flushFiles();
    }
  }

  /** Returns the root node: the files themselves if they are few, or else one page. */
  public FileList finishList() {
    if (pages.isEmpty() && encodedFiles.getSizeBytes() <= MAX_INLINE_BYTES) {
      return new FileList(files, List.of());
    }
    flushFiles();
    List<FileList.Page> level = pages;
    while (level.size() > 1) {
      List<FileList.Page> parents = new ArrayList<>();
      for (int start = 0; start < level.size(); start += MAX_PAGE_COUNT) {
        List<FileList.Page> children =
            level.subList(start, Math.min(level.size(), start + MAX_PAGE_COUNT));
        parents.add(writePage(new FileList(List.of(), children), children.getLast().lastPath()));
      }
      level = parents;
    }
    return new FileList(List.of(), level);
  }

  private void flushFiles() {
    if (!files.isEmpty()) {
      pages.add(writePage(new FileList(files, List.of()), files.getLast().path()));
      files.clear();
      encodedFiles = new Encoder();
    }
  }

  private FileList.Page writePage(FileList node, RepositoryPath lastPath) {
    StoredObject object = node.toObject();
    sink.accept(object);
    return new FileList.Page((FileListId) object.id(), lastPath, node.getFileCount());
  }
}
