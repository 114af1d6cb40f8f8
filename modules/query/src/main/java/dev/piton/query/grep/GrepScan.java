package dev.piton.query.grep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.query.GrepPage;
import dev.piton.model.BlobRef;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import dev.piton.model.Manifest;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.query.glob.FileMatcher;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.query.read.BlobPrefetcher;
import dev.piton.query.read.BlobRanges;
import dev.piton.query.read.Interruptions;
import dev.piton.query.text.Lines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds one page of matches, within a budget of time and memory. A page can end inside a line, so
 * no line is too long. Not thread-safe.
 */
public final class GrepScan {
  public static final Duration PAGE_TIME = Duration.ofSeconds(1);
  private static final Duration TIME_SLICE = Duration.ofMillis(2);
  private static final int MAX_PAGE_TEXT_LENGTH = 4 << 20;
  private static final int MAX_TEXT_LENGTH = 4096;
  private static final int WINDOW_BYTES = 2 * Manifest.CHUNK_BYTES;
  private static final int MAX_CHARACTER_BYTES = 4;

  /** The matcher consumes about this much between two readings of the clock. */
  private static final int STEP_BYTES = 1024;

  /** In UTF-8, one byte per char. */
  static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  /**
   * Line {@code line}, which starts at {@code offset} in the first file after {@code after}, or if
   * {@code isInside} in that file itself. Its first {@code consumedBytes} took the matcher to
   * {@code state}. A position inside a file names it, because nodes skip different files.
   */
  public record Position(
      RepositoryPath after,
      long offset,
      long line,
      long consumedBytes,
      BitSet state,
      boolean isInside) {
    public static final Position START =
        new Position(RepositoryPath.ROOT, 0, 1, 0, Automaton.START_STATE, false);

    boolean isAtFileStart() {
      return offset + consumedBytes == 0;
    }

    public void writeTo(Encoder encoder) {
      encoder.writePath(after).writeVarint(offset).writeVarint(line);
      encoder.writeVarint(consumedBytes).writeBytes(state.toByteArray());
      if (isInside) {
        encoder.writeBoolean(true);
      }
    }

    public static Position readFrom(Decoder decoder) {
      return new Position(
          decoder.readPath(),
          decoder.readVarint(),
          decoder.readVarint(),
          decoder.readVarint(),
          BitSet.valueOf(decoder.readBytes()),
          decoder.hasRemaining() && decoder.readBoolean());
    }
  }

  /** The content of one file. */
  public interface Content {
    long getSizeBytes();

    /** Returns up to {@code maxBytes} from {@code offset}; fewer only at the end. */
    byte[] readRange(long offset, int maxBytes);
  }

  private record BlobContent(Repository repository, BlobRef blob, BlobPrefetcher blobs)
      implements Content {
    @Override
    public long getSizeBytes() {
      return blob.sizeBytes();
    }

    @Override
    public byte[] readRange(long offset, int maxBytes) {
      return blob.manifest() == null && offset == 0 && maxBytes >= blob.sizeBytes()
          ? blobs.readBytes(blob)
          : BlobRanges.readRange(repository, blob, offset, maxBytes);
    }
  }

  /** The part of a file from {@code offset}. {@code text} is {@code content}, one byte per char. */
  private record Window(
      RepositoryPath path, Content file, long offset, byte[] content, String text) {
    Window(RepositoryPath path, Content file, long offset, byte[] content) {
      this(path, file, offset, content, new String(content, ISO_8859_1));
    }

    boolean isLast() {
      return offset + content.length == file.getSizeBytes();
    }
  }

  private final Prefilter prefilter;
  private final LineMatcher matcher;
  private final LinePattern pattern;
  private final Position start;
  private final int limit;
  private final Duration pageTime;
  private long deadlineNanos;
  private Runnable pacer = () -> {};
  private boolean isFirstMatchOnly;
  private final List<GrepPage.Match> matches = new ArrayList<>();
  private long textLength;
  private long sliceStartNanos = System.nanoTime();
  private int bytesSincePoll;
  private boolean hasAdvanced;

  // The fields of the current position, with the matcher's state.
  private RepositoryPath after;
  private long lineOffset;
  private long line;
  private long offset;

  public GrepScan(LinePattern pattern, Position start, int limit) {
    this(pattern, start, limit, PAGE_TIME);
  }

  GrepScan(LinePattern pattern, Position start, int limit, Duration pageTime) {
    this.pattern = pattern;
    this.start = start;
    this.limit = limit;
    this.pageTime = pageTime;
    prefilter = pattern.getPrefilter();
    matcher = pattern.getMatcher();
    after = start.after;
    lineOffset = start.offset;
    line = start.line;
    offset = start.offset + start.consumedBytes;
    matcher.setState(start.state);
  }

