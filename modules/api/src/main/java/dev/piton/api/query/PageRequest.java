package dev.piton.api.query;

import dev.piton.model.PitonException;
import org.jspecify.annotations.Nullable;

/**
 * Selects one page.
 *
 * @param limit the greatest number of items in the page
 * @param cursor the previous page's {@link Page#next}, which overrides the query's revisions; null
 *     for the first page
 */
public record PageRequest(int limit, @Nullable String cursor) {
  public static final int DEFAULT_LIMIT = 1000;
  public static final int DEFAULT_LOG_LIMIT = 100;
  public static final int MAX_LIMIT = 10_000;
  public static final PageRequest FIRST = of(DEFAULT_LIMIT);

  public PageRequest {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw PitonException.invalidRequest("limit=" + limit + " is not between 1 and " + MAX_LIMIT);
    }
  }

  /** Selects the first page. */
  public static PageRequest of(int limit) {
    return new PageRequest(limit, null);
  }
}
