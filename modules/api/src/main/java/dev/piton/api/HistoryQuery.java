package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.List;

/**
 * Selects the landed changesets with {@code afterSequence < sequence <= throughSequence} that
 * touched one of {@code paths} or anything under one. The root selects every changeset, an empty
 * one too. The result never changes.
 *
 * @param isNewestFirst the order of the result, and so which end {@code limit} keeps
 */
public record HistoryQuery(
    List<RepositoryPath> paths,
    long afterSequence,
    long throughSequence,
    boolean isNewestFirst,
    int limit) {
  public static final int MAX_LIMIT = 10_000;

  public HistoryQuery {
    paths = List.copyOf(paths);
    if (paths.isEmpty()
        || afterSequence < 0
        || throughSequence < 0
        || limit < 1
        || limit > MAX_LIMIT) {
      throw PitonException.invalidRequest(
          "history query with pathCount="
              + paths.size()
              + ", afterSequence="
              + afterSequence
              + ", throughSequence="
              + throughSequence
              + ", limit="
              + limit
              + " is out of range");
    }
  }

  /** Selects the last change of {@code path} at or before {@code sequence}. */
  public static HistoryQuery ofLastChange(RepositoryPath path, long sequence) {
    return new HistoryQuery(List.of(path), 0, sequence, true, 1);
  }

  public void writeTo(Encoder encoder) {
    encoder
        .writeList(paths, (path, output) -> output.writePath(path))
        .writeVarint(afterSequence)
        .writeVarint(throughSequence)
        .writeBoolean(isNewestFirst)
        .writeVarint(limit);
  }

  public static HistoryQuery readFrom(Decoder decoder) {
    return new HistoryQuery(
        decoder.readList(new ChargedPathReader("history path count")),
        decoder.readVarint(),
        decoder.readVarint(),
        decoder.readBoolean(),
        decoder.readInt());
  }
}