  public List<GrepPage.Match> getMatches() {
    return matches;
  }

  /** Returns where the next page starts, which is past this one's start, or null at the end. */
  public @Nullable Position scanFiles(
      Repository repository,
      TreeId root,
      FileMatcher selection,
      boolean isFirstMatchOnly,
      SearchAccelerator accelerator) {
    this.isFirstMatchOnly = isFirstMatchOnly;
    pacer = accelerator.createPacer();
    // A cursor of 0.6.0 continues in the very next file, which only a scan that skips none finds.
    boolean maySkip = start.isInside || start.isAtFileStart();
    try (CandidateFiles files =
        new CandidateFiles(
            repository,
            maySkip ? accelerator : SearchAccelerator.NONE,
            root,
            selection,
            pattern,
            start)) {
      // A slow index must not leave the page without time for its files.
      restartPageTime();
      for (Difference file = files.readNextFile(); file != null; file = files.readNextFile()) {
        if (pollPageEnd() || !scanCandidate(repository, file, files)) {
          return new Position(
              offset > 0 ? file.path() : after,
              lineOffset,
              line,
              offset - lineOffset,
              matcher.getState(),
              offset > 0);
        }
        after = file.path();
        startLine(0, 1);
      }
      return null;
    }
  }

  /** Returns the matches in one file that is in no repository. */
  public static List<GrepPage.Match> scanContent(
      RepositoryPath path, Content file, LinePattern pattern, boolean isFirstMatchOnly) {
    GrepScan scan = new GrepScan(pattern, Position.START, Integer.MAX_VALUE);
    scan.isFirstMatchOnly = isFirstMatchOnly;
    do {
      scan.restartPageTime();
      scan.textLength = 0;
    } while (!scan.scanFile(path, file) && (!isFirstMatchOnly || scan.matches.isEmpty()));
    return scan.matches;
  }

  private void restartPageTime() {
    deadlineNanos = System.nanoTime() + pageTime.toNanos();
  }

  /** Returns whether the scan is past {@code file}. */
  private boolean scanCandidate(Repository repository, Difference file, CandidateFiles files) {
    SearchAccelerator.Verdict verdict = files.awaitVerdict(new Deadline(deadlineNanos));
    if (verdict == SearchAccelerator.Verdict.NO_MATCH) {
      return true;
    }
    if (verdict == SearchAccelerator.Verdict.PENDING) {
      if (hasAdvanced) {
        return false;
      }
      files.stopScreening();
      restartPageTime();
    }
    int matchCount = matches.size();
    BlobRef blob = ((TreeValue.File) requireNonNull(file.newValue())).blob();
    return scanFile(file.path(), new BlobContent(repository, blob, files.getPrefetcher()))
        || (isFirstMatchOnly && matches.size() > matchCount);
  }

  /** Yields the processor after each time slice, and returns whether the page must end. */
  private boolean pollPageEnd() {
    bytesSincePoll = 0;
    long nowNanos = System.nanoTime();
    if (nowNanos - sliceStartNanos > TIME_SLICE.toNanos()) {
      Interruptions.yieldOrCancel("grep");
      pacer.run();
      sliceStartNanos = System.nanoTime();
    }
    return textLength >= MAX_PAGE_TEXT_LENGTH || (nowNanos - deadlineNanos > 0 && hasAdvanced);
  }

  private void startLine(long newOffset, long newLine) {
    lineOffset = newOffset;
    offset = newOffset;
    line = newLine;
    hasAdvanced = true;
    matcher.startLine();
  }

  /** Returns whether the scan reached the end of the file. */
  private boolean scanFile(RepositoryPath path, Content file) {
    if (offset < lineOffset || offset > file.getSizeBytes()) {
      throw PitonException.invalidRequest("cursor does not belong to a search of these paths");
    }
    if (file.getSizeBytes() <= Limits.MAX_OBJECT_BYTES) {
      byte[] content = file.readRange(0, Limits.MAX_OBJECT_BYTES);
      return Lines.isBinary(content) || scanWindow(new Window(path, file, 0, content));
    }
    if (offset == 0 && Lines.isBinary(file.readRange(0, Lines.BINARY_PROBE_BYTES))) {
      return true;
    }
    Window window;
    do {
      window = new Window(path, file, offset, file.readRange(offset, WINDOW_BYTES));
      if (!scanWindow(window)) {
        return false;
      }
    } while (!window.isLast() && !pollPageEnd());
    return window.isLast();
  }

