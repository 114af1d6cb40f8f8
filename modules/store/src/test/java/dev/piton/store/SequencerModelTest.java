package dev.piton.store;

import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.createRequest;
import static dev.piton.store.Lands.diffWithParent;
import static dev.piton.store.Lands.writeFile;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares concurrent lands, across leader changes, with the naive model of the conflict rule. */
class SequencerModelTest {
  private static final List<String> NAMES = List.of("a", "a-x", "b", "c");

  private record Attempt(Change change, long baseSequence, Object outcome) {}

  @Property(tries = 12, seed = "20270108", shrinking = net.jqwik.api.ShrinkingMode.OFF)
  void agreesWithNaiveModel(@ForAll long seed) throws IOException {
    Path directory = Files.createTempDirectory("piton-store-model");
    try (FakeCluster cluster = new FakeCluster(directory, 2)) {
      Random random = new Random(seed);
      InMemoryRepository model = new InMemoryRepository();
      cluster.delayReplica(1); // It then applies several batches at a time.
      for (int round = 0; round < 30; round++) {
        checkRound(cluster, model, random);
        checkHistory(cluster.getStore(round % 2), model, random);
      }
    } finally {
      org.assertj.core.util.Files.delete(directory.toFile());
    }
  }

  private static void checkRound(FakeCluster cluster, InMemoryRepository model, Random random) {
    Store store = cluster.getLeader();
    long tipSequence = store.readMain().sequence();
    cluster.holdProposals();
    List<CompletableFuture<Attempt>> futures = new ArrayList<>();
    for (int count = 1 + random.nextInt(12); count > 0; count--) {
      long baseSequence = Math.max(0, tipSequence - (random.nextBoolean() ? 0 : random.nextInt(6)));
      Change change = generateChange(random, store.resolveSequence(baseSequence));
      futures.add(
          CompletableFuture.supplyAsync(
              () -> new Attempt(change, baseSequence, attemptLand(store, change)),
              Thread::startVirtualThread));
    }
    waitUntil(() ->
        store.getStatus().queueDepth() + futures.stream().filter(Future::isDone).count()
            >= futures.size());
    if (random.nextInt(4) == 0) {
      cluster.changeLeader(random.nextInt(2), random.nextInt(3));
    } else {
      cluster.releaseProposals();
    }
    List<Attempt> attempts = futures.stream().map(CompletableFuture::join).toList();

    // The model lands the winners in main's order; then every loser must lose there too.
    for (Attempt attempt :
        attempts.stream()
            .sorted(Comparator.comparingLong(SequencerModelTest::getLandedSequence))
            .toList()) {
      Change change = attempt.change();
      Object expected =
          attemptLand(
              model,
              new Change(
                  model.resolveSequence(attempt.baseSequence()),
                  change.author(),
                  change.message(),
                  change.files(),
                  change.requireUnchanged()));
      switch (attempt.outcome()) {
        case LandResult.Landed landed -> {
          assertThat(expected)
              .isEqualTo(new LandResult.Landed(model.readMain().changeset(), landed.sequence()));
          for (Store replica : List.of(cluster.getStore(0), cluster.getStore(1))) {
            assertThat(replica.readChangeset(landed.changeset()).root())
                .isEqualTo(model.readMain().root());
            assertThat(diffWithParent(replica, landed.changeset()))
                .isEqualTo(diffWithParent(model, model.readMain().changeset()));
          }
        }
        case LandResult.Conflict conflict ->
            assertThat(expected)
                .isInstanceOfSatisfying(
                    LandResult.Conflict.class,
                    all -> assertThat(conflict.paths()).isNotEmpty().isSubsetOf(all.paths()));
        default -> assertThat(attempt.outcome()).isEqualTo(expected);
      }
      if (expected instanceof LandResult.Conflict) {
        assertThat(attemptLand(store, change))
            .as("a repeated conflict names every path")
            .isEqualTo(expected);
      }
    }
    assertThat(store.readMain().sequence()).isEqualTo(model.readMain().sequence());
  }

  private static void checkHistory(Store store, InMemoryRepository model, Random random) {
    long tipSequence = model.readMain().sequence();
    for (int count = 0; count < 10; count++) {
      List<RepositoryPath> paths =
          Stream.generate(() -> generatePath(random).getParent())
              .limit(1 + random.nextInt(3))
              .toList();
      HistoryQuery query =
          new HistoryQuery(
              paths,
              random.nextLong(tipSequence + 1),
              random.nextLong(tipSequence + 1),
              random.nextBoolean(),
              1 + random.nextInt(20));
      assertThat(store.readHistory(query))
          .as(query.toString())
          .map(HistoryEntry::sequence)
          .isEqualTo(model.readHistory(query).stream().map(HistoryEntry::sequence).toList());
    }
  }

  private static long getLandedSequence(Attempt attempt) {
    return attempt.outcome() instanceof LandResult.Landed landed
        ? landed.sequence()
        : Long.MAX_VALUE;
  }

  private static Object attemptLand(Repository repository, Change change) {
    try {
      return repository.land(ADMIN, createRequest(change));
    } catch (PitonException e) {
      return e.getCode();
    }
  }

  private static Change generateChange(Random random, ChangesetId base) {
    Map<RepositoryPath, FileEdit> files = new HashMap<>();
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      RepositoryPath path = generatePath(random);
      FileMode mode = random.nextInt(5) == 0 ? FileMode.EXECUTABLE : null;
      files.put(
          path,
          random.nextInt(4) == 0
              ? new FileEdit.Delete(path)
              : writeFile(path.toString(), "" + random.nextInt(3), mode, null));
    }
    if (random.nextInt(12) == 0) {
      // Makes the change large, so that its trees are staged and its history is written late.
      String directory = generatePath(random) + "/large" + random.nextInt(1000);
      for (int index = 0; index < 300; index++) {
        FileEdit file = writeFile(directory + "/" + index, "text", null, null);
        files.put(file.path(), file);
      }
    }
    List<RepositoryPath> required =
        random.nextInt(5) == 0 ? List.of(generatePath(random).getParent()) : List.of();
    return new Change(base, "author", "", List.copyOf(files.values()), required);
  }

  private static RepositoryPath generatePath(Random random) {
    int depth = random.nextInt(20) == 0 ? 1 : 2 + Math.min(1, random.nextInt(4));
    return RepositoryPath.of(
        Stream.generate(() -> NAMES.get(random.nextInt(NAMES.size())))
            .limit(depth)
            .collect(Collectors.joining("/")));
  }
}
