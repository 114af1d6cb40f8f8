package dev.piton.model;

import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The files of a changeset in path order, as a node of a B-tree: it holds either files or pages,
 * never both. The root node is part of the changeset; every other node is an object. {@link
 * FileListWriter} builds one.
 */
public record FileList(List<FileChange> files, List<Page> pages) {
  public static final FileList EMPTY = new FileList(List.of(), List.of());
  static final int VERSION = 1;

  /** A child node, which holds {@code fileCount} files up to and including {@code lastPath}. */
  public record Page(FileListId id, RepositoryPath lastPath, long fileCount) {
    void writeTo(Encoder encoder) {
      encoder.writeDigest(id.digest()).writePath(lastPath).writeVarint(fileCount);
    }

    static Page readFrom(Decoder decoder) {
      return new Page(
          new FileListId(decoder.readDigest()), decoder.readPath(), decoder.readVarint());
    }
  }

  public FileList {
    files = List.copyOf(files);
    pages = List.copyOf(pages);
    if (!files.isEmpty() && !pages.isEmpty()) {
      throw new IllegalArgumentException("a file list has both files and pages");
    }
  }

  public long getFileCount() {
    long fileCount = files.size();
    for (Page page : pages) {
      fileCount += page.fileCount();
    }
    return fileCount;
  }

  /**
   * Iterates over the files whose paths are at least {@code firstPath}, reading each page when it
   * is reached.
   */
  public Iterator<FileChange> iterateFiles(
      Function<ObjectId, StoredObject> reader, RepositoryPath firstPath) {
    Iterator<FileChange> ownFiles =
        files.stream().filter(file -> file.path().compareTo(firstPath) >= 0).iterator();
    Iterator<Page> ownPages =
        pages.stream().filter(page -> page.lastPath().compareTo(firstPath) >= 0).iterator();
    return new Iterator<>() {
      private Iterator<FileChange> current = ownFiles;

      @Override
      public boolean hasNext() {
        while (!current.hasNext() && ownPages.hasNext()) {
          current = decode(reader.apply(ownPages.next().id())).iterateFiles(reader, firstPath);
        }
        return current.hasNext();
      }

      @Override
      public FileChange next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return current.next();
      }
    };
  }

  public Iterator<FileChange> iterateFiles(Function<ObjectId, StoredObject> reader) {
    return pages.isEmpty() ? files.iterator() : iterateFiles(reader, RepositoryPath.ROOT);
  }

  /** Returns the change of exactly {@code path}, or null. Reads one page per level. */
  public @Nullable FileChange findFile(
      Function<ObjectId, StoredObject> reader, RepositoryPath path) {
    return findFile(path, id -> FileListPage.decode(reader.apply(id)));
  }

  /** The same, for a {@code pageReader} that may keep the pages that it has decoded. */
  public @Nullable FileChange findFile(
      RepositoryPath path, Function<FileListId, FileListPage> pageReader) {
    return pages.isEmpty()
        ? files.stream().filter(file -> file.path().equals(path)).findFirst().orElse(null)
        : FileListPage.findFileBelow(pages, path, pageReader);
  }

  public void writeTo(Encoder encoder) {
    encoder.writeList(files, FileChange::writeTo).writeList(pages, Page::writeTo);
  }

  public static FileList readFrom(Decoder decoder) {
    return new FileList(decoder.readList(FileChange::readFrom), decoder.readList(Page::readFrom));
  }

  StoredObject toObject() {
    Encoder encoder = new Encoder().writeByte(VERSION);
    writeTo(encoder);
    return StoredObject.create(ObjectKind.FILE_LIST, encoder.toByteArray());
  }

  public static FileList decode(StoredObject object) {
    return Decoder.decodeAll(
        object.decode(),
        decoder -> {
          decoder.readVersion("file list", VERSION);
          return readFrom(decoder);
        });
  }
}
