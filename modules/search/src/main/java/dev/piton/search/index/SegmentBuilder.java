package dev.piton.search.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/** The nodes that are not yet in a file. Not thread-safe. */
final class SegmentBuilder {
  private record Column(int node, long[] signature) {}

  private static final int NODE_BYTES = 80;
  private static final int COLUMN_BYTES = 48;

  private final int firstNode;
  private final SequencedMap<Long, Integer> nodes = new LinkedHashMap<>();
  private final IntStream.Builder edges = IntStream.builder();
  private final List<List<Column>> groups = new ArrayList<>();
  private int edgeCount;
  private long heapBytes;

  SegmentBuilder(int firstNode) {
    this.firstNode = firstNode;
    while (groups.size() < SegmentHeader.GROUP_COUNT) {
      groups.add(new ArrayList<>());
    }
  }

  int findNode(long key) {
    return nodes.getOrDefault(key, KeyTable.ABSENT);
  }

  /** {@code key} is new. Returns its node. */
  int addNode(long key) {
    int node = firstNode + nodes.size();
    nodes.put(key, node);
    heapBytes += NODE_BYTES;
    return node;
  }

  void addChildren(int tree, int[] children) {
    Arrays.stream(children).forEach(edges);
    edges.add(~tree);
    edgeCount += children.length + 1;
    heapBytes += Integer.BYTES * (children.length + 1L);
  }

  void addSignature(int node, Field field, long[] signature) {
    groups.get(SegmentHeader.getGroup(field, signature)).add(new Column(node, signature));
    heapBytes += COLUMN_BYTES + (long) Long.BYTES * signature.length;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  SegmentHeader createHeader(long salt, long previousId) {
    return new SegmentHeader(
        salt,
        previousId,
        firstNode,
        nodes.size(),
        edgeCount,
        groups.stream().mapToInt(List::size).toArray());
  }

  /** Call it once. */
  void writeSections(BitWriter writer) throws IOException {
    for (long key : nodes.keySet()) {
      writer.writeLong(key);
    }
    for (int edge : edges.build().toArray()) {
      writer.writeInt(edge);
    }
    writer.alignToWord();
    for (List<Column> columns : groups) {
      for (Column column : columns) {
        writer.writeInt(column.node);
      }
      writer.alignToWord();
      writeMatrix(columns, writer);
    }
  }

  /** Transposes 64 rows at a time, which are one word of each signature. */
  private static void writeMatrix(List<Column> columns, BitWriter writer) throws IOException {
    int columnCount = columns.size();
    long[] rows = new long[columnCount];
    for (int word = 0; columnCount > 0 && word < columns.getFirst().signature.length; word++) {
      Arrays.fill(rows, 0);
      for (int column = 0; column < columnCount; column++) {
        for (long bits = columns.get(column).signature[word]; bits != 0; bits &= bits - 1) {
          int position = Long.numberOfTrailingZeros(bits) * columnCount + column;
          rows[position >>> 6] |= 1L << position;
        }
      }
      for (long bits : rows) {
        writer.writeLong(bits);
      }
    }
  }
}