  /**
   * Scans to the end of the last window, or to within a step of the end of any other. Returns false
   * if the page ends first.
   */
  private boolean scanWindow(Window window) {
    int length = window.content.length;
    int end = window.isLast() ? length : length - STEP_BYTES;
    IntUnaryOperator candidates = prefilter.createCandidateFinder(window.text);
    for (int index; (index = (int) (offset - window.offset)) < end; ) {
      int candidate = offset == lineOffset ? candidates.applyAsInt(index) : index;
      if (candidate == length && window.isLast()) {
        break;
      }
      // A window's unfinished line is a candidate too, since a literal may follow.
      int lineStart = candidate == index ? index : window.text.lastIndexOf('\n', candidate - 1) + 1;
      if (lineStart > index) {
        startLine(
            window.offset + lineStart,
            line + Lines.countTerminators(window.content, index, lineStart));
      } else if ((bytesSincePoll >= STEP_BYTES && pollPageEnd()) || !scanStep(window, index)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Consumes the next part of a line. Returns false if it matches and the page is full, or no more
   * matches of this file are needed.
   */
  private boolean scanStep(Window window, int start) {
    byte[] content = window.content;
    int maxEnd = Math.min(content.length, start + STEP_BYTES);
    int terminator = window.text.indexOf('\n', start, maxEnd);
    boolean endsLine = terminator >= 0 || maxEnd == content.length;
    int end = terminator >= 0 ? terminator : endsLine ? maxEnd : findStepEnd(content, maxEnd);
    if (!matcher.hasMatched()) {
      BitSet previousState = matcher.getState();
      boolean hasMark = offset == 0 && window.text.startsWith(BYTE_ORDER_MARK);
      matcher.consumeText(
          content,
          hasMark ? BYTE_ORDER_MARK.length() : start,
          endsLine && end > start && content[end - 1] == '\r' ? end - 1 : end);
      if (endsLine) {
        matcher.endLine();
      }
      if (matcher.hasMatched() && !addMatch(window)) {
        matcher.setState(previousState);
        return false;
      } else if (matcher.hasMatched() && isFirstMatchOnly) {
        return false;
      }
    }
    bytesSincePoll += end - start + 1;
    if (endsLine) {
      startLine(window.offset + Math.min(content.length, end + 1), line + 1);
    } else {
      offset = window.offset + end;
      hasAdvanced = true;
    }
    return true;
  }

  /** Returns an index shortly before {@code maxEnd} that splits neither a character nor CRLF. */
  static int findStepEnd(byte[] content, int maxEnd) {
    for (int end = maxEnd - 1; end >= maxEnd - MAX_CHARACTER_BYTES; end--) {
      if ((content[end] & 0xc0) != 0x80) {
        return end;
      }
    }
    // No character has this many continuation bytes.
    return maxEnd - 1;
  }

  /** Returns false if the page is full. */
  private boolean addMatch(Window window) {
    if (matches.size() == limit) {
      return false;
    }
    String text = readLinePrefix(window);
    boolean isTruncated = text.codePointCount(0, text.length()) > MAX_TEXT_LENGTH;
    if (isTruncated) {
      text = text.substring(0, text.offsetByCodePoints(0, MAX_TEXT_LENGTH));
    }
    matches.add(new GrepPage.Match(window.path, line, text, isTruncated));
    textLength += text.length();
    return true;
  }

  /** Returns the current line, or more than {@link #MAX_TEXT_LENGTH} characters of it. */
  private String readLinePrefix(Window window) {
    int maxBytes = MAX_CHARACTER_BYTES * (MAX_TEXT_LENGTH + 1);
    long start = lineOffset - window.offset;
    if (start < 0 || (!window.isLast() && window.text.indexOf('\n', (int) start) < 0)) {
      byte[] content = window.file.readRange(lineOffset, maxBytes);
      return decodeLine(new Window(window.path, window.file, lineOffset, content), 0, maxBytes);
    }
    return decodeLine(window, (int) start, maxBytes);
  }

  private String decodeLine(Window window, int lineStart, int maxBytes) {
    int maxEnd = Math.min(window.content.length, lineStart + maxBytes);
    int terminator = window.text.indexOf('\n', lineStart, maxEnd);
    int end = terminator < 0 ? maxEnd : terminator;
    boolean hasMark = lineOffset == 0 && window.text.startsWith(BYTE_ORDER_MARK);
    int start = hasMark ? BYTE_ORDER_MARK.length() : lineStart;
    int textEnd = end > start && window.content[end - 1] == '\r' ? end - 1 : end;
    return new String(window.content, start, textEnd - start, UTF_8);
  }
}
