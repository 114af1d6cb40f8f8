package dev.piton.pack;

import java.util.ArrayList;
import java.util.List;

/**
 * Compresses consecutive objects as one frame, or as several if one would make each read long and
 * save little. Binaries and unrelated files are thus split, and versions of one file are not.
 */
final class FrameSplitter {
  private static final int TARGET_STORED_BYTES = 256 << 10;
  private static final double MAX_GROWTH_RATIO = 1.1;

  /** A frame of the next {@code objectCount} objects. */
  record Part(int objectCount, Frame.Compressed frame) {}

  private FrameSplitter() {}

  static List<Part> compressFrames(List<byte[]> contents) {
    Part whole = new Part(contents.size(), Frame.compress(contents));
    int storedBytes = whole.frame().bytes().length;
    int partCount = Math.min(storedBytes / TARGET_STORED_BYTES, contents.size());
    if (partCount < 2) {
      return List.of(whole);
    }
    long partBytes = Math.ceilDiv(whole.frame().rawBytes(), partCount);
    List<Part> parts = new ArrayList<>();
    int start = 0;
    long sizeBytes = 0;
    for (int end = 1; end <= contents.size(); end++) {
      sizeBytes += contents.get(end - 1).length;
      if (end == contents.size() || sizeBytes + contents.get(end).length / 2 > partBytes) {
        parts.add(new Part(end - start, Frame.compress(contents.subList(start, end))));
        start = end;
        sizeBytes = 0;
      }
    }
    long splitBytes = parts.stream().mapToLong(part -> part.frame().bytes().length).sum();
    return splitBytes <= MAX_GROWTH_RATIO * storedBytes ? parts : List.of(whole);
  }
}
