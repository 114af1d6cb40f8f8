package dev.piton.history.grep;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Repository;
import dev.piton.api.query.GrepPage;
import dev.piton.history.read.BlobPrefetcher;
import dev.piton.history.read.BlobRanges;
import dev.piton.history.read.Interruptions;
import dev.piton.history.read.TreeScanner;
import dev.piton.history.text.Lines;
import dev.piton.model.BlobRef;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.Manifest;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds one page of matches, within a budget of time and memory. Not thread-safe. */
public final class GrepScan {
  private static final Duration PAGE_TIME = Duration.ofSeconds(1);
  private static final Duration TIME_SLICE = Duration.ofMillis(2);
  private static final int MAX_PAGE_TEXT_LENGTH = 4 << 20;
  private static final int MAX_TEXT_LENGTH = 4096;
  private static final int WINDOW_BYTES = 2 * Manifest.CHUNK_BYTES;
  private static final int MAX_LINE_BYTES = 16 << 20;
  private static final int BYTE_ORDER_MARK = 0xfeff;

  /** The start of line {@code line}, at {@code offset} in the first file after {@code after}. */
  public record Position(RepositoryPath after, long offset, long line) {
    public static final Position START = new Position(RepositoryPath.ROOT, 0, 1);

    public void writeTo(Encoder encoder) {
      encoder.writePath(after).writeVarint(offset).writeVarint(line);
    }

    public static Position readFrom(Decoder decoder) {
      return new Position(decoder.readPath(), decoder.readVarint(), decoder.readVarint());
    }
  }

  private final Repository repository;
  private final LinePattern pattern;
  private final int limit;
  private final long deadlineNanos = System.nanoTime() + PAGE_TIME.toNanos();
  private final List<GrepPage.Match> matches = new ArrayList<>();
  private final Position start;
  private Position position;
  private long textLength;
  private long sliceStartNanos = System.nanoTime();

  public GrepScan(Repository repository, LinePattern pattern, Position start, int limit) {
    this.repository = repository;
    this.pattern = pattern;
    this.limit = limit;
    this.start = start;
    position = start;
  }

  public List<GrepPage.Match> getMatches() {
    return matches;
  }

  /** Returns where the next page starts, which is past this one's start, or null at the end. */
  public @Nullable Position scanFiles(TreeId root, List<RepositoryPath> paths) {
    TreeScanner scanner = TreeScanner.listRoot(repository, root, paths, position.after, true);
    for (List<Difference> files = scanner.readDifferences(TreeScanner.BATCH_COUNT);
        !files.isEmpty();
        files = scanner.readDifferences(TreeScanner.BATCH_COUNT)) {
      BlobPrefetcher blobs =
          new BlobPrefetcher(repository, files.stream().map(Difference::newValue));
      for (Difference file : files) {
        if (pollPageEnd()
            || (file.newValue() instanceof TreeValue.File value
                && value.mode() != FileMode.SYMLINK
                && !scanFile(file.path(), value.blob(), blobs))) {
          return position;
        }
        position = new Position(file.path(), 0, 1);
      }
    }
    return null;
  }

