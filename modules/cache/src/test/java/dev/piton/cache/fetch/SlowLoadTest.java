package dev.piton.cache.fetch;

import static dev.piton.cache.CacheFixtures.createFiles;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.cache.CacheFixtures.openHost;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.cache.HostCache;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.model.BlobId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SlowLoadTest {
  @Test
  void slowUpstreamResponseIsPassedOnBeforeItEnds() {
    List<ObjectId> sent = new ArrayList<>();
    List<Integer> sentCounts = new ArrayList<>();
    AtomicBoolean isSlow = new AtomicBoolean();
    InMemoryRepository origin =
        new InMemoryRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            if (isSlow.getAndSet(false)) {
              Deadline.after(Duration.ofMillis(1100)).sleepUntilExpired();
              super.fetch(wants, sink.andThen(_ -> sentCounts.add(sent.size())));
            } else {
              super.fetch(wants, sink);
            }
          }
        };
    List<ObjectId> ids =
        fetchIds(origin, createWalk(origin.landFiles(FileEdit.writeText("a", "1")), "a"));
    try (HostCache host = openHost(origin)) {
      isSlow.set(true);
      host.fetch(
          ids.stream().<Want>map(Want.Single::new).toList(), object -> sent.add(object.id()));
    }

    assertThat(sent).isEqualTo(ids);
    assertThat(sentCounts).containsExactly(1, 2, 3);
  }

  @Test
  void failureNearTheDeadlineOfItsOwnerIsNotShared() {
    CompletableFuture<Void> load = new CompletableFuture<>();

    ScopedValue.where(RequestContext.CURRENT, () -> Deadline.after(Duration.ofMillis(500)))
        .run(() -> SharedLoads.shareFailure(load, PitonException.unavailable("timeout")));

    assertThat(load).isCancelled();
  }

  @Test
  void resumedFetchLoadsNoSkippedContent() {
    InMemoryRepository origin = new InMemoryRepository();
    origin.landFiles(createFiles("src", 40));
    Tip tip = origin.landFiles(FileEdit.writeText("src/x1/large", "x".repeat(1 << 20) + "end"));
    Want walk = createWalk(tip, "src");
    List<ObjectId> ids = fetchIds(origin, walk);
    for (int skipCount = 1; skipCount <= ids.size(); skipCount++) {
      List<ObjectId> expected = ids.subList(skipCount, ids.size());
      try (HostCache host = openHost(origin)) {
        for (Repository source : List.of(origin, host)) {
          List<ObjectId> actual = new ArrayList<>();
          source.resumeFetch(List.of(walk), skipCount, object -> actual.add(object.id()));
          assertThat(actual).isEqualTo(expected);
        }
        long skippedBlobCount =
            ids.stream().limit(skipCount).filter(BlobId.class::isInstance).count();
        long missCount = host.getStatus().misses();
        ids.forEach(host::readObject);
        assertThat(host.getStatus().misses() - missCount).isEqualTo(skippedBlobCount);
      }
    }
  }
}
