package dev.piton.cache.fetch;

import static dev.piton.cache.CacheFixtures.createFiles;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.cache.CacheFixtures.openHost;
import static dev.piton.cache.CacheFixtures.openRegion;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.MainRequest;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.cache.CacheRepository;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BundleTest {
  private static MainRequest requestChanges(Tip base, String path) {
    return MainRequest.ofChanges(base.changeset(), List.of(RepositoryPath.of(path)));
  }

  private static List<ObjectId> listIds(TipBundle bundle) {
    return bundle.objects().stream().map(StoredObject::id).toList();
  }

  /** Returns once {@code region} holds the content of {@code path} at {@code tip}. */
  private static void loadRegion(CacheRepository region, Tip tip, String path)
      throws InterruptedException {
    waitUntil(() -> region.readRecentTip().equals(tip));
    fetchIds(region, createWalk(tip, path));
  }

  @Property(tries = 10, seed = "5")
  void bundleIsWhatTheTipAddsToTheBaseAndCostsOneRequest(@ForAll long seed)
      throws InterruptedException {
    Random random = new Random(seed);
    InMemoryRepository origin = new InMemoryRepository();
    List<String> directories = List.of("a", "a/b", "a/b/c", "a/wide", "d");
    List<FileEdit> files = new ArrayList<>(createFiles("a/b/c", 40));
    for (int index = 0; index < 3000; index++) {
      files.add(FileEdit.writeText("a/wide/f" + index, "wide " + index));
    }
    Tip base = origin.landFiles(files);
    try (CacheRepository region = openRegion(origin);
        CacheRepository host = openHost(region)) {
      for (int round = 0; round < 5; round++) {
        String path = directories.get(random.nextInt(4));
        Set<ObjectId> baseIds = new HashSet<>(fetchIds(host, createWalk(base, path)));
        Map<String, FileEdit> edits = new HashMap<>();
        for (int count = 1 << random.nextInt(5); count > 0; count--) {
          String file = directories.get(random.nextInt(5)) + "/f" + random.nextInt(4000);
          edits.put(file, FileEdit.writeText(file, round + file));
        }
        Tip tip = origin.landFiles(List.copyOf(edits.values()));
        loadRegion(region, tip, path);
        long requestCount = host.getStatus().upstreamRequests();

        TipBundle bundle = host.readMain(requestChanges(base, path));

        Set<ObjectId> expected = new HashSet<>(fetchIds(host, createWalk(tip, path)));
        expected.removeAll(baseIds);
        assertThat(bundle.tip()).isEqualTo(tip);
        assertThat(listIds(bundle)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(host.getStatus().upstreamRequests() - requestCount).isEqualTo(1);
        base = tip;
      }
    }
  }

  @Test
  void largeChangeGivesABoundedBundle() throws InterruptedException {
    InMemoryRepository origin = new InMemoryRepository();
    Tip base = origin.landFiles(createFiles("a", 1));
    Tip tip = origin.landFiles(createFiles("a/new", 20_000));
    try (CacheRepository region = openRegion(origin)) {
      loadRegion(region, tip, "a");

      TipBundle bundle = region.readMain(requestChanges(base, "a"));

      assertThat(bundle.tip()).isEqualTo(tip);
      assertThat(bundle.objects().stream().mapToInt(object -> object.encoded().length).sum())
          .isBetween(1, 256 << 10);
    }
  }

  @Test
  void damagedObjectIsNeitherCachedNorPassedOn() {
    InMemoryRepository origin =
        new InMemoryRepository() {
          @Override
          public TipBundle readMain(MainRequest request) {
            Tip tip = readMain();
            byte[] encoded = readObject(tip.changeset()).encoded().clone();
            encoded[encoded.length - 1] ^= 1;
            return new TipBundle(tip, List.of(new StoredObject(tip.changeset(), encoded)));
          }
        };
    Tip tip = origin.landFiles(createFiles("a", 3));
    try (CacheRepository host = openHost(origin)) {
      assertThat(host.readMain(requestChanges(Tip.GENESIS, "a")))
          .isEqualTo(new TipBundle(tip, List.of()));
      assertThat(fetchIds(host, createWalk(tip, "a")))
          .isEqualTo(fetchIds(origin, createWalk(tip, "a")));
    }
  }
}
