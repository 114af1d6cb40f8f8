package dev.piton.search.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.Page;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Searches;
import dev.piton.io.FileOperations;
import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import dev.piton.query.TreeSearches;
import dev.piton.query.glob.FileMatcher;
import dev.piton.query.grep.LinePattern;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.query.narrow.TextCondition;
import dev.piton.search.RandomSources;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SearchIndexTest {
  private static final long SMALL_BUILDER_BYTES = 2000;

  private final InMemoryRepository repository = new InMemoryRepository();
  private final AtomicLong readCount = new AtomicLong();
  private final ContentReader reader = this::readObjects;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final Searches scan = new TreeSearches(repository, "epoch", SearchAccelerator.NONE);
  @TempDir private Path directory;

  private List<StoredObject> readObjects(List<? extends ObjectId> ids) {
    readCount.addAndGet(ids.size());
    return repository.readObjects(ids);
  }

  private SearchIndex openIndex(long maxBytes) {
    return new SearchIndex(directory, maxBytes, reservedBytes::set, SMALL_BUILDER_BYTES);
  }

  private Searches createSearches(SearchIndex index) {
    return new TreeSearches(
        repository,
        "epoch",
        new SearchAccelerator() {
          @Override
          public Predicate<ObjectId> findContentCandidates(TextCondition condition) {
            return index.findContentCandidates(condition, () -> {});
          }

          @Override
          public Predicate<ObjectId> findNameCandidates(TextCondition condition) {
            return index.findNameCandidates(condition, () -> {});
          }
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void changesNoResultAtAnyRevisionThroughRestartsAndDamage(long seed) throws IOException {
    Random random = new Random(seed);
    RandomSources sources = new RandomSources(random);
    NavigableSet<String> paths = new TreeSet<>();
    SearchIndex index = openIndex(Long.MAX_VALUE);
    long matchCount = 0;
    for (int step = 1; step <= 40; step++) {
      Tip tip =
          repository.landFiles(
              sources.createEdits(step == 1 ? 250 : 1 + random.nextInt(20), paths));
      if (step % 7 == 0) {
        index.close();
        index = openIndex(Long.MAX_VALUE);
      }
      if (random.nextInt(4) > 0) {
        indexWithCancellation(
            index, tip, random.nextInt(3) == 0 ? random.nextInt(200) : Integer.MAX_VALUE);
      }
      if (step % 9 == 0) {
        damageRandomFile(random);
      }
      Searches indexed = createSearches(index);
      for (int count = 0; count < 25; count++) {
        Revision revision =
            new Revision.Sequence(random.nextBoolean() ? step : 1 + random.nextInt(step));
        GrepQuery query =
            new GrepQuery(sources.createSelection(), sources.createPattern(), random.nextBoolean());
        List<GrepPage.Match> expected = grepAll(revision, query, PageRequest.MAX_LIMIT, () -> scan);
        // Nodes with and without an index continue each other's pages.
        assertThat(
                grepAll(
                    revision,
                    query,
                    1 + expected.size() / 4,
                    () -> random.nextInt(4) == 0 ? scan : indexed))
            .as("%s at %s", query, revision)
            .isEqualTo(expected);
        FileMatcher matcher = new FileMatcher(query.files());
        assertThat(findAll(indexed, revision, query.files()))
            .as("%s at %s", query.files(), revision)
            .isEqualTo(
                findAll(scan, revision, FileSelection.ALL).stream()
                    .filter(matcher::matchesFile)
                    .toList());
        matchCount += expected.size();
      }
    }
    index.close();
    assertThat(matchCount).isGreaterThan(1000);
  }

  private void indexWithCancellation(SearchIndex index, Tip tip, int stepCount) {
    AtomicInteger remainingCount = new AtomicInteger(stepCount);
    try {
      index.indexRoot(
          tip.root(),
          reader,
          () -> {
            if (remainingCount.decrementAndGet() < 0) {
              throw new CancellationException();
            }
          });
    } catch (CancellationException | IOException _) {
      // A cancelled update, or a merge that met the damage, leaves a valid index.
    }
  }

  private void damageRandomFile(Random random) throws IOException {
    List<Path> files = FileOperations.listDirectory(directory);
    if (!files.isEmpty()) {
      try (FileChannel file =
          FileChannel.open(files.get(random.nextInt(files.size())), StandardOpenOption.WRITE)) {
        file.write(ByteBuffer.allocate(random.nextInt(1, 5000)), random.nextLong(file.size()));
      }
    }
  }

  private static List<GrepPage.Match> grepAll(
      Revision revision, GrepQuery query, int limit, Supplier<Searches> nodes) {
    List<GrepPage.Match> matches = new ArrayList<>();
    Page.visitPages(
        PageRequest.of(limit),
        page -> nodes.get().grepFiles(revision, query, page),
        page -> matches.addAll(page.matches()));
    return matches;
  }

  private static List<RepositoryPath> findAll(
      Searches searches, Revision revision, FileSelection files) {
    List<RepositoryPath> paths = new ArrayList<>();
    Page.visitPages(
        PageRequest.of(100),
        page -> searches.findFiles(revision, files, page),
        page -> page.entries().forEach(entry -> paths.add(entry.path())));
    return paths;
  }

  private Tip landDistinctFiles(int count, int version) {
    return repository.landFiles(
        IntStream.range(0, count)
            .mapToObj(number ->
                FileEdit.writeText(
                    "d%d/%s.txt".formatted(number % 20, hashNumber(number)),
                    "value " + hashNumber(number + 1000 * version) + "\n"))
            .toList());
  }

  private static String hashNumber(int number) {
    return Digest.compute(Integer.toString(number).getBytes(UTF_8)).toString().substring(0, 24);
  }

  private List<String> listCandidateDirectories(Predicate<ObjectId> candidates, Tip tip) {
    return repository.readTree(tip.root()).members().stream()
        .filter(member -> candidates.test(((TreeValue.Directory) member.value()).id()))
        .map(Tree.Member::firstName)
        .toList();
  }

  @Test
  void rulesOutEveryOtherDirectoryAndReadsOnlyWhatChanged() throws IOException {
    try (SearchIndex index = openIndex(Long.MAX_VALUE)) {
      index.indexRoot(landDistinctFiles(400, 0).root(), reader, () -> {});
    }
    Tip tip = repository.landFiles(FileEdit.writeText("d3/new", "a Rare Literal to find\n"));
    readCount.set(0);
    try (SearchIndex index = openIndex(Long.MAX_VALUE)) {
      index.indexRoot(tip.root(), reader, () -> {});
      assertThat(readCount).hasValue(3);
      TextCondition content = new LinePattern("(?i)rare literal (to|for) \\w+").deriveCondition();
      assertThat(listCandidateDirectories(index.findContentCandidates(content, () -> {}), tip))
          .containsExactly("d3");
      TextCondition name = TextCondition.ofLiteral("/" + hashNumber(47) + ".txt/");
      assertThat(listCandidateDirectories(index.findNameCandidates(name, () -> {}), tip))
          .containsExactly("d7");
    }
  }

  @Test
  void findsDamageWhenItReadsAndRepairsIt() throws IOException {
    Tip tip = landDistinctFiles(400, 0);
    TextCondition condition = TextCondition.ofLiteral(hashNumber(47));
    try (SearchIndex index = openIndex(Long.MAX_VALUE)) {
      index.indexRoot(tip.root(), reader, () -> {});
      for (Path file : FileOperations.listDirectory(directory)) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
      assertThat(index.findContentCandidates(condition, () -> {})).isNull();
      index.indexRoot(tip.root(), reader, () -> {});
      assertThat(listCandidateDirectories(index.findContentCandidates(condition, () -> {}), tip))
          .containsExactly("d7");
    }
  }

  @Test
  void dropsReplacedFilesAndReportsItsSize() throws IOException {
    try (SearchIndex index = openIndex(Long.MAX_VALUE)) {
      index.indexRoot(landDistinctFiles(900, 0).root(), reader, () -> {});
      long firstBytes = index.getSizeBytes();
      for (int version = 1; version < 20; version++) {
        index.indexRoot(landDistinctFiles(300, version).root(), reader, () -> {});
        assertThat(index.getSizeBytes()).isLessThan(2 * firstBytes);
      }
      assertThat(reservedBytes)
          .hasValue(
              FileOperations.listDirectory(directory).stream()
                  .mapToLong(file -> file.toFile().length())
                  .sum());
    }
  }

  @Test
  void stopsAtItsLimitAndStillFindsEverything() throws IOException {
    Tip tip = landDistinctFiles(900, 0);
    try (SearchIndex index = openIndex(20_000)) {
      assertThatThrownBy(() -> index.indexRoot(tip.root(), reader, () -> {}))
          .isInstanceOf(SearchIndex.FullException.class);
      assertThat(index.getSizeBytes()).isBetween(1L, 20_000L);
      assertThat(
              grepAll(
                  Revision.main(),
                  new GrepQuery(FileSelection.ALL, "value", false),
                  1000,
                  () -> createSearches(index)))
          .hasSize(900);
    }
  }

  /** The index exempts a text with either of these from every condition. */
  @Test
  void onlyTwoOtherCharactersFoldToAscii() {
    LinePattern pattern = new LinePattern("(?i)[ -~]");
    assertThat(
            IntStream.rangeClosed(0x80, 0x1ffff)
                .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
                .filter(codePoint -> {
                  byte[] text = Character.toString(codePoint).getBytes(UTF_8);
                  return pattern.mayMatchLines(text);
                }))
        .containsExactly(0x17f, 0x212a);
  }
}
