package dev.piton.cache.upstream;

import static dev.piton.cache.CacheFixtures.openHost;
import static dev.piton.cache.CacheFixtures.openRegion;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.MainRequest;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceRegistry;
import dev.piton.cache.CacheRepository;
import dev.piton.model.ChangesetId;
import dev.piton.testing.InMemoryRepository;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CachedRefsTest {
  private final InMemoryRepository store = new InMemoryRepository();
  private final ChangesetId changeset = store.landFiles(FileEdit.writeText("a", "1")).changeset();
  private final ServiceRegistry cache = new ServiceRegistry();

  /** Holds the next response, after the store has computed it. */
  private final AtomicReference<@Nullable CompletableFuture<Void>> nextGate =
      new AtomicReference<>();

  private final Upstream upstream =
      new Upstream(
          createRepository(call -> {
            byte[] response = store.callService(Caller.SELF, call);
            CompletableFuture<Void> gate = nextGate.getAndSet(null);
            if (gate != null) {
              gate.join();
            }
            return response;
          }));
  private final Repository client = createRepository(call -> cache.handleCall(Caller.SELF, call));

  CachedRefsTest() {
    new CachedRefs(upstream).addHandlers(cache);
  }

  @Test
  void readerDoesNotJoinARequestThatStartedBeforeIt() {
    CompletableFuture<Void> gate = new CompletableFuture<>();
    nextGate.set(gate);
    CompletableFuture<List<Ref>> early =
        CompletableFuture.supplyAsync(
            () -> RefService.listRefs(client, ""), Thread::startVirtualThread);
    waitUntil(() -> nextGate.get() == null);
    Ref branch = createRef(RefName.ofBranch("late"));

    assertThat(RefService.readRef(client, branch.name())).isEqualTo(branch);
    gate.complete(null);
    early.join();
  }

  @Test
  void loadsEveryPageAndServesAKnownTagAlone() {
    List<Ref> tags = createTwoPagesOfTags();

    assertThat(RefService.listRefs(client, "refs/tags/")).isEqualTo(tags);
    long requestCount = upstream.requestCount.sum();
    assertThat(RefService.readRef(client, tags.getLast().name())).isEqualTo(tags.getLast());
    assertThat(upstream.requestCount.sum()).isEqualTo(requestCount);
  }

  @Test
  void versionInAReadOfMainReplacesTheRequestForRefs() {
    try (CacheRepository region = openRegion(store);
        CacheRepository host = openHost(region)) {
      Ref first = createRef(RefName.ofTag("v1"));
      assertThat(listRefsAsGit(host)).containsExactly(first);
      long requestCount = host.getStatus().upstreamRequests();

      assertThat(listRefsAsGit(host)).containsExactly(first);
      assertThat(host.getStatus().upstreamRequests()).isEqualTo(requestCount + 1);

      Ref second = createRef(RefName.ofTag("v2"));
      assertThat(listRefsAsGit(host)).containsExactly(first, second);
      assertThat(host.readMain(MainRequest.TIP_ONLY).refVersion()).isNull();
    }
  }

  @Test
  void versionOfAFullPageDoesNotCountAsReached() {
    List<Ref> tags = createTwoPagesOfTags();
    CompletableFuture<Void> firstGate = new CompletableFuture<>();
    nextGate.set(firstGate);
    CompletableFuture<List<Ref>> loading =
        CompletableFuture.supplyAsync(
            () -> RefService.listRefs(client, ""), Thread::startVirtualThread);
    waitUntil(() -> nextGate.get() == null);
    CompletableFuture<Void> secondGate = new CompletableFuture<>();
    nextGate.set(secondGate);
    firstGate.complete(null);
    waitUntil(() -> nextGate.get() == null);

    assertThat(RefService.listRefs(client, "", 1L)).isEqualTo(tags);
    secondGate.complete(null);
    loading.join();
  }

  private static List<Ref> listRefsAsGit(Repository cache) {
    Long version = cache.readMain(MainRequest.ofGitListing(List.of())).refVersion();
    return RefService.listRefs(cache, "", version);
  }

  private List<Ref> createTwoPagesOfTags() {
    return IntStream.rangeClosed(0, RefService.MAX_PAGE_SIZE)
        .mapToObj(index -> createRef(RefName.ofTag("v%05d".formatted(index))))
        .toList();
  }

  private Ref createRef(RefName name) {
    return RefService.CREATE.call(
        store, InMemoryRepository.ADMIN, new RefService.Creation(name, changeset));
  }

  /** Returns a repository that has only {@link Repository#callService}. */
  private static Repository createRepository(Function<ServiceCall, byte[]> handler) {
    return (Repository)
        Proxy.newProxyInstance(
            Repository.class.getClassLoader(),
            new Class<?>[] {Repository.class},
            (_, _, arguments) -> handler.apply((ServiceCall) arguments[1]));
  }
}
