package dev.piton.api.git;

import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import java.util.Arrays;
import java.util.List;

/**
 * The part of a Git tree that one shard of entries stands for, in Git's order. Immutable.
 *
 * <p>A key is an entry's name, with a slash after that of a directory. Git sorts by its bytes.
 */
record FormattedShard(byte[] content, byte[] firstKey, byte[] lastKey) {
  private static final int OVERHEAD_BYTES = 200;

  /** Sorts {@code entries}, which must not be empty. */
  static FormattedShard of(List<GitTreeEntry> entries) {
    byte[] content = GitTreeEntry.formatTree(entries);
    int lastOffset = content.length - entries.getLast().getSizeBytes();
    return new FormattedShard(content, readKey(content, 0), readKey(content, lastOffset));
  }

  long estimateHeapBytes() {
    return (long) OVERHEAD_BYTES + content.length + firstKey.length + lastKey.length;
  }

  /** Returns the key of the entry that starts at {@code offset}. */
  byte[] readKey(int offset) {
    return readKey(content, offset);
  }

  /** Returns the end of the entry that starts at {@code offset}. */
  int findEndOffset(int offset) {
    return indexOf(content, 0, offset) + 1 + GitId.SIZE_BYTES;
  }

  private static byte[] readKey(byte[] content, int offset) {
    int nameStart = indexOf(content, ' ', offset) + 1;
    // Only the mode of a directory, 40000, starts with that digit.
    boolean isDirectory = content[offset] == '4';
    int nameEnd = indexOf(content, 0, nameStart);
    byte[] key = Arrays.copyOfRange(content, nameStart, nameEnd + (isDirectory ? 1 : 0));
    if (isDirectory) {
      key[key.length - 1] = '/';
    }
    return key;
  }

  private static int indexOf(byte[] content, int value, int offset) {
    int index = offset;
    while (content[index] != value) {
      index++;
    }
    return index;
  }
}
