package dev.piton.model.git;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.piton.model.Decoder;
import dev.piton.model.FileMode;
import dev.piton.model.Tree;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a Git tree.
 *
 * @param source the entry that it stands for; null in a tree that was parsed
 */
public record GitTreeEntry(byte[] name, FileMode mode, GitId id, Tree.@Nullable Entry source) {
  private static final Map<FileMode, byte[]> MODE_PREFIXES = new EnumMap<>(FileMode.class);

  static {
    for (FileMode mode : FileMode.values()) {
      MODE_PREFIXES.put(mode, (GitMapping.formatMode(mode) + " ").getBytes(US_ASCII));
    }
  }

  /** Appends the entries of {@code tree}, which has no shards, to {@code entries}. */
  public static void addEntries(Tree tree, GitIdList ids, List<GitTreeEntry> entries) {
    List<Tree.Member> members = tree.members();
    Decoder.check(ids.getIdCount() == members.size(), "an id list does not match its tree");
    for (int index = 0; index < members.size(); index++) {
      Tree.Entry entry = (Tree.Entry) members.get(index);
      entries.add(of(entry, ids.getId(index), ids.rejectedIndexes().contains(index)));
    }
  }

  /** {@code isRejected} is whether Git rejects the content of {@code entry} under its name. */
  public static GitTreeEntry of(Tree.Entry entry, GitId id, boolean isRejected) {
    FileMode mode = GitMapping.getMode(entry.value());
    // A directory of the same name is rejected too, so it has the substitute's spelling.
    FileMode nameMode = isRejected ? FileMode.DIRECTORY : mode;
    return new GitTreeEntry(GitMapping.formatName(entry.name(), nameMode), mode, id, entry);
  }

  public boolean hasNameAndModeOf(GitTreeEntry other) {
    return mode == other.mode && Arrays.equals(name, other.name);
  }

  /** Returns the length of this entry in its tree, where it ends with the id. */
  public int getSizeBytes() {
    return getModePrefix().length + name.length + 1 + GitId.SIZE_BYTES;
  }

  /** Sorts {@code entries} as Git does, and returns the bytes of their tree. */
  public static byte[] formatTree(List<GitTreeEntry> entries) {
    entries.sort(GitTreeEntry::compareEntries);
    int sizeBytes = 0;
    for (GitTreeEntry entry : entries) {
      sizeBytes += entry.getSizeBytes();
    }
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    for (GitTreeEntry entry : entries) {
      entry.id.writeTo(buffer.put(entry.getModePrefix()).put(entry.name).put((byte) 0));
    }
    return buffer.array();
  }

  /** Parses any tree that Git can walk, with legacy modes and in any order. */
  public static List<GitTreeEntry> parseTree(byte[] content) {
    List<GitTreeEntry> entries = new ArrayList<>();
    int offset = 0;
    while (offset < content.length) {
      int mode = 0;
      while (offset < content.length && content[offset] != ' ') {
        mode = mode << 3 | (content[offset++] & 7);
      }
      int nameStart = ++offset;
      while (offset < content.length && content[offset] != 0) {
        offset++;
      }
      Decoder.check(offset + GitId.SIZE_BYTES < content.length, "a Git tree is truncated");
      entries.add(
          new GitTreeEntry(
              Arrays.copyOfRange(content, nameStart, offset),
              parseMode(mode),
              GitId.fromBytes(content, offset + 1),
              null));
      offset += 1 + GitId.SIZE_BYTES;
    }
    return entries;
  }

  private static FileMode parseMode(int mode) {
    return switch (mode >> 12 & 0xf) {
      case 0x4 -> FileMode.DIRECTORY;
      case 0x8 -> (mode & 0x40) == 0 ? FileMode.FILE : FileMode.EXECUTABLE;
      case 0xa -> FileMode.SYMLINK;
      default -> FileMode.SUBMODULE;
    };
  }

  private byte[] getModePrefix() {
    return requireNonNull(MODE_PREFIXES.get(mode));
  }

  /** A directory sorts as if its name ended with a slash. */
  private static int compareEntries(GitTreeEntry left, GitTreeEntry right) {
    int index = Arrays.mismatch(left.name, right.name);
    return index < 0 ? 0 : left.getSortByte(index) - right.getSortByte(index);
  }

  private int getSortByte(int index) {
    return index < name.length ? name[index] & 0xff : mode == FileMode.DIRECTORY ? '/' : 0;
  }
}
