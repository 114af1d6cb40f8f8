package dev.piton.search.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Merges the last segments of an index into one, without reading any content. No other segment
 * refers to their nodes, so it may drop some and renumber the rest. Not thread-safe.
 */
final class SegmentMerger {
  private final PagedFile.Reader reader = new PagedFile.Reader();
  private final List<Segment> sources;
  private final int firstNode;
  private final int nodeCount;
  private final Runnable pacer;

  /** A bit for each node from {@link #firstNode}, and the number of set bits before each word. */
  private final long[] keptNodes;

  private final int[] ranks;
  private int edgeCount;

  /**
   * Keeps what {@code root} reaches; or for {@link KeyTable#ABSENT}, every node under its number.
   */
  SegmentMerger(List<Segment> sources, int root, Runnable pacer) throws IOException {
    this.sources = sources;
    this.pacer = pacer;
    firstNode = sources.getFirst().header().firstNode();
    nodeCount = sources.getLast().header().getEndNode() - firstNode;
    keptNodes = new long[Math.ceilDiv(nodeCount, Long.SIZE)];
    for (int node = firstNode; root == KeyTable.ABSENT && node < firstNode + nodeCount; node++) {
      keepNode(node);
    }
    keepNode(root);
    keepDescendants();
    ranks = new int[keptNodes.length + 1];
    for (int word = 0; word < keptNodes.length; word++) {
      ranks[word + 1] = ranks[word] + Long.bitCount(keptNodes[word]);
    }
  }

  private void keepNode(int node) {
    if (node >= firstNode) {
      keptNodes[(node - firstNode) >>> 6] |= 1L << (node - firstNode);
    }
  }

  private boolean isKept(int node) {
    return (keptNodes[(node - firstNode) >>> 6] & 1L << (node - firstNode)) != 0;
  }

  private int renumberNode(int node) {
    int index = node - firstNode;
    return index < 0
        ? node
        : firstNode + ranks[index >>> 6] + Long.bitCount(keptNodes[index >>> 6] & ~(-1L << index));
  }

  private void keepDescendants() throws IOException {
    boolean isTreeKept = false;
    for (Segment source : sources.reversed()) {
      for (int block = source.getEdgeBlockCount() - 1; block >= 0; block--) {
        int[] edges = source.readEdges(reader, block);
        for (int index = edges.length - 1; index >= 0; index--) {
          isTreeKept = edges[index] < 0 ? isKept(~edges[index]) : isTreeKept;
          if (isTreeKept) {
            edgeCount++;
            keepNode(edges[index]);
          }
        }
        pacer.run();
      }
    }
  }

  SegmentHeader createHeader() throws IOException {
    int[] columnCounts = new int[SegmentHeader.GROUP_COUNT];
    for (Segment source : sources) {
      for (int group = 0; group < columnCounts.length; group++) {
        columnCounts[group] +=
            (int) Arrays.stream(source.readColumnNodes(reader, group)).filter(this::isKept).count();
      }
    }
    SegmentHeader first = sources.getFirst().header();
    return new SegmentHeader(
        first.salt(),
        first.previousId(),
        firstNode,
        ranks[keptNodes.length],
        edgeCount,
        columnCounts);
  }

  void writeSections(BitWriter writer) throws IOException {
    for (Segment source : sources) {
      for (int index = 0; index < source.header().nodeCount(); index++) {
        if (isKept(source.header().firstNode() + index)) {
          writer.writeLong(source.keys().getKey(index));
        }
      }
    }
    for (Segment source : sources) {
      writeEdges(source, writer);
    }
    writer.alignToWord();
    for (int group = 0; group < SegmentHeader.GROUP_COUNT; group++) {
      writeGroup(group, writer);
    }
  }

  private void writeEdges(Segment source, BitWriter writer) throws IOException {
    List<Integer> children = new ArrayList<>();
    for (int block = 0; block < source.getEdgeBlockCount(); block++) {
      for (int edge : source.readEdges(reader, block)) {
        if (edge >= 0) {
          children.add(edge);
          continue;
        }
        if (isKept(~edge)) {
          for (int child : children) {
            writer.writeInt(renumberNode(child));
          }
          writer.writeInt(~renumberNode(~edge));
        }
        children.clear();
      }
    }
  }

  /** The rows of one source, and a bit for each of its columns that stays. */
  private record Matrix(BitReader rows, int columnCount, long[] keptColumns) {
    void copyRow(BitWriter writer) throws IOException {
      for (int word = 0; word < keptColumns.length; word++) {
        long bits = rows.readBits(Math.min(Long.SIZE, columnCount - word * Long.SIZE));
        writer.writeBits(Long.compress(bits, keptColumns[word]), Long.bitCount(keptColumns[word]));
      }
    }
  }

  private void writeGroup(int group, BitWriter writer) throws IOException {
    List<Matrix> matrices = new ArrayList<>();
    for (Segment source : sources) {
      int[] nodes = source.readColumnNodes(reader, group);
      BitSet keptColumns = new BitSet();
      for (int column = 0; column < nodes.length; column++) {
        if (isKept(nodes[column])) {
          keptColumns.set(column);
          writer.writeInt(renumberNode(nodes[column]));
        }
      }
      if (!keptColumns.isEmpty()) {
        SegmentHeader header = source.header();
        matrices.add(
            new Matrix(
                new BitReader(
                    reader,
                    source.file(),
                    header.getMatrixOffset(group),
                    header.getGroupOffset(group + 1)),
                nodes.length,
                Arrays.copyOf(keptColumns.toLongArray(), Math.ceilDiv(nodes.length, Long.SIZE))));
      }
    }
    writer.alignToWord();
    for (int row = 0; !matrices.isEmpty() && row < SegmentHeader.getRowCount(group); row++) {
      for (Matrix matrix : matrices) {
        matrix.copyRow(writer);
      }
    }
  }
}
