package dev.piton.remote.push;

import static dev.piton.remote.push.PackInput.check;

import dev.piton.api.RequestContext;
import dev.piton.model.Limits;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The inflated objects of a pack that is not thin. The request is charged for each before it is
 * allocated.
 */
public final class ReceivedPack {
  /** Limits the pack, and separately the sum of its inflated objects and deltas. */
  public static final int MAX_SIZE_BYTES = 256 << 20;

  static final int MAX_OBJECT_COUNT = 1_000_000;

  /** The greatest depth that {@code git pack-objects} writes. */
  static final int MAX_DELTA_DEPTH = 4095;

  private static final int SIGNATURE = 0x5041434b;
  private static final int OFFSET_DELTA = 6;
  private static final int REFERENCE_DELTA = 7;
  private static final int OBJECT_HEAP_BYTES = 200;

  private record Entry(long offset, GitType type, byte[] content, int depth) {}

  private record PendingDelta(long offset, byte[] instructions) {}

  private final Map<GitId, Entry> entries = new HashMap<>();
  private final Deque<Entry> unindexedEntries = new ArrayDeque<>();

  /** By their base: its offset as a Long, or its GitId. */
  private final Map<Object, List<PendingDelta>> pendingDeltas = new HashMap<>();

  private long inflatedBytes;

  private ReceivedPack() {}

  /** Reads {@code body} to its end. INVALID_REQUEST if it is malformed, TOO_LARGE past a limit. */
  public static ReceivedPack read(InputStream body) throws IOException {
    ReceivedPack pack = new ReceivedPack();
    try (PackInput input = new PackInput(body)) {
      ByteBuffer header = ByteBuffer.wrap(input.readBytes(12));
      check(header.getInt() == SIGNATURE && header.getInt() == 2, "it lacks a version 2 header");
      long count = Integer.toUnsignedLong(header.getInt());
      Limits.checkLimit("pack object count", count, MAX_OBJECT_COUNT);
      for (int index = 0; index < count; index++) {
        pack.readEntry(input);
      }
      input.verifyTrailer();
    }
    pack.indexEntries();
    return pack;
  }

  long getInflatedBytes() {
    return inflatedBytes;
  }

  /** Returns null unless the pack has an object of {@code type} with {@code id}. */
  byte @Nullable [] findContent(GitId id, GitType type) {
    Entry entry = entries.get(id);
    return entry != null && entry.type == type ? entry.content : null;
  }

  private void readEntry(PackInput input) throws IOException {
    long offset = input.getOffset();
    int next = input.readByte();
    int code = next >> 4 & 7;
    check(code != 0 && code != 5, "an object has an unknown type");
    long sizeBytes = next & 0xf;
    for (int shift = 4; next >= 0x80; shift += 7) {
      check(shift < 56, "an object's size overflows");
      next = input.readByte();
      sizeBytes |= (long) (next & 0x7f) << shift;
    }
    Object base =
        switch (code) {
          case OFFSET_DELTA -> offset - readDistance(input, offset);
          case REFERENCE_DELTA -> GitId.fromBytes(input.readBytes(GitId.SIZE_BYTES), 0);
          default -> null;
        };
    chargeObject(sizeBytes);
    byte[] content = input.inflateBytes((int) sizeBytes);
    if (base == null) {
      unindexedEntries.add(new Entry(offset, GitType.fromCode(code), content, 0));
    } else {
      pendingDeltas
          .computeIfAbsent(base, _ -> new ArrayList<>(1))
          .add(new PendingDelta(offset, content));
    }
  }

  private static long readDistance(PackInput input, long offset) throws IOException {
    long distance = -1;
    for (int next = 0x80; next >= 0x80; ) {
      next = input.readByte();
      distance = (distance + 1) << 7 | (next & 0x7f);
      check(distance < offset, "a delta's base precedes the pack");
    }
    return distance;
  }

  /** Visits each delta once, from its base, so a cycle is left unresolved. */
  private void indexEntries() {
    for (Entry entry = unindexedEntries.poll(); entry != null; entry = unindexedEntries.poll()) {
      RequestContext.getCurrent().checkDeadline();
      GitId id = GitId.compute(entry.type, entry.content);
      entries.put(id, entry);
      resolveDeltas(entry, pendingDeltas.remove(entry.offset));
      resolveDeltas(entry, pendingDeltas.remove(id));
    }
    check(pendingDeltas.isEmpty(), "it lacks the base of a delta; push with --no-thin");
  }

  private void resolveDeltas(Entry base, @Nullable List<PendingDelta> deltas) {
    if (deltas != null) {
      Limits.checkLimit("delta chain depth", base.depth + 1L, MAX_DELTA_DEPTH);
      for (PendingDelta delta : deltas) {
        byte[] content = Delta.applyDelta(base.content, delta.instructions, this::chargeObject);
        unindexedEntries.add(new Entry(delta.offset, base.type, content, base.depth + 1));
      }
    }
  }

  private void chargeObject(long sizeBytes) {
    inflatedBytes += sizeBytes;
    Limits.checkLimit("inflated pack size_bytes", inflatedBytes, MAX_SIZE_BYTES);
    RequestContext.getCurrent().addParsedBytes(OBJECT_HEAP_BYTES + sizeBytes);
  }
}
