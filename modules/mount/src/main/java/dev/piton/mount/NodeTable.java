package dev.piton.mount;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.piton.model.Digest;
import dev.piton.model.PathHash;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that the kernel knows, by id, in a memory file that the helper keeps across restarts of
 * this process. A node lives until the kernel has forgotten each lookup of it. Thread-safe.
 *
 * <p>An id is a slot's index and its generation, so none is used twice. A slot is valid from the
 * store of its lookup count, which comes last, and a count rises before the reply that it stands
 * for. So a kill at any instruction can leak a slot, and do no other harm. The hash chains and the
 * free list are derived again when the table opens.
 */
final class NodeTable {
  private static final int VERSION = 1;
  private static final int SLOT_BYTES = 128;
  private static final int MAX_SLOT_COUNT = 1 << 25;
  private static final int MIN_BUCKET_COUNT = 1 << 12;

  /** Chains grow longer past this, so that the heap holds at most 8 MiB of the table. */
  private static final int MAX_BUCKET_COUNT = 1 << 21;

  // Slot 0 is the header.
  private static final long HEADER_VERSION = 0;
  private static final long HEADER_LAST_INDEX = 4;

  private static final long GENERATION = 0;
  private static final long NEXT_INDEX = 4;
  private static final long LOOKUP_COUNT = 8;
  private static final long PATH = 16;
  private static final long CONTENT = 32;
  private static final long SECOND_CONTENT = 64;
  private static final long SIZE = 96;
  private static final long PARENT_ID = 104;
  private static final long HASH = 112;
  private static final long TYPE = 116;
  private static final long HAS_SECOND_CONTENT = 117;

  private static final List<Node.Type> TYPES = List.of(Node.Type.values());

  private final MemorySegment slots;
  private int[] buckets = new int[0];
  private int firstFreeIndex;
  private int nodeCount;

  /** {@code slots} is zeroed, or as an earlier instance left it. */
  NodeTable(MemorySegment slots) throws IOException {
    this.slots = slots;
    int version = slots.get(JAVA_INT, HEADER_VERSION);
    if (version != 0 && version != VERSION) {
      throw new IOException(
          "the node table has version="
              + version
              + " of another release; restart the mount helper");
    }
    slots.set(JAVA_INT, HEADER_VERSION, VERSION);
    rebuildChains();
  }

