package dev.piton.api.query;

import java.util.function.Consumer;
import java.util.function.Function;

/** One part of a result at one changeset. */
public interface Page extends QueryResult, Continuable {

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
