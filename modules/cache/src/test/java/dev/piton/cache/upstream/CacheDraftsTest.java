package dev.piton.cache.upstream;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.DraftEvents;
import dev.piton.api.DraftService;
import dev.piton.model.PitonException;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheDraftsTest {
  @Test
  void distinctPollsOfOneSubjectAreBounded() {
    CompletableFuture<Void> response = new CompletableFuture<>();
    Upstream upstream =
        new Upstream(
            new InMemoryRepository() {
              @Override
              public DraftService getDrafts() {
                response.join();
                throw PitonException.unavailable("the test has ended");
              }
            });
    CacheDrafts drafts = new CacheDrafts(upstream);
    IntConsumer poll =
        afterId ->
            drafts.readEvents(new DraftEvents.Query(afterId, List.of(), DraftEvents.Mode.WAIT));
    try {
      IntStream.rangeClosed(1, CacheDrafts.MAX_SUBJECT_POLL_COUNT)
          .forEach(afterId -> {
            var _ =
                CompletableFuture.runAsync(() -> poll.accept(afterId), Thread::startVirtualThread);
          });
      waitUntil(() -> upstream.requestCount.sum() == CacheDrafts.MAX_SUBJECT_POLL_COUNT);

      assertThatThrownBy(() -> poll.accept(0)).hasMessageContaining("distinct watches of drafts");
    } finally {
      response.complete(null);
    }
  }
}
