package dev.piton.pack;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectKind;
import java.io.IOException;
import java.util.List;

/** One pack file: frames, and a footer that lists them. It holds no ids. Thread-safe. */
final class Pack {
  static final int MAGIC = 0x5054504b; // "PTPK"
  private static final int VERSION = 1;

  /** A frame's entry in the footer. */
  record FrameEntry(ObjectKind kind, int storedBytes, int rawBytes, int checksum) {
    FrameEntry {
      Decoder.check(
          Math.max(rawBytes, storedBytes / 2) <= Frame.MAX_RAW_BYTES,
          "a frame exceeds its size limit");
    }

    private void writeTo(Encoder encoder) {
      encoder
          .writeByte(kind.getCode())
          .writeVarint(storedBytes)
          .writeVarint(rawBytes)
          .writeVarint(Integer.toUnsignedLong(checksum));
    }

    private static FrameEntry readFrom(Decoder decoder) {
      return new FrameEntry(
          ObjectKind.fromCode(decoder.readByte()),
          decoder.readInt(),
          decoder.readInt(),
          (int) decoder.readVarint());
    }
  }

  private final RangeSource file;
  private final List<FrameEntry> frames;
  private final long[] offsets;

  private Pack(RangeSource file, List<FrameEntry> frames) {
    this.file = file;
    this.frames = frames;
    offsets = new long[frames.size() + 1];
    for (int index = 0; index < frames.size(); index++) {
      offsets[index + 1] = offsets[index] + frames.get(index).storedBytes();
    }
  }

  /** {@code footerDigest} covers each frame's checksum, so it tells this pack from any other. */
  static Pack open(RangeSource file, Digest footerDigest) throws IOException {
    PackFiles.Footer footer = PackFiles.readFooter(file, MAGIC);
    if (!Digest.compute(footer.bytes()).equals(footerDigest)) {
      throw new CorruptDataException("file=" + file + " is not the pack that its index describes");
    }
    return decodeFooter(file, footer);
  }

  /** Verifies every checksum of {@code file}. */
  static void verifyFile(RangeSource file) throws IOException {
    Pack pack = decodeFooter(file, PackFiles.readFooter(file, MAGIC));
    for (int frameIndex = 0; frameIndex < pack.getFrameCount(); frameIndex++) {
      pack.readStored(frameIndex);
    }
  }

  private static Pack decodeFooter(RangeSource file, PackFiles.Footer footer) {
    Pack pack =
        new Pack(
            file,
            Decoder.decodeAll(
                footer.bytes(),
                decoder -> {
                  decoder.readVersion("pack", VERSION);
                  return decoder.readList(FrameEntry::readFrom);
                }));
    PackFiles.checkIntact(pack.offsets[pack.frames.size()] == footer.offset(), file, "length");
    return pack;
  }

  static byte[] encodeFooter(List<FrameEntry> frames) {
    return new Encoder().writeByte(VERSION).writeList(frames, FrameEntry::writeTo).toByteArray();
  }

  int getFrameCount() {
    return frames.size();
  }

  FrameEntry getFrame(int frameIndex) {
    Decoder.check(frameIndex < frames.size(), "an index names a frame that its pack lacks");
    return frames.get(frameIndex);
  }

  Frame readFrame(int frameIndex) throws IOException {
    return Frame.decompress(readStored(frameIndex), getFrame(frameIndex).rawBytes());
  }

  private byte[] readStored(int frameIndex) throws IOException {
    FrameEntry entry = getFrame(frameIndex);
    byte[] stored = file.readRange(offsets[frameIndex], entry.storedBytes());
    PackFiles.checkIntact(
        PackFiles.computeChecksum(stored, stored.length) == entry.checksum(),
        file,
        "frame=" + frameIndex);
    return stored;
  }
}
