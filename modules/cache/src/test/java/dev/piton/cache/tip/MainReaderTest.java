package dev.piton.cache.tip;

import static dev.piton.cache.CacheFixtures.awaitLatch;
import static dev.piton.cache.CacheFixtures.openHost;
import static dev.piton.cache.CacheFixtures.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.MainRequest;
import dev.piton.api.MainUnavailableException;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ClockMemory;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.PitonException;
import dev.piton.testing.InMemoryRepository;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class MainReaderTest {
  @Test
  void readThatArrivesDuringARequestSeesALaterLand() {
    CountDownLatch responded = new CountDownLatch(1);
    CountDownLatch released = new CountDownLatch(1);
    InMemoryRepository origin =
        new InMemoryRepository() {
          @Override
          public Tip readMain() {
            Tip tip = super.readMain();
            if (tip.sequence() == 0) {
              responded.countDown();
              awaitLatch(released);
            }
            return tip;
          }
        };
    CacheRepository host = openHost(origin);
    CompletableFuture<Tip> first =
        CompletableFuture.supplyAsync(host::readMain, Thread::startVirtualThread);
    awaitLatch(responded);
    Tip landed = origin.landFiles(FileEdit.writeText("f", "1"));

    assertThat(host.readMain()).isEqualTo(landed);
    // The later response also serves the reader whose own request is pending.
    assertThat(first.join()).isEqualTo(landed);
    released.countDown();
  }

  @Test
  void everyReadIncludesEveryEarlierLandAndReadsAreBatched() {
    InMemoryRepository origin =
        new InMemoryRepository() {
          @Override
          public Tip readMain() {
            Tip tip = super.readMain();
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(20_000_000));
            return tip;
          }
        };
    CacheRepository region = openHost(origin);
    List<CacheRepository> hosts = List.of(openHost(region), openHost(region));

    List<Long> margins =
        runConcurrently(
            4000,
            index -> {
              long acknowledged =
                  index % 20 == 0
                      ? origin.landFiles(FileEdit.writeText("f", "v" + index)).sequence()
                      : origin.readRecentTip().sequence();
              return hosts.get(index % 2).readMain().sequence() - acknowledged;
            });

    assertThat(margins).allMatch(margin -> margin >= 0);
    assertThat(region.getStatus().upstreamRequests()).isLessThan(2000);
  }

  @Test
  void readFailsAtItsRequestsDeadlineAndReadsResumeAfterTheOutage() {
    CountDownLatch recovered = new CountDownLatch(1);
    CacheRepository host = openHost(createUnresponsiveOrigin(recovered));
    Deadline deadline = Deadline.after(Duration.ofMillis(100));
    Deadline defaultDeadline = Deadline.after(RequestContext.TIMEOUT);

    assertThatThrownBy(
            () -> ScopedValue.where(RequestContext.CURRENT, () -> deadline).run(host::readMain))
        .isInstanceOf(MainUnavailableException.class);
    assertThat(deadline.isExpired()).isTrue();
    assertThat(defaultDeadline.isExpired()).isFalse();

    recovered.countDown();
    assertThat(host.readMain()).isEqualTo(Tip.GENESIS);
  }

  @Test
  void unresponsiveUpstreamGetsFewRequests() {
    CountDownLatch recovered = new CountDownLatch(1);
    Upstream upstream = new Upstream(createUnresponsiveOrigin(recovered));
    TipTracker tips = new TipTracker();
    MainReader reader =
        new MainReader(
            upstream,
            tips,
            new ObjectCache(new ClockMemory(1 << 20), null, 0, CachedObject::verify));
    List<Future<TipBundle>> reads =
        new ArrayList<>(List.of(reader.startRead(MainRequest.TIP_ONLY, false)));
    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());

    long startNanos = System.nanoTime();
    for (int index = 0; index < 200; index++) {
      reads.add(reader.startRead(MainRequest.TIP_ONLY, false));
      LockSupport.parkNanos(2_000_000);
    }

    assertThat(upstream.requestCount.sum())
        .isLessThan(5 + (System.nanoTime() - startNanos) / 50_000_000);
    recovered.countDown();
    assertThat(reads).allMatch(read -> reader.awaitRead(read).tip().equals(Tip.GENESIS));
  }

  private static InMemoryRepository createUnresponsiveOrigin(CountDownLatch recovered) {
    return new InMemoryRepository() {
      @Override
      public Tip readMain() {
        awaitLatch(recovered);
        return super.readMain();
      }
    };
  }

  @Test
  void cachesThatStartDuringAnOutageNameNoTip() {
    InMemoryRepository origin =
        new InMemoryRepository() {
          @Override
          public Tip readMain() {
            throw PitonException.unavailable("down");
          }
        };
    CacheRepository host = openHost(origin);

    assertThatThrownBy(host::readMain)
        .isInstanceOfSatisfying(
            MainUnavailableException.class, error -> assertThat(error.getLastKnown()).isNull());
  }

  @Test
  void failedReadNamesTheLastKnownTip() {
    AtomicBoolean isDown = new AtomicBoolean();
    InMemoryRepository origin =
        new InMemoryRepository() {
          @Override
          public Tip readMain() {
            if (isDown.get()) {
              throw PitonException.unavailable("down");
            }
            return super.readMain();
          }
        };
    Tip tip = origin.landFiles(FileEdit.writeText("f", "1"));
    CacheRepository host = openHost(origin);
    host.readMain();
    isDown.set(true);

    assertThatThrownBy(host::readMain)
        .isInstanceOfSatisfying(
            MainUnavailableException.class,
            error -> assertThat(error.getLastKnown()).isEqualTo(tip.changeset()));
  }
}
