package dev.piton.query.read;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.query.Fixtures.toPaths;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.query.RepositoryQueries;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeScannerTest {
  @Property(tries = 60, seed = "7")
  void agreesWithTheRecursiveComparison(@ForAll long seed) {
    Random random = new Random(seed);
    InMemoryRepository repository = new InMemoryRepository();
    Map<String, String> oldFiles = addFiles(new HashMap<>(), random, 1 + random.nextInt(1500));
    Map<String, String> newFiles = new HashMap<>(oldFiles);
    int deletionPercent = List.of(0, 1, 60).get(random.nextInt(3));
    newFiles.keySet().removeIf(_ -> random.nextInt(100) < deletionPercent);
    addFiles(newFiles, random, 1 + random.nextInt(random.nextBoolean() ? 5 : 500));
    TreeId oldRoot = random.nextInt(5) == 0 ? Tree.EMPTY_ID : createTree(repository, oldFiles);
    TreeId newRoot = createTree(repository, newFiles);
    List<RepositoryPath> paths =
        random.nextBoolean() ? toPaths("") : toPaths("d" + random.nextInt(3), createPath(random));
    RepositoryPath after =
        random.nextBoolean() ? RepositoryPath.ROOT : RepositoryPath.of(createPath(random));
    List<Difference> expected = new ArrayList<>();
    TreeDiff.visitDifferences(
        repository, oldRoot, newRoot, PathSelection.of(paths), after, expected::add);

    TreeScanner scanner = TreeScanner.compareRoots(repository, oldRoot, newRoot, paths, after);
    List<Difference> actual = new ArrayList<>(scanner.readDifferences(1 + random.nextInt(100)));
    actual.addAll(scanner.readDifferences(Integer.MAX_VALUE));

    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void fetchCountDoesNotGrowWithTheDepth() {
    assertThat(countFetches(60)).isEqualTo(countFetches(15));
  }

  private static long countFetches(int depth) {
    InMemoryRepository repository = new InMemoryRepository();
    Queries queries = new RepositoryQueries(repository, "epoch");
    String directory = "d/".repeat(depth);
    repository.landFiles(
        IntStream.range(0, depth)
            .mapToObj(level -> writeText("d/".repeat(level) + "BUILD", ""))
            .toList());
    repository.landFiles(
        IntStream.range(0, 3000).mapToObj(index -> writeText(directory + index, "")).toList());

    long startCount = repository.getFetchCount();

    queries.listFiles(Revision.main(), RepositoryPath.ROOT, true, PageRequest.of(1000));
    return repository.getFetchCount() - startCount;
  }

  @Test
  void skipsAWideDirectoryThatBecameAShard() {
    AtomicLong objectCount = new AtomicLong();
    InMemoryRepository repository =
        new InMemoryRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            super.fetch(wants, sink.andThen(_ -> objectCount.incrementAndGet()));
          }
        };
    Tip before =
        repository.landFiles(
            IntStream.range(0, 20_000).mapToObj(index -> writeText("d/f" + index, "")).toList());
    Tip after = repository.landFiles(writeText("d/a", ""));

    assertThat(
            TreeScanner.compareRoots(
                    repository, before.root(), after.root(), toPaths(""), RepositoryPath.ROOT)
                .readDifferences(10))
        .extracting(Difference::path)
        .isEqualTo(toPaths("d/a"));
    assertThat(objectCount).hasValueLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowFetchesDoNotGrowWithDepth(boolean isDraft) {
    SlowRepository repository = new SlowRepository();
    String directory = "d/".repeat(2040);
    List<FileEdit> files =
        IntStream.range(0, 100).mapToObj(index -> writeText(directory + index, "old")).toList();
    Tip before = repository.landFiles(files);
    repository.landFiles(writeText(directory + "7", "new"));
    List<FileEdit> edits = List.of(writeText(directory + "e/f", "new"), writeText("d/z", ""));
    ChangesetId after =
        isDraft
            ? repository.createDraft(
                ADMIN, Change.of(repository.readMain().changeset(), AUTHOR, "", edits))
            : repository.landFiles(edits).changeset();

    assertThat(repository.listDifferences(before.changeset(), after))
        .isEqualTo(toPaths(directory + "7", directory + "e/f", "d/z"));
    assertThat(repository.slowFetchCount).hasValueLessThan(15);
  }

  @Test
  void slowScanNeedsNoHistoryIndex() {
    SlowRepository repository =
        new SlowRepository() {
          @Override
          public synchronized List<HistoryEntry> readHistory(HistoryQuery query) {
            throw PitonException.unavailable("the stores are unreachable");
          }
        };
    Tip before = repository.landFiles(writeText("a/b/c/d/e/f", "old"));
    Tip after = repository.landFiles(writeText("a/b/c/d/e/f", "new"));

    assertThat(repository.listDifferences(before.changeset(), after.changeset()))
        .isEqualTo(toPaths("a/b/c/d/e/f"));
  }

  /** During a scan, each fetch takes 20 ms, as on a cold cache. */
  private static class SlowRepository extends InMemoryRepository {
    final AtomicLong slowFetchCount = new AtomicLong();
    private boolean isScanning;

    @Override
    public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
      if (isScanning) {
        slowFetchCount.incrementAndGet();
        LockSupport.parkNanos(20_000_000);
      }
      super.fetch(wants, sink);
    }

    List<RepositoryPath> listDifferences(ChangesetId from, ChangesetId to) {
      Snapshot oldSnapshot = Snapshot.readSnapshot(this, from);
      Snapshot newSnapshot = Snapshot.readSnapshot(this, to);
      isScanning = true;
      return TreeScanner.compareRevisions(
              this, oldSnapshot, newSnapshot, toPaths(""), RepositoryPath.ROOT)
          .readDifferences(100)
          .stream()
          .map(Difference::path)
          .toList();
    }
  }

  /** A name may be a file in one tree and a directory in the other. */
  private static String createPath(Random random) {
    String name = List.of("f", "f", "ff", "g").get(random.nextInt(4)) + random.nextInt(400);
    return "d"
        + random.nextInt(3)
        + "/"
        + name
        + (random.nextInt(6) == 0 ? "/x" + random.nextInt(3) : "");
  }

  private static Map<String, String> addFiles(Map<String, String> files, Random random, int count) {
    for (int index = 0; index < count; index++) {
      String path = createPath(random);
      files.remove(RepositoryPath.of(path).getParent().toString());
      IntStream.range(0, 3).forEach(child -> files.remove(path + "/x" + child));
      files.put(path, Integer.toString(random.nextInt(3)));
    }
    return files;
  }

  private static TreeId createTree(Repository repository, Map<String, String> files) {
    List<FileEdit> edits =
        files.entrySet().stream().map(file -> writeText(file.getKey(), file.getValue())).toList();
    return repository
        .readChangeset(
            repository.createDraft(ADMIN, Change.of(Changeset.GENESIS_ID, AUTHOR, "", edits)))
        .root();
  }
}
