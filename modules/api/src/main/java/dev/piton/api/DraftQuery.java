package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects a page of the drafts that satisfy every condition.
 *
 * @param paths the draft itself has a file at or under one of them; empty for any draft
 * @param cursor the previous page's {@link DraftPage#next}, or null
 */
public record DraftQuery(
    DraftState state,
    @Nullable String subject,
    @Nullable ChangesetId change,
    List<RepositoryPath> paths,
    int limit,
    @Nullable ChangesetId cursor) {
  public static final int DEFAULT_LIMIT = 100;
  private static final int MAX_PATH_COUNT = 1000;

  public DraftQuery {
    paths = normalizePaths(paths);
    if (limit < 1) {
      throw PitonException.invalidRequest("limit=" + limit + " is less than 1");
    }
  }

  /** Selects the first page of the drafts in {@code state}. */
  public static DraftQuery of(DraftState state) {
    return new DraftQuery(state, null, null, List.of(), DEFAULT_LIMIT, null);
  }

  public DraftQuery withCursor(@Nullable ChangesetId next) {
    return new DraftQuery(state, subject, change, paths, limit, next);
  }

  public static List<RepositoryPath> readPaths(Decoder decoder) {
    return decoder.readList("path count", MAX_PATH_COUNT, Decoder::readPath);
  }

  static List<RepositoryPath> normalizePaths(List<RepositoryPath> paths) {
    Limits.checkLimit("path count", paths.size(), MAX_PATH_COUNT);
    return paths.contains(RepositoryPath.ROOT)
        ? List.of()
        : paths.stream().sorted().distinct().toList();
  }
}
