package dev.piton.model;

import java.util.Arrays;
import java.util.List;

/**
 * The bytes of a tree, with its totals. Replacing a member copies the other members' bytes, which
 * is several times faster than following the references of each. Immutable.
 */
final class TreeEncoding {
  private final byte[] content;

  /** Where each member starts, followed by the length of {@code content}. */
  private final int[] offsets;

  private final long fileCount;
  private final long sizeBytes;

  private TreeEncoding(byte[] content, int[] offsets, long fileCount, long sizeBytes) {
    this.content = content;
    this.offsets = offsets;
    this.fileCount = fileCount;
    this.sizeBytes = sizeBytes;
  }

  static TreeEncoding encodeMembers(List<Tree.Member> members) {
    Encoder encoder = new Encoder(16 + 72 * members.size()).writeByte(Tree.VERSION);
    encoder
        .writeBoolean(!members.isEmpty() && members.getFirst() instanceof Tree.Shard)
        .writeVarint(members.size());
    int[] offsets = new int[members.size() + 1];
    long fileCount = 0;
    long sizeBytes = 0;
    for (int index = 0; index < members.size(); index++) {
      Tree.Member member = members.get(index);
      offsets[index] = encoder.getSizeBytes();
      writeMember(member, encoder);
      fileCount += member.value().fileCount();
      sizeBytes += member.value().sizeBytes();
    }
    offsets[members.size()] = encoder.getSizeBytes();
    return new TreeEncoding(encoder.toByteArray(), offsets, fileCount, sizeBytes);
  }

  private static void writeMember(Tree.Member member, Encoder encoder) {
    encoder.writeString(member.firstName());
    if (member instanceof Tree.Shard shard) {
      encoder.writeString(shard.lastName()).writeVarint(shard.entryCount());
    }
    member.value().writeTo(encoder);
  }

  /** {@code oldValue} is the value of the entry at {@code index}. */
  TreeEncoding replaceEntry(int index, TreeValue oldValue, Tree.Entry entry) {
    Encoder encoder = new Encoder(96);
    writeMember(entry, encoder);
    byte[] encodedEntry = encoder.toByteArray();
    int end = offsets[index + 1];
    int growth = offsets[index] + encodedEntry.length - end;
    byte[] newContent = Arrays.copyOf(content, content.length + growth);
    System.arraycopy(encodedEntry, 0, newContent, offsets[index], encodedEntry.length);
    System.arraycopy(content, end, newContent, end + growth, content.length - end);
    int[] newOffsets = offsets.clone();
    for (int later = index + 1; later < newOffsets.length; later++) {
      newOffsets[later] += growth;
    }
    return new TreeEncoding(
        newContent,
        newOffsets,
        fileCount - oldValue.fileCount() + entry.value().fileCount(),
        sizeBytes - oldValue.sizeBytes() + entry.value().sizeBytes());
  }

  StoredObject toObject() {
    return StoredObject.create(ObjectKind.TREE, content);
  }

  TreeValue.Directory toDirectory(TreeId id) {
    return new TreeValue.Directory(id, fileCount, sizeBytes);
  }
}
