package dev.piton.pack;

import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A sorted run that locates the objects of some packs by the first 8 bytes of their digests. A
 * prefix is only a hint, since two digests can share it. Memory holds the first prefix of each
 * block, so a lookup reads one block. Thread-safe.
 */
final class PackIndex {
  static final int MAX_PACK_COUNT = 1 << 16;
  static final int MAX_FRAME_COUNT = 1 << 16;

  private static final int MAGIC = 0x50544958; // "PTIX"
  private static final int VERSION = 1;
  private static final int ENTRY_BYTES = Long.BYTES + 3 * Short.BYTES;
  private static final int BLOCK_BYTES = 4096;
  static final int BLOCK_ENTRY_COUNT = (BLOCK_BYTES - Integer.BYTES) / ENTRY_BYTES;

  /** A pack's file name, and the digest of its footer. */
  record PackName(String fileName, Digest footerDigest) {}

  record Entry(long prefix, int packIndex, int frameIndex, int position) {}

  private final Path file;
  private final List<PackName> packs;
  private final long entryCount;
  private final long[] firstPrefixes;

  private PackIndex(Path file, Decoder footer) {
    this.file = file;
    footer.readVersion("pack index", VERSION);
    packs = footer.readList(input -> new PackName(input.readString(), input.readDigest()));
    packs.forEach(pack -> RepositoryPath.checkName(pack.fileName()));
    entryCount = footer.readVarint();
    ByteBuffer prefixes = ByteBuffer.wrap(footer.readBytes());
    firstPrefixes = new long[prefixes.remaining() / Long.BYTES];
    prefixes.asLongBuffer().get(firstPrefixes);
    Decoder.check(
        firstPrefixes.length == Math.ceilDiv(entryCount, BLOCK_ENTRY_COUNT),
        "an index has a wrong block count");
  }

  static PackIndex open(Path file) throws IOException {
    PackFiles.Footer footer = PackFiles.readFooter(RangeSource.ofFile(file), MAGIC);
    PackIndex index = Decoder.decodeAll(footer.bytes(), decoder -> new PackIndex(file, decoder));
    PackFiles.checkIntact(
        footer.offset() == (long) BLOCK_BYTES * index.firstPrefixes.length, file, "length");
    return index;
  }

  /** Sorts {@code entries}, and writes them as an index of {@code packs}. */
  static void writeIndex(OutputStream output, List<PackName> packs, List<Entry> entries)
      throws IOException {
    entries.sort((first, second) -> Long.compareUnsigned(first.prefix(), second.prefix()));
    ByteBuffer firstPrefixes =
        ByteBuffer.allocate(Long.BYTES * Math.ceilDiv(entries.size(), BLOCK_ENTRY_COUNT));
    for (int start = 0; start < entries.size(); start += BLOCK_ENTRY_COUNT) {
      ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
      for (Entry entry :
          entries.subList(start, Math.min(start + BLOCK_ENTRY_COUNT, entries.size()))) {
        block
            .putLong(entry.prefix())
            .putChar((char) entry.packIndex())
            .putChar((char) entry.frameIndex())
            .putChar((char) entry.position());
      }
      firstPrefixes.putLong(block.getLong(0));
      int checksumOffset = BLOCK_BYTES - Integer.BYTES;
      output.write(
          block
              .putInt(checksumOffset, PackFiles.computeChecksum(block.array(), checksumOffset))
              .array());
    }
    Encoder footer =
        new Encoder()
            .writeByte(VERSION)
            .writeList(
                packs,
                (pack, encoder) ->
                    encoder.writeString(pack.fileName()).writeDigest(pack.footerDigest()))
            .writeVarint(entries.size())
            .writeBytes(firstPrefixes.array());
    output.write(PackFiles.encodeFooter(footer.toByteArray(), MAGIC));
  }

  List<PackName> getPacks() {
    return packs;
  }

  long getEntryCount() {
    return entryCount;
  }

  void verifyBlocks() throws IOException {
    for (int blockIndex = 0; blockIndex < firstPrefixes.length; blockIndex++) {
      readBlock(blockIndex);
    }
  }

  /** Returns every entry with {@code prefix}. */
  List<Entry> findEntries(long prefix) throws IOException {
    // Equal prefixes can span blocks, so the first may be in the last block that starts below it.
    int low = 0;
    int high = firstPrefixes.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Long.compareUnsigned(firstPrefixes[middle], prefix) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    List<Entry> entries = new ArrayList<>(1);
    for (int blockIndex = low;
        blockIndex < firstPrefixes.length
            && Long.compareUnsigned(firstPrefixes[blockIndex], prefix) <= 0;
        blockIndex++) {
      ByteBuffer block = readBlock(blockIndex);
      for (int offset = 0; offset < block.limit(); offset += ENTRY_BYTES) {
        if (block.getLong(offset) == prefix) {
          entries.add(
              new Entry(
                  prefix,
                  block.getChar(offset + 8),
                  block.getChar(offset + 10),
                  block.getChar(offset + 12)));
        }
      }
    }
    return entries;
  }

  /** Returns the block's entries. Its first prefix exposes a valid block at a wrong offset. */
  private ByteBuffer readBlock(int blockIndex) throws IOException {
    ByteBuffer block =
        ByteBuffer.wrap(
            RangeSource.ofFile(file).readRange((long) BLOCK_BYTES * blockIndex, BLOCK_BYTES));
    int checksumOffset = BLOCK_BYTES - Integer.BYTES;
    PackFiles.checkIntact(
        block.getInt(checksumOffset) == PackFiles.computeChecksum(block.array(), checksumOffset)
            && block.getLong(0) == firstPrefixes[blockIndex],
        file,
        "block=" + blockIndex);
    long remainingCount = entryCount - (long) BLOCK_ENTRY_COUNT * blockIndex;
    return block.limit(ENTRY_BYTES * (int) Math.min(remainingCount, BLOCK_ENTRY_COUNT));
  }
}
