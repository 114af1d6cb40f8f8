package dev.piton.search.index;

import dev.piton.model.ObjectId;
import dev.piton.model.TreeId;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.query.narrow.TextCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells which blobs and trees cannot hold a text or a name. Its keys are ids, so what it says is
 * true at any revision, however old the index is. Each page is verified when it is read.
 *
 * <p>Any thread may search it. One thread calls the other methods. None may be interrupted.
 */
public final class SearchIndex implements AutoCloseable {
  /** The index has reached its limit on disk. */
  public static final class FullException extends IOException {
    private static final long serialVersionUID = 1;

    FullException(long maxBytes) {
      super("the search index would exceed max_bytes=" + maxBytes);
    }
  }

  private interface Sections {
    void writeTo(BitWriter writer) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(SearchIndex.class);
  private static final long MAX_BUILDER_BYTES = 8 << 20;
  private static final int MAX_SEGMENT_COUNT = 64;

  // A segment is merged with all later ones once they are this many times its size. The first ratio
  // rewrites little during a build; the second bounds what replaced files leave behind.
  private static final double BUILD_MERGE_RATIO = 7;
  private static final double UPDATE_MERGE_RATIO = 0.5;

  private final Path directory;
  private final long maxBytes;
  private final LongConsumer diskListener;
  private final long maxBuilderBytes;
  private final Set<Segment> damagedSegments = ConcurrentHashMap.newKeySet();
  private volatile SegmentChain chain = SegmentChain.createEmpty();
  private boolean isLoaded;

  /** It does no I/O. {@code diskListener} learns the size of its files, before they grow. */
  public SearchIndex(Path directory, long maxBytes, LongConsumer diskListener) {
    this(directory, maxBytes, diskListener, MAX_BUILDER_BYTES);
  }

  SearchIndex(Path directory, long maxBytes, LongConsumer diskListener, long maxBuilderBytes) {
    this.directory = directory;
    this.maxBytes = maxBytes;
    this.diskListener = diskListener;
    this.maxBuilderBytes = maxBuilderBytes;
  }

  /** As {@link SearchAccelerator#findContentCandidates}. {@code pacer} may throw to cancel. */
  public @Nullable Predicate<ObjectId> findContentCandidates(
      TextCondition condition, Runnable pacer) {
    return findCandidates(Field.CONTENT, condition, pacer);
  }

  /** As {@link SearchAccelerator#findNameCandidates}. */
  public @Nullable Predicate<ObjectId> findNameCandidates(TextCondition condition, Runnable pacer) {
    return findCandidates(Field.NAMES, condition, pacer);
  }

  private @Nullable CandidateSet findCandidates(
      Field field, TextCondition condition, Runnable pacer) {
    SegmentChain snapshot = chain;
    CandidateSet candidates = new CandidateSet(snapshot);
    CandidateSet.Marker marker = candidates.new Marker(field, condition, pacer);
    for (Segment segment : snapshot.segments()) {
      try {
        marker.markSegment(segment);
      } catch (IOException e) {
        if (!chain.segments().contains(segment)) {
          return findCandidates(field, condition, pacer); // A merge has replaced it.
        }
        if (damagedSegments.add(segment)) {
          LOGGER.warn("the search index is damaged, and will be repaired: {}", e.toString());
        }
        return null;
      }
    }
    return snapshot.segments().isEmpty() ? null : candidates;
  }

  public boolean isEmpty() {
    return chain.segments().isEmpty();
  }

  public long getSizeBytes() {
    return chain.getSizeBytes(0);
  }

  SegmentChain getChain() {
    return chain;
  }

  /** Opens the files at the first call, and drops the segments from the first damaged one on. */
  public void loadAndRepair(Runnable pacer) throws IOException {
    if (!isLoaded && Files.exists(directory)) {
      publishChain(SegmentChain.load(directory, pacer));
    }
    isLoaded = true;
    replaceTail(
        (int) chain.segments().stream().takeWhile(each -> !damagedSegments.contains(each)).count(),
        List.of());
  }

  /**
   * Adds what it lacks of {@code root}, and may drop what that does not reach. {@code pacer} may
   * throw to cancel.
   */
  public void indexRoot(TreeId root, ContentReader reader, Runnable pacer) throws IOException {
    loadAndRepair(pacer);
    if (chain.findNode(KeyTable.computeKey(chain.salt(), root)) == KeyTable.ABSENT) {
      int rootNode = new TreeIndexer(this, reader, pacer, maxBuilderBytes).indexRoot(root);
      mergeTail(UPDATE_MERGE_RATIO, rootNode, pacer);
    }
  }

  void appendSegment(SegmentBuilder builder, Runnable pacer) throws IOException {
    SegmentHeader header = builder.createHeader(chain.salt(), chain.getLastId());
    if (getSizeBytes() + header.getSizeBytes() > maxBytes
        || chain.segments().size() >= MAX_SEGMENT_COUNT) {
      throw new FullException(maxBytes);
    }
    writeTail(chain.segments().size(), header, builder::writeSections, pacer);
    mergeTail(BUILD_MERGE_RATIO, KeyTable.ABSENT, pacer);
  }

  private void mergeTail(double ratio, int rootNode, Runnable pacer) throws IOException {
    List<Segment> segments = chain.segments();
    for (int first = 0; first < segments.size() - 1; first++) {
      if (chain.getSizeBytes(first + 1) >= ratio * segments.get(first).header().getSizeBytes()
          && getSizeBytes() + chain.getSizeBytes(first) <= maxBytes) {
        try {
          SegmentMerger merger =
              new SegmentMerger(segments.subList(first, segments.size()), rootNode, pacer);
          writeTail(first, merger.createHeader(), merger::writeSections, pacer);
        } catch (IOException e) {
          damagedSegments.add(segments.get(first));
          throw e;
        }
        return;
      }
    }
  }

  private void writeTail(int keptCount, SegmentHeader header, Sections sections, Runnable pacer)
      throws IOException {
    long id = ThreadLocalRandom.current().nextLong() | 1;
    Path path = Segment.getPath(Files.createDirectories(directory), id);
    diskListener.accept(getSizeBytes() + header.getSizeBytes());
    Segment segment = null;
    try {
      try (BitWriter writer = new BitWriter(path, id, pacer)) {
        header.writeTo(writer);
        sections.writeTo(writer);
        writer.finishFile();
      }
      segment = Segment.open(path, pacer);
    } finally {
      if (segment == null) {
        diskListener.accept(getSizeBytes());
        Files.deleteIfExists(path);
      }
    }
    replaceTail(keptCount, List.of(segment));
  }

  private void replaceTail(int keptCount, List<Segment> tail) throws IOException {
    List<Segment> replaced = chain.segments().subList(keptCount, chain.segments().size());
    publishChain(chain.replaceTail(keptCount, tail));
    damagedSegments.retainAll(chain.segments());
    SegmentChain.deleteSegments(replaced);
  }

  private void publishChain(SegmentChain newChain) {
    chain = newChain;
    diskListener.accept(getSizeBytes());
  }

  public void deleteAll() throws IOException {
    replaceTail(0, List.of());
  }

  @Override
  public void close() throws IOException {
    List<Segment> segments = chain.segments();
    chain = chain.replaceTail(0, List.of());
    for (Segment segment : segments) {
      segment.close();
    }
  }
}
