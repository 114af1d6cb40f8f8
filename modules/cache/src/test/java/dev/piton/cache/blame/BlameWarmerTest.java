package dev.piton.cache.blame;

import static dev.piton.cache.CacheFixtures.computeBlame;
import static dev.piton.cache.CacheFixtures.createFiles;
import static dev.piton.cache.CacheFixtures.createWalk;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Blame;
import dev.piton.api.BlameBatch;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.Tip;
import dev.piton.cache.feed.RecentHistory;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.TinyLfuMemory;
import dev.piton.cache.tip.TipTracker;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays the feed and the warmer's thread, one step at a time. */
class BlameWarmerTest {
  private static final long LARGE_BYTES = 64 << 20;
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final InMemoryRepository origin =
      new InMemoryRepository() {
        @Override
        public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
          if (isOriginDown) {
            throw PitonException.overloaded("the origin is down");
          }
          blameCount++;
          return computeBlame(this, changeset, path);
        }
      };
  private final ObjectCache objects =
      new ObjectCache(new TinyLfuMemory(LARGE_BYTES), null, 0, CachedObject::verify);
  private final Upstream upstream = new Upstream(origin);
  private RecentHistory history;
  private BlameTracker tracker;
  private BlameWarmer warmer;
  private boolean isOriginDown;
  private int blameCount;

  private void startCache(long historyBytes, long blameBytes) {
    history = new RecentHistory(historyBytes);
    history.resetAt(origin.readMain().sequence());
    tracker = new BlameTracker(objects, upstream, history, new TipTracker(), blameBytes);
    warmer = new BlameWarmer(tracker, history, origin, origin::readMain, blameBytes);
    admitTip();
    warmer.followFeed(INTERVAL);
  }

  private void admitTip() {
    origin.fetch(
        List.of(createWalk(origin.readMain(), "")),
        object -> objects.admitObjects(List.of(CachedObject.verify(object))));
  }

  private void landAndFeed(FileEdit edit) {
    Tip tip = origin.landFiles(edit);
    admitTip();
    history.addChangeset(
        new HistoryEntry(tip.changeset(), tip.sequence()),
        origin.readChangeset(tip.changeset()).files().files());
  }

  private void runWarmer() {
    do {
      warmer.followFeed(INTERVAL);
    } while (warmer.scanBatch());
  }

  private void checkBlame(Tip tip, RepositoryPath path) {
    assertThat(tracker.readBlame(tip, path)).isEqualTo(computeBlame(origin, tip.changeset(), path));
  }

  @Test
  void firstBlameOfAnyFileNeedsNoUpstreamRequestEvenAfterAFailedBatch() {
    List<FileEdit> files = createFiles("a", 600);
    Tip tip = origin.landFiles(files);
    startCache(LARGE_BYTES, LARGE_BYTES);
    isOriginDown = true;
    assertThatThrownBy(this::runWarmer).hasMessageContaining("down");
    isOriginDown = false;

    runWarmer();

    files.forEach(file -> checkBlame(tip, file.path()));
    assertThat(upstream.requestCount.sum()).isZero();
    assertThat(upstream.blameBatchCount.sum()).isEqualTo(3);
  }

  @Test
  void scanEndsAtTheCapacity() {
    origin.landFiles(createFiles("a", 1500));
    startCache(LARGE_BYTES, 100_000);

    runWarmer();
    runWarmer();

    assertThat(blameCount).isEqualTo(BlameBatch.MAX_PATH_COUNT);
  }

  @Test
  void scanThatFilledTheCapacityIsNotRepeatedAfterABurst() {
    origin.landFiles(createFiles("a", 1500));
    startCache(LARGE_BYTES, 100_000);
    runWarmer();
    createFiles("b", 10).forEach(this::landAndFeed);

    warmer.followFeed(Duration.ofMillis(1));
    warmer.followFeed(Duration.ofSeconds(1));

    assertThat(warmer.scanBatch()).isFalse();
  }

  @Test
  void warmingStopsAtAHighLandRateAndRescansAfterwards() {
    List<FileEdit> files = createFiles("a", 10);
    origin.landFiles(files);
    startCache(LARGE_BYTES, LARGE_BYTES);
    files.forEach(file -> landAndFeed(FileEdit.writeText(file.path().toString(), "changed\n")));

    warmer.followFeed(Duration.ofMillis(1));

    assertThat(warmer.scanBatch()).isFalse();
    assertThat(blameCount).isZero();

    runWarmer();

    files.forEach(file -> checkBlame(origin.readMain(), file.path()));
    assertThat(upstream.requestCount.sum()).isZero();
  }

  @Test
  void unreadBlameOutlivesTheRecentHistory() {
    Tip first =
        origin.landFiles(FileEdit.writeText("cold", "a\n"), FileEdit.writeText("hot", "a\n"));
    startCache(4000, LARGE_BYTES);
    runWarmer();

    for (int round = 0; round < 50; round++) {
      landAndFeed(FileEdit.writeText("hot", "a\n" + round));
      runWarmer();
    }

    assertThat(history.getLowerBound()).isGreaterThan(first.sequence());
    checkBlame(origin.readMain(), RepositoryPath.of("cold"));
    checkBlame(origin.readMain(), RepositoryPath.of("hot"));
    assertThat(blameCount).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void blamesEqualTheStoresThroughEditsCopiesDeletionsAndGaps(long seed) {
    Random random = new Random(seed);
    Map<String, String> contents = new TreeMap<>();
    Map<Tip, Set<String>> textFilesByTip = new LinkedHashMap<>();
    startCache(6000, LARGE_BYTES);
    for (int round = 0; round < 150; round++) {
      FileEdit edit = createEdit(random, contents, round);
      if (random.nextInt(30) == 0) {
        history.resetAt(origin.landFiles(edit).sequence());
        admitTip();
      } else {
        landAndFeed(edit);
      }
      Set<String> textFiles = new TreeSet<>(contents.keySet());
      textFiles.removeIf(file -> contents.get(file).contains("\0"));
      textFilesByTip.put(origin.readMain(), textFiles);

      List<Tip> tips = List.copyOf(textFilesByTip.keySet());
      Tip older = tips.get(Math.max(0, round - random.nextInt(12)));
      textFilesByTip.get(older).stream()
          .filter(_ -> random.nextInt(4) == 0)
          .forEach(file -> checkBlame(older, RepositoryPath.of(file)));
      if (random.nextInt(3) == 0) {
        runWarmer();
        runWarmer();
        long requestCount = upstream.requestCount.sum();
        textFiles.forEach(file -> checkBlame(origin.readMain(), RepositoryPath.of(file)));
        assertThat(upstream.requestCount.sum()).isEqualTo(requestCount);
      }
    }
  }

  private static FileEdit createEdit(Random random, Map<String, String> contents, int round) {
    String file = "d/f" + random.nextInt(6);
    String source = "d/f" + random.nextInt(6);
    int choice = random.nextInt(10);
    if (choice == 0 && contents.remove(file) != null) {
      return FileEdit.deleteFile(file);
    }
    boolean isCopy = choice == 1 && !source.equals(file) && contents.containsKey(source);
    List<String> lines =
        new ArrayList<>(
            contents.getOrDefault(isCopy ? source : file, "").replace("\0", "").lines().toList());
    lines.add(random.nextInt(lines.size() + 1), (choice == 2 ? "\0" : "line ") + round);
    String content = String.join("\n", lines) + "\n";
    contents.put(file, content);
    return new FileEdit.Write(
        RepositoryPath.of(file),
        new FileEdit.Inline(content.getBytes(UTF_8)),
        FileMode.FILE,
        isCopy ? RepositoryPath.of(source) : null);
  }
}
