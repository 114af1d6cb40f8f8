package dev.piton.sim.generate;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.eclipse.jgit.internal.storage.file.BasePackIndexWriter;
import org.eclipse.jgit.internal.storage.pack.DeltaEncoder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdOwnerMap;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.jspecify.annotations.Nullable;

/**
 * Writes Git objects straight into pack files. Thread-safe: callers hash and compress in parallel,
 * and hold the lock only to append. JGit's inserter does all of that on one thread.
 */
final class PackFileWriter implements AutoCloseable {
  /** Bounds the index entries held in memory. */
  private static final int MAX_PACK_OBJECT_COUNT = 4_000_000;

  private static final int HEADER_SIZE_BYTES = 12;
  private static final int BUFFER_SIZE_BYTES = 1 << 20;
  private static final ThreadLocal<Deflater> FAST_DEFLATER =
      ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED));
  private static final ThreadLocal<Deflater> STORING_DEFLATER =
      ThreadLocal.withInitial(() -> new Deflater(Deflater.NO_COMPRESSION));

  private final Path packDirectory;
  private @Nullable OpenPack current;

  PackFileWriter(Path packDirectory) {
    this.packDirectory = packDirectory;
  }

  ObjectId writeObject(int type, byte[] content, boolean compressible) {
    ObjectId id = computeId(type, content);
    writeEntry(id, encodeEntry(type, new byte[0], content, compressible), null);
    return id;
  }

  /** Writes a tree as its difference from {@code base}, an earlier tree of the same length. */
  ObjectId writeTreeDelta(byte[] content, ObjectId baseId, byte[] base) {
    ObjectId id = computeId(Constants.OBJ_TREE, content);
    byte[] rawBaseId = new byte[Constants.OBJECT_ID_LENGTH];
    baseId.copyRawTo(rawBaseId, 0);
    // A delta's base must be in the same pack, so one that would start a new pack is written whole.
    byte[] delta =
        encodeEntry(Constants.OBJ_REF_DELTA, rawBaseId, encodeDelta(base, content), false);
    if (!writeEntry(id, delta, baseId)) {
      writeEntry(id, encodeEntry(Constants.OBJ_TREE, new byte[0], content, false), null);
    }
    return id;
  }

  private static byte[] encodeDelta(byte[] base, byte[] content) {
    ByteArrayOutputStream delta = new ByteArrayOutputStream();
    try {
      DeltaEncoder encoder = new DeltaEncoder(delta, base.length, content.length);
      for (int offset = 0; offset < content.length; ) {
        int mismatch = Arrays.mismatch(base, offset, base.length, content, offset, content.length);
        int equalCount = mismatch < 0 ? content.length - offset : mismatch;
        int changedCount =
            Math.min(Constants.OBJECT_ID_LENGTH, content.length - offset - equalCount);
        encoder.copy(offset, equalCount);
        encoder.insert(content, offset + equalCount, changedCount);
        offset += equalCount + changedCount;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return delta.toByteArray();
  }

  private static ObjectId computeId(int type, byte[] content) {
    MessageDigest digest = Constants.newMessageDigest();
    digest.update((Constants.typeString(type) + " " + content.length + "\0").getBytes(US_ASCII));
    return ObjectId.fromRaw(digest.digest(content));
  }

  /** Returns false, and writes nothing, if {@code baseId} is not in the open pack. */
  private boolean writeEntry(ObjectId id, byte[] encoded, @Nullable ObjectId baseId) {
    CRC32 checksum = new CRC32();
    checksum.update(encoded);
    PackedObjectInfo entry = new PackedObjectInfo(id);
    entry.setCRC((int) checksum.getValue());
    try {
      OpenPack full;
      synchronized (this) {
        // A tree can return to an earlier state. A second copy could form a cycle of deltas.
        if (current != null && current.index.contains(id)) {
          return true;
        }
        if (baseId != null && (current == null || !current.index.contains(baseId))) {
          return false;
        }
        full = appendEntry(entry, encoded);
      }
      if (full != null) {
        full.finishPack();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }

  private static byte[] encodeEntry(int type, byte[] baseId, byte[] content, boolean compressible) {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream(content.length + 32);
    int headerByte = type << 4 | (content.length & 0xf);
    for (int rest = content.length >>> 4; rest > 0; rest >>>= 7) {
      encoded.write(headerByte | 0x80);
      headerByte = rest & 0x7f;
    }
    encoded.write(headerByte);
    encoded.writeBytes(baseId);
    Deflater deflater = (compressible ? FAST_DEFLATER : STORING_DEFLATER).get();
    deflater.reset();
    deflater.setInput(content);
    deflater.finish();
    byte[] buffer = new byte[content.length + 32];
    while (!deflater.finished()) {
      encoded.write(buffer, 0, deflater.deflate(buffer));
    }
    return encoded.toByteArray();
  }

  /** Returns the pack if it is now full. The caller finishes it, without the lock. */
  private synchronized @Nullable OpenPack appendEntry(PackedObjectInfo entry, byte[] encoded)
      throws IOException {
    OpenPack pack =
        current != null ? current : new OpenPack(packDirectory.resolve("tmp_" + entry.name()));
    entry.setOffset(pack.offset);
    pack.index.add(entry);
    pack.output.write(encoded);
    pack.offset += encoded.length;
    boolean isFull = pack.index.size() == MAX_PACK_OBJECT_COUNT;
    current = isFull ? null : pack;
    return isFull ? pack : null;
  }

  @Override
  public synchronized void close() throws IOException {
    if (current != null) {
      current.finishPack();
      current = null;
    }
  }

  private static final class OpenPack {
    private final Path file;
    private final OutputStream output;
    private final ObjectIdOwnerMap<PackedObjectInfo> index = new ObjectIdOwnerMap<>();
    private long offset = HEADER_SIZE_BYTES;

    OpenPack(Path file) throws IOException {
      this.file = file;
      output = new BufferedOutputStream(Files.newOutputStream(file), BUFFER_SIZE_BYTES);
      output.write(new byte[HEADER_SIZE_BYTES]);
    }

    /** The header holds the object count, so the checksum needs a second pass over the file. */
    void finishPack() throws IOException {
      output.close();
      List<PackedObjectInfo> entries = new ArrayList<>(index.size());
      index.forEach(entries::add);
      MessageDigest digest = Constants.newMessageDigest();
      byte[] checksum;
      try (FileChannel pack = FileChannel.open(file, READ, WRITE)) {
        ByteBuffer buffer = ByteBuffer.allocate(BUFFER_SIZE_BYTES);
        pack.write(buffer.put(Constants.PACK_SIGNATURE).putInt(2).putInt(entries.size()).flip(), 0);
        while (pack.read(buffer.clear()) >= 0) {
          digest.update(buffer.flip());
        }
        checksum = digest.digest();
        pack.write(ByteBuffer.wrap(checksum));
      }
      String name = "pack-" + ObjectId.fromRaw(checksum).name();
      Files.move(file, file.resolveSibling(name + ".pack"));
      Collections.sort(entries);
      try (OutputStream indexFile = Files.newOutputStream(file.resolveSibling(name + ".idx"))) {
        BasePackIndexWriter.createVersion(indexFile, 2).write(entries, checksum);
      }
    }
  }
}
