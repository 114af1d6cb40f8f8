package dev.piton.remote.pack;

import dev.piton.model.Digest;
import dev.piton.model.TreeId;
import dev.piton.model.git.GitId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A list of {@link TreeRef}s in 52 bytes each, where the objects take 140. Not thread-safe. */
final class TreeList {
  static final int REF_BYTES = GitId.SIZE_BYTES + Digest.SIZE_BYTES;

  private static final int PAGE_REF_COUNT = 256;
  private static final Digest NO_SOURCE = new Digest(0, 0, 0, 0);

  private final List<ByteBuffer> pages = new ArrayList<>();
  private int size;

  static byte[] encodeRefs(List<TreeRef> refs) {
    ByteBuffer buffer = ByteBuffer.allocate(REF_BYTES * refs.size());
    for (TreeRef ref : refs) {
      ref.id().writeTo(buffer);
      buffer.put((ref.source() == null ? NO_SOURCE : ref.source().digest()).toBytes());
    }
    return buffer.array();
  }

  static GitId readId(ByteBuffer buffer, int offset) {
    return new GitId(
        buffer.getLong(offset),
        buffer.getLong(offset + Long.BYTES),
        buffer.getInt(offset + 2 * Long.BYTES));
  }

  /** Appends the ref at {@code offset} of a result of {@link #encodeRefs}. */
  void addEncoded(byte[] refs, int offset) {
    if (size++ % PAGE_REF_COUNT == 0) {
      pages.add(ByteBuffer.allocate(PAGE_REF_COUNT * REF_BYTES));
    }
    pages.getLast().put(refs, offset, REF_BYTES);
  }

  GitId getId(int index) {
    return readId(pages.get(index / PAGE_REF_COUNT), index % PAGE_REF_COUNT * REF_BYTES);
  }

  TreeRef getRef(int index) {
    Digest source =
        Digest.fromBytes(
            pages.get(index / PAGE_REF_COUNT).array(),
            index % PAGE_REF_COUNT * REF_BYTES + GitId.SIZE_BYTES);
    return new TreeRef(getId(index), source.equals(NO_SOURCE) ? null : new TreeId(source));
  }

  int getSize() {
    return size;
  }
}
