package dev.piton.model.git;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What a tree object of entries lacks to become part of a Git tree. Immutable.
 *
 * @param ids 20 bytes for each entry, in the tree's order
 * @param rejectedIndexes the entries whose content {@code git fsck} rejects under their name
 */
public record GitIdList(byte[] ids, List<Integer> rejectedIndexes) {
  public GitIdList {
    Decoder.check(ids.length % GitId.SIZE_BYTES == 0, "an id list ends within an id");
    rejectedIndexes = List.copyOf(rejectedIndexes);
  }

  public static GitIdList of(List<GitId> ids, List<Integer> rejectedIndexes) {
    ByteBuffer buffer = ByteBuffer.allocate(ids.size() * GitId.SIZE_BYTES);
    ids.forEach(id -> id.writeTo(buffer));
    return new GitIdList(buffer.array(), rejectedIndexes);
  }

  public int getIdCount() {
    return ids.length / GitId.SIZE_BYTES;
  }

  public GitId getId(int index) {
    return GitId.fromBytes(ids, index * GitId.SIZE_BYTES);
  }

  public void writeTo(Encoder encoder) {
    encoder
        .writeBytes(ids)
        .writeList(rejectedIndexes, (index, output) -> output.writeVarint(index));
  }

  public static GitIdList readFrom(Decoder decoder) {
    return new GitIdList(decoder.readBytes(), decoder.readList(Decoder::readInt));
  }
}
