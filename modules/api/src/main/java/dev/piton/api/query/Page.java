package dev.piton.api.query;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One part of an answer. A page may be short, or even empty, although more follows. */
public interface Page extends QueryResult {
  /** Returns the cursor of the next page, or null after the last. */
  @Nullable String next();

  /** Runs {@code query} for each page from {@code first} to the last one. */
  static <P extends Page> void visitPages(
      PageRequest first, Function<PageRequest, P> query, Consumer<P> visitor) {
    PageRequest request = first;
    while (true) {
      P page = query.apply(request);
      visitor.accept(page);
      if (page.next() == null) {
        return;
      }
      request = new PageRequest(first.limit(), page.next());
    }
  }
}
