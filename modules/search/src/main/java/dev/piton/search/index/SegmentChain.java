package dev.piton.search.index;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments of an index at one moment, in the order of their nodes. Immutable. */
record SegmentChain(long salt, List<Segment> segments) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentChain.class);

  SegmentChain {
    segments = List.copyOf(segments);
  }

  static SegmentChain createEmpty() {
    return new SegmentChain(new SecureRandom().nextLong(), List.of());
  }

  /** Opens the intact segments that link up from the first, and deletes every other file. */
  static SegmentChain load(Path directory, Runnable pacer) throws IOException {
    Map<Long, Segment> segmentsByPreviousId = new HashMap<>();
    List<Segment> unused = new ArrayList<>();
    for (Path path : FileOperations.listDirectory(directory)) {
      try {
        Segment segment = Segment.open(path, pacer);
        unused.add(segment);
        // After a crash, a merged segment may be present beside the first of its sources.
        segmentsByPreviousId.merge(
            segment.header().previousId(),
            segment,
            (first, second) ->
                first.header().nodeCount() > second.header().nodeCount() ? first : second);
      } catch (IOException e) {
        LOGGER.warn("dropping a part of the search index: {}", e.toString());
        FileOperations.deleteRecursively(path);
      }
    }
    List<Segment> segments = new ArrayList<>();
    for (Segment next = segmentsByPreviousId.remove(0L);
        next != null;
        next = segmentsByPreviousId.remove(next.id())) {
      segments.add(next);
      unused.remove(next);
    }
    deleteSegments(unused);
    return segments.isEmpty()
        ? createEmpty()
        : new SegmentChain(segments.getFirst().header().salt(), segments);
  }

  static void deleteSegments(List<Segment> segments) throws IOException {
    for (Segment segment : segments) {
      segment.close();
    }
    for (Segment segment : segments) {
      Files.deleteIfExists(segment.path());
    }
  }

  int getNodeCount() {
    return segments.isEmpty() ? 0 : segments.getLast().header().getEndNode();
  }

  long getLastId() {
    return segments.isEmpty() ? 0 : segments.getLast().id();
  }

  long getSizeBytes(int firstIndex) {
    return segments.stream()
        .skip(firstIndex)
        .mapToLong(segment -> segment.header().getSizeBytes())
        .sum();
  }

  int findNode(long key) {
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      int keyIndex = segment.keys().findIndex(key);
      if (keyIndex != KeyTable.ABSENT) {
        return segment.header().firstNode() + keyIndex;
      }
    }
    return KeyTable.ABSENT;
  }

  /** Returns the first {@code count} segments, followed by {@code tail}. */
  SegmentChain replaceTail(int count, List<Segment> tail) {
    return new SegmentChain(
        salt, Stream.concat(segments.stream().limit(count), tail.stream()).toList());
  }
}
