package dev.piton.search.index;

import dev.piton.model.ObjectId;
import dev.piton.query.narrow.TextCondition;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The nodes that may meet a condition, and the trees above them. An object that the index lacks is
 * a candidate too. Thread-safe once its segments are added.
 */
final class CandidateSet implements Predicate<ObjectId> {
  /** More grams of one literal rule out little more. */
  private static final int MAX_GRAM_COUNT = 48;

  private final SegmentChain chain;
  private final long[] marks;

  CandidateSet(SegmentChain chain) {
    this.chain = chain;
    marks = new long[Math.ceilDiv(chain.getNodeCount(), Long.SIZE)];
  }

  @Override
  public boolean test(ObjectId id) {
    int node = chain.findNode(KeyTable.computeKey(chain.salt(), id));
    return node == KeyTable.ABSENT || (marks[node >>> 6] & 1L << node) != 0;
  }

  /** Marks the nodes of one segment after another. Not thread-safe. */
  final class Marker {
    private final PagedFile.Reader reader = new PagedFile.Reader();
    private final Map<String, int[]> hashesByLiteral = new HashMap<>();
    private final Field field;
    private final TextCondition condition;
    private final Runnable pacer;

    Marker(Field field, TextCondition condition, Runnable pacer) {
      this.field = field;
      this.condition = condition;
      this.pacer = pacer;
    }

    /** Call it for the segments in their order. */
    void markSegment(Segment segment) throws IOException {
      int firstGroup = SegmentHeader.getFirstGroup(field);
      for (int group = firstGroup; group < firstGroup + SegmentHeader.WIDTH_COUNT; group++) {
        BitSet columns = new BitSet();
        columns.set(0, segment.header().columnCounts()[group]);
        retainMatches(segment, group, condition, columns);
        if (!columns.isEmpty()) {
          int[] nodes = segment.readColumnNodes(reader, group);
          for (int column = columns.nextSetBit(0);
              column >= 0;
              column = columns.nextSetBit(column + 1)) {
            marks[nodes[column] >>> 6] |= 1L << nodes[column];
          }
        }
      }
      long hasMarkedChild = 0;
      for (int block = 0; block < segment.getEdgeBlockCount(); block++) {
        hasMarkedChild = markParents(segment.readEdges(reader, block), hasMarkedChild);
        pacer.run();
      }
    }

    private long markParents(int[] edges, long hadMarkedChild) {
      long hasMarkedChild = hadMarkedChild;
      for (int edge : edges) {
        int node = edge ^ (edge >> 31);
        long word = marks[node >>> 6];
        // Marks are rare, so this branch is predictable, unlike one on the kind of the edge.
        if ((word | hasMarkedChild) == 0) {
          continue;
        }
        if (edge >= 0) {
          hasMarkedChild |= (word >>> node) & 1;
        } else {
          marks[node >>> 6] = word | (hasMarkedChild << node);
          hasMarkedChild = 0;
        }
      }
      return hasMarkedChild;
    }

    private void retainMatches(Segment segment, int group, TextCondition operand, BitSet columns)
        throws IOException {
      switch (operand) {
        case TextCondition.Contains(String bytes) -> {
          int[] hashes = hashesByLiteral.computeIfAbsent(bytes, SignatureBuilder::hashGrams);
          int count = Math.min(hashes.length, MAX_GRAM_COUNT);
          for (int index = 0; index < count && !columns.isEmpty(); index++) {
            columns.and(readRow(segment, group, hashes[index * hashes.length / count]));
          }
          pacer.run();
        }
        case TextCondition.AllOf(List<TextCondition> operands) -> {
          for (TextCondition each : operands) {
            retainMatches(segment, group, each, columns);
          }
        }
        case TextCondition.AnyOf(List<TextCondition> operands) -> {
          BitSet union = new BitSet();
          for (TextCondition each : operands) {
            BitSet branch = (BitSet) columns.clone();
            retainMatches(segment, group, each, branch);
            union.or(branch);
          }
          columns.and(union);
        }
      }
    }

    /** The bits past the last column are arbitrary. */
    private BitSet readRow(Segment segment, int group, int hash) throws IOException {
      int columnCount = segment.header().columnCounts()[group];
      long start = (long) (hash & (SegmentHeader.getRowCount(group) - 1)) * columnCount;
      int shift = (int) (start % Long.SIZE);
      long[] words =
          reader.readWords(
              segment.file(),
              segment.header().getMatrixOffset(group) + start / Long.SIZE,
              Math.ceilDiv(shift + columnCount, Long.SIZE));
      for (int index = 0; shift > 0 && index < words.length; index++) {
        words[index] =
            words[index] >>> shift | (index + 1 < words.length ? words[index + 1] << -shift : 0);
      }
      return BitSet.valueOf(words);
    }
  }
}