  /** The file is sparse, and takes {@value #SLOT_BYTES} bytes of memory for each node. */
  static NodeTable open(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long sizeBytes = (long) SLOT_BYTES * MAX_SLOT_COUNT;
      return new NodeTable(
          channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, Arena.ofAuto()));
    }
  }

  private void rebuildChains() {
    int lastIndex = slots.get(JAVA_INT, HEADER_LAST_INDEX);
    buckets =
        new int
            [Math.clamp(2L * Integer.highestOneBit(lastIndex), MIN_BUCKET_COUNT, MAX_BUCKET_COUNT)];
    firstFreeIndex = 0;
    nodeCount = 0;
    for (int index = lastIndex; index > 0; index--) {
      if (getLong(index, LOOKUP_COUNT) == 0) {
        addToFreeList(index);
      } else {
        addToChain(index);
      }
    }
  }

  /** Returns the id of {@code node}, and counts one lookup of it. */
  synchronized long acquireNode(Node node) {
    int hash = node.hashIdentity();
    for (int index = buckets[getBucket(hash)]; index != 0; index = getInt(index, NEXT_INDEX)) {
      if (getInt(index, HASH) == hash && readNode(index).hasSameIdentity(node)) {
        setLong(index, LOOKUP_COUNT, getLong(index, LOOKUP_COUNT) + 1);
        setLong(index, PARENT_ID, node.parentId());
        return getId(index);
      }
    }
    int index = allocateSlot();
    setInt(index, GENERATION, Math.max(1, getInt(index, GENERATION) + 1));
    setInt(index, HASH, hash);
    writeNode(index, node);
    VarHandle.storeStoreFence();
    setLong(index, LOOKUP_COUNT, 1);
    addToChain(index);
    if (nodeCount > buckets.length && buckets.length < MAX_BUCKET_COUNT) {
      rebuildChains();
    }
    return getId(index);
  }

  /** Returns null for the root, and for an id that was forgotten. */
  synchronized @Nullable Node findNode(long id) {
    return isValid(id) ? readNode((int) id) : null;
  }

  synchronized void forgetNode(long id, long lookupCount) {
    if (!isValid(id)) {
      return;
    }
    int index = (int) id;
    long remainingCount = Math.max(0, getLong(index, LOOKUP_COUNT) - lookupCount);
    setLong(index, LOOKUP_COUNT, remainingCount);
    if (remainingCount == 0) {
      removeFromChain(index);
      addToFreeList(index);
    }
  }

  /**
   * Passes each node that lives throughout the call, with its id. {@code visitor} runs without the
   * lock.
   */
  void visitNodes(BiConsumer<Long, Node> visitor) {
    for (int index = getLastIndex(); index > 0; index--) {
      long id = readId(index);
      Node node = findNode(id);
      if (node != null) {
        visitor.accept(id, node);
      }
    }
  }

  private synchronized int getLastIndex() {
    return slots.get(JAVA_INT, HEADER_LAST_INDEX);
  }

  private synchronized long readId(int index) {
    return getId(index);
  }

  synchronized int getNodeCount() {
    return nodeCount;
  }

  private boolean isValid(long id) {
    int index = (int) id;
    return index > 0
        && index <= slots.get(JAVA_INT, HEADER_LAST_INDEX)
        && getId(index) == id
        && getLong(index, LOOKUP_COUNT) > 0;
  }

  private long getId(int index) {
    return (long) getInt(index, GENERATION) << Integer.SIZE | index;
  }

  private int getBucket(int hash) {
    return hash & (buckets.length - 1);
  }

  private int allocateSlot() {
    if (firstFreeIndex != 0) {
      int index = firstFreeIndex;
      firstFreeIndex = getInt(index, NEXT_INDEX);
      return index;
    }
    int index = slots.get(JAVA_INT, HEADER_LAST_INDEX) + 1;
    if (index >= slots.byteSize() / SLOT_BYTES) {
      throw new IllegalStateException("the node table is full at node_count=" + nodeCount);
    }
    // An overlay stores ids on disk, where those of an earlier boot's table must match none.
    setInt(index, GENERATION, ThreadLocalRandom.current().nextInt(1 << 30));
    slots.set(JAVA_INT, HEADER_LAST_INDEX, index);
    return index;
  }

  private void addToFreeList(int index) {
    setInt(index, NEXT_INDEX, firstFreeIndex);
    firstFreeIndex = index;
  }

  private void addToChain(int index) {
    int bucket = getBucket(getInt(index, HASH));
    setInt(index, NEXT_INDEX, buckets[bucket]);
    buckets[bucket] = index;
    nodeCount++;
  }

  private void removeFromChain(int index) {
    int bucket = getBucket(getInt(index, HASH));
    if (buckets[bucket] == index) {
      buckets[bucket] = getInt(index, NEXT_INDEX);
    } else {
      int previous = buckets[bucket];
      while (getInt(previous, NEXT_INDEX) != index) {
        previous = getInt(previous, NEXT_INDEX);
      }
      setInt(previous, NEXT_INDEX, getInt(index, NEXT_INDEX));
    }
    nodeCount--;
  }

  private void writeNode(int index, Node node) {
    setLong(index, PATH, node.path().high());
    setLong(index, PATH + Long.BYTES, node.path().low());
    setDigest(index, CONTENT, node.content());
    if (node.secondContent() != null) {
      setDigest(index, SECOND_CONTENT, node.secondContent());
    }
    setLong(index, SIZE, node.sizeBytes());
    setLong(index, PARENT_ID, node.parentId());
    slots.set(JAVA_BYTE, getOffset(index, TYPE), (byte) TYPES.indexOf(node.type()));
    slots.set(
        JAVA_BYTE,
        getOffset(index, HAS_SECOND_CONTENT),
        (byte) (node.secondContent() == null ? 0 : 1));
  }

  private Node readNode(int index) {
    boolean hasSecondContent = slots.get(JAVA_BYTE, getOffset(index, HAS_SECOND_CONTENT)) != 0;
    return new Node(
        TYPES.get(slots.get(JAVA_BYTE, getOffset(index, TYPE))),
        new PathHash(getLong(index, PATH), getLong(index, PATH + Long.BYTES)),
        getDigest(index, CONTENT),
        hasSecondContent ? getDigest(index, SECOND_CONTENT) : null,
        getLong(index, SIZE),
        getLong(index, PARENT_ID));
  }

  private Digest getDigest(int index, long field) {
    return new Digest(
        getLong(index, field),
        getLong(index, field + 8),
        getLong(index, field + 16),
        getLong(index, field + 24));
  }

  private void setDigest(int index, long field, Digest digest) {
    setLong(index, field, digest.word0());
    setLong(index, field + 8, digest.word1());
    setLong(index, field + 16, digest.word2());
    setLong(index, field + 24, digest.word3());
  }

  private static long getOffset(int index, long field) {
    return (long) index * SLOT_BYTES + field;
  }

  private int getInt(int index, long field) {
    return slots.get(JAVA_INT, getOffset(index, field));
  }

  private void setInt(int index, long field, int value) {
    slots.set(JAVA_INT, getOffset(index, field), value);
  }

  private long getLong(int index, long field) {
    return slots.get(JAVA_LONG, getOffset(index, field));
  }

  private void setLong(int index, long field, long value) {
    slots.set(JAVA_LONG, getOffset(index, field), value);
  }
}
