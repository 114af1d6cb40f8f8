package dev.piton.query.blame;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blame;
import dev.piton.api.BlameRanges;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.query.text.Lines;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Derives a blame from its predecessor without I/O, with exactly the result of a store. */
public final class BlameDerivation {
  private BlameDerivation() {}

  /**
   * Returns the blame of {@code newContent}, which the changeset of {@code origin} wrote. The
   * predecessor is the change's copy source if it has one, and otherwise the same path in the
   * parent. Throws INVALID_REQUEST for binary content and TOO_LARGE past the size limit.
   *
   * @param previous the predecessor's blame; null if it is absent or has no blame
   * @param oldContent the predecessor's content; ignored without {@code previous}
   */
  public static Blame deriveBlame(
      @Nullable Blame previous, byte[] oldContent, byte[] newContent, Blame.Origin origin) {
    checkSize(newContent.length);
    if (Lines.isBinary(newContent)) {
      throw PitonException.invalidRequest("a binary file has no blame");
    }
    if (previous == null) {
      return toBlame(origin.point(), Attribution.ofNewFile(newContent, 0), _ -> origin);
    }
    List<Blame.Origin> origins = new ArrayList<>(List.of(origin));
    Map<Blame.HistoryPoint, Integer> indexes = new HashMap<>();
    Attribution.Builder earlier = new Attribution.Builder();
    for (Blame.Range range : previous.ranges()) {
      if (indexes.putIfAbsent(range.origin().point(), origins.size()) == null) {
        origins.add(range.origin());
      }
      earlier.addRun(range.lineCount(), requireNonNull(indexes.get(range.origin().point())));
    }
    return toBlame(
        origin.point(),
        Attribution.ofChange(oldContent, newContent, 0).inheritFrom(earlier.build()),
        index -> origins.get((int) index));
  }

  static void checkSize(long sizeBytes) {
    Limits.checkLimit("blamed file size_bytes", sizeBytes, Limits.MAX_BLAME_BYTES);
  }

  static Blame toBlame(
      Blame.HistoryPoint lastChange, Attribution attribution, LongFunction<Blame.Origin> origins) {
    return new Blame(
        lastChange,
        BlameRanges.create(
            attribution.getRunCount(),
            index ->
                new Blame.Range(
                    attribution.getLineCount(index), origins.apply(attribution.getOrigin(index)))));
  }
}
