package dev.piton.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.sim.check.ModelFile.Blob;
import dev.piton.sim.history.ContentDigest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks blame results without computing a diff, since correct diffs differ on repeated lines.
 *
 * <p>A line may be attributed to a changeset only if that changeset changed the file's content, and
 * the line's text lies between the common prefix and the common suffix of the two versions, or
 * repeats in one of them. For a unique text that a single hunk introduced, exactly one changeset
 * passes.
 *
 * <p>Import follows renames, so an imported commit may also have introduced the line in another
 * file. Not thread-safe.
 */
final class BlameModel {
  private static final long MAX_CACHED_LINE_COUNT = 16_000_000;
  private static final int MAX_CACHED_RESULT_COUNT = 500_000;

  /** An empty path stands for all files of the changeset. */
  private record Change(String path, long sequence) {}

  private record Result(String path, long contentHash, int rangesHash) {}

  private final MainModel model;
  private final GitHistory git;
  private final Cache<Change, long[]> introducedLines =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_LINE_COUNT)
          .weigher((Change _, long[] lines) -> lines.length + 20)
          .build();
  private final Cache<Result, Boolean> acceptedResults =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_RESULT_COUNT).build();

  BlameModel(MainModel model, GitHistory git) {
    this.model = model;
    this.git = git;
  }

  /** Returns what is wrong with {@code ranges} as the blame of {@code file}, or null. */
  @Nullable String findError(String path, Blob file, long sequence, long[] ranges) {
    long lineCount = 0;
    for (int index = 0; index < ranges.length; index += 2) {
      lineCount += ranges[index];
      if (ranges[index] <= 0 || ranges[index + 1] <= 0 || ranges[index + 1] > sequence) {
        return "a range has line_count=%d sequence=%d".formatted(ranges[index], ranges[index + 1]);
      }
    }
    Result result = new Result(path, file.contentHash(), Arrays.hashCode(ranges));
    if (acceptedResults.getIfPresent(result) != null) {
      return null;
    }
    long[] lines = hashLines(file);
    if (lines.length != lineCount) {
      return "the blame has line_count=%d; expected %d".formatted(lineCount, lines.length);
    }
    int line = 0;
    for (int index = 0; index < ranges.length; index += 2) {
      long blamed = ranges[index + 1];
      long[] introduced = getIntroducedLines(new Change(path, blamed));
      for (long end = line + ranges[index]; line < end; line++) {
        if (Arrays.binarySearch(introduced, lines[line]) < 0
            && !isImportedLine(lines[line], blamed)) {
          return "line=%d is attributed to sequence=%d, which did not write it"
              .formatted(line + 1, blamed);
        }
      }
    }
    acceptedResults.put(result, true);
    return null;
  }

  private boolean isImportedLine(long lineHash, long sequence) {
    return sequence <= model.getImportedCount()
        && Arrays.binarySearch(getIntroducedLines(new Change("", sequence)), lineHash) >= 0;
  }

  private long[] getIntroducedLines(Change change) {
    return introducedLines.get(
        change,
        _ -> {
          List<String> paths =
              change.path().isEmpty()
                  ? git.listChangedFiles(change.sequence())
                  : List.of(change.path());
          return paths.stream()
              .flatMapToLong(path -> streamIntroducedLines(path, change.sequence()))
              .sorted()
              .toArray();
        });
  }

  private LongStream streamIntroducedLines(String path, long sequence) {
    if (!(model.findFile(path, sequence) instanceof Blob after)) {
      return LongStream.empty();
    }
    if (!(model.findFile(path, sequence - 1) instanceof Blob before)) {
      return Arrays.stream(hashLines(after));
    }
    if (before.contentHash() == after.contentHash()) {
      return LongStream.empty();
    }
    long[] oldLines = hashLines(before);
    long[] newLines = hashLines(after);
    int shorter = Math.min(oldLines.length, newLines.length);
    int prefix = 0;
    while (prefix < shorter && oldLines[prefix] == newLines[prefix]) {
      prefix++;
    }
    int suffix = 0;
    while (prefix + suffix < shorter
        && oldLines[oldLines.length - 1 - suffix] == newLines[newLines.length - 1 - suffix]) {
      suffix++;
    }
    LongStream.Builder introduced = LongStream.builder();
    Arrays.stream(newLines, prefix, newLines.length - suffix).forEach(introduced);
    // A diff may slide a hunk over repeated lines, or pair a repeated line with either copy.
    for (long[] lines : List.of(oldLines, newLines)) {
      Arrays.sort(lines);
      for (int index = 1; index < lines.length; index++) {
        if (lines[index] == lines[index - 1] && (index == 1 || lines[index] != lines[index - 2])) {
          introduced.add(lines[index]);
        }
      }
    }
    return introduced.build();
  }

  private long[] hashLines(Blob blob) {
    return hashLines(model.readContent(blob));
  }

  static long[] hashLines(byte[] content) {
    String text = new String(content, ISO_8859_1);
    LongStream.Builder hashes = LongStream.builder();
    for (int start = 0; start < text.length(); ) {
      int newline = text.indexOf('\n', start);
      int end = newline < 0 ? text.length() : newline + 1;
      hashes.add(ContentDigest.hashText(text.substring(start, end)));
      start = end;
    }
    return hashes.build().toArray();
  }
}