  /** Yields the processor after each time slice, and returns whether the page must end. */
  private boolean pollPageEnd() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sliceStartNanos > TIME_SLICE.toNanos()) {
      Interruptions.yieldOrCancel("grep");
      sliceStartNanos = System.nanoTime();
    }
    return textLength >= MAX_PAGE_TEXT_LENGTH
        || (nowNanos - deadlineNanos > 0 && !position.equals(start));
  }

  /** Returns whether the scan reached the end of the file. */
  private boolean scanFile(RepositoryPath path, BlobRef blob, BlobPrefetcher blobs) {
    if (position.offset > blob.sizeBytes()) {
      throw PitonException.invalidRequest("cursor does not belong to a search of these paths");
    }
    if (blob.manifest() == null) {
      byte[] content = blobs.readBytes(blob);
      return Lines.isBinary(content) || scanLines(path, content, 0, content.length, false);
    }
    if (position.offset == 0 && BlobRanges.isBinary(repository, blob)) {
      return true;
    }
    while (position.offset < blob.sizeBytes()) {
      if (pollPageEnd() || !scanWindow(path, blob)) {
        return false;
      }
    }
    return true;
  }

  /** Scans the whole lines in the next part of a large file. */
  private boolean scanWindow(RepositoryPath path, BlobRef blob) {
    for (int windowBytes = WINDOW_BYTES; windowBytes <= MAX_LINE_BYTES; windowBytes *= 2) {
      byte[] window = BlobRanges.readRange(repository, blob, position.offset, windowBytes);
      int end =
          position.offset + window.length == blob.sizeBytes()
              ? window.length
              : findLineStart(window, 0, window.length);
      if (end > 0) {
        return scanLines(path, window, position.offset, end, true);
      }
    }
    throw createLongLineError(path, MAX_LINE_BYTES);
  }

  /**
   * Scans {@code content}, which starts at {@code baseOffset} in the file, from the current
   * position up to {@code end}. Returns whether it got there.
   */
  private boolean scanLines(
      RepositoryPath path, byte[] content, long baseOffset, int end, boolean isWindow) {
    IntUnaryOperator candidates = pattern.getPrefilter().createCandidateFinder(content);
    int offset = (int) (position.offset - baseOffset);
    for (int candidate = candidates.applyAsInt(offset);
        candidate < end;
        candidate = candidates.applyAsInt(offset)) {
      int lineStart = findLineStart(content, offset, candidate);
      advancePosition(content, baseOffset, lineStart);
      int lineEnd = candidate;
      while (lineEnd < end && content[lineEnd] != '\n') {
        lineEnd++;
      }
      if (pollPageEnd() || !testLine(path, content, lineStart, lineEnd)) {
        return false;
      }
      offset = Math.min(end, lineEnd + 1);
    }
    if (isWindow) {
      advancePosition(content, baseOffset, end);
    }
    return true;
  }

  private void advancePosition(byte[] content, long baseOffset, int offset) {
    int lineCount = Lines.countTerminators(content, (int) (position.offset - baseOffset), offset);
    position = new Position(position.after, baseOffset + offset, position.line + lineCount);
  }

  private static int findLineStart(byte[] content, int minOffset, int offset) {
    int lineStart = offset;
    while (lineStart > minOffset && content[lineStart - 1] != '\n') {
      lineStart--;
    }
    return lineStart;
  }

  /** Returns false if the line matches but the page is full. */
  private boolean testLine(RepositoryPath path, byte[] content, int lineStart, int lineEnd) {
    if (lineEnd - lineStart > pattern.getMaxLineBytes()) {
      throw createLongLineError(path, pattern.getMaxLineBytes());
    }
    int textEnd = lineEnd > lineStart && content[lineEnd - 1] == '\r' ? lineEnd - 1 : lineEnd;
    String text = new String(content, lineStart, textEnd - lineStart, UTF_8);
    if (position.line == 1 && !text.isEmpty() && text.charAt(0) == BYTE_ORDER_MARK) {
      text = text.substring(1);
    }
    if (!pattern.matchesLine(text)) {
      return true;
    }
    if (matches.size() == limit) {
      return false;
    }
    boolean isTruncated = text.length() > MAX_TEXT_LENGTH;
    if (isTruncated) {
      text = text.substring(0, text.offsetByCodePoints(MAX_TEXT_LENGTH + 1, -1));
    }
    matches.add(new GrepPage.Match(path, position.line, text, isTruncated));
    textLength += text.length();
    return true;
  }

  private PitonException createLongLineError(RepositoryPath path, long maxBytes) {
    return new PitonException(
        ErrorCode.TOO_LARGE,
        "line="
            + position.line
            + " of path="
            + PitonException.quoteValue(path.toString())
            + " exceeds the limit of "
            + maxBytes
            + " bytes for this pattern; select other paths");
  }
}
