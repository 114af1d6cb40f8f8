package dev.piton.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link FileList}, for lookups of single paths. Its files stay encoded, and a lookup
 * decodes only those that its binary search visits. Immutable.
 */
public final class FileListPage {
  private static final int CHILD_HEAP_BYTES = 256;

  private final byte[] content;

  /** The start of each file in {@link #content}, and then the end of the last. */
  private final int[] fileOffsets;

  private final List<FileList.Page> children;

  private FileListPage(byte[] content, Decoder decoder) {
    this.content = content;
    decoder.readVersion("file list", FileList.VERSION);
    int fileCount = decoder.readInt();
    Decoder.check(fileCount <= content.length, "a file list has more files than bytes");
    fileOffsets = new int[fileCount + 1];
    for (int index = 0; index < fileCount; index++) {
      fileOffsets[index] = decoder.getPosition();
      FileChange.skip(decoder);
    }
    fileOffsets[fileCount] = decoder.getPosition();
    children = decoder.readList(FileList.Page::readFrom);
    Decoder.check(fileCount == 0 || children.isEmpty(), "a file list has both files and pages");
  }

  /** Verifies {@code object} against its id. */
  public static FileListPage decode(StoredObject object) {
    byte[] content = object.decode();
    return Decoder.decodeAll(content, decoder -> new FileListPage(content, decoder));
  }

  public int estimateHeapBytes() {
    return content.length + Integer.BYTES * fileOffsets.length + CHILD_HEAP_BYTES * children.size();
  }

  /** Returns the change of {@code path} in the subtrees of {@code pages}, or null. */
  static @Nullable FileChange findFileBelow(
      List<FileList.Page> pages,
      RepositoryPath path,
      Function<FileListId, FileListPage> pageReader) {
    for (FileList.Page page : pages) {
      if (page.lastPath().compareTo(path) >= 0) {
        FileListPage node = pageReader.apply(page.id());
        return node.children.isEmpty()
            ? node.searchFiles(path)
            : findFileBelow(node.children, path, pageReader);
      }
    }
    return null;
  }

  private @Nullable FileChange searchFiles(RepositoryPath path) {
    int startIndex = 0;
    int endIndex = fileOffsets.length - 1;
    while (startIndex < endIndex) {
      int index = (startIndex + endIndex) >>> 1;
      FileChange file =
          Decoder.decodeAll(
              Arrays.copyOfRange(content, fileOffsets[index], fileOffsets[index + 1]),
              FileChange::readFrom);
      int order = file.path().compareTo(path);
      if (order == 0) {
        return file;
      }
      if (order < 0) {
        startIndex = index + 1;
      } else {
        endIndex = index;
      }
    }
    return null;
  }
}
