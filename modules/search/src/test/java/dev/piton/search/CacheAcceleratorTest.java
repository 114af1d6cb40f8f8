package dev.piton.search;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.Page;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Searches;
import dev.piton.model.Manifest;
import dev.piton.model.StoredObject;
import dev.piton.query.TreeSearches;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.search.index.ContentReader;
import dev.piton.testing.InMemoryRepository;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheAcceleratorTest {
  private final InMemoryRepository repository = new InMemoryRepository();
  private final Searches scan = new TreeSearches(repository, "epoch", SearchAccelerator.NONE);
  private volatile ContentReader reader = ids -> new ArrayList<>(repository.readObjects(ids));
  private final SearchNode node =
      new SearchNode() {
        @Override
        public ContentReader getLocalReader() {
          return reader;
        }

        @Override
        public Tip findWarmTip() {
          return repository.readMain();
        }

        @Override
        public void reserveDiskBytes(long sizeBytes) {}

        @Override
        public Runnable createPacer() {
          return () -> {};
        }
      };

  private static List<GrepPage.Match> grepAll(Searches searches, String pattern) {
    List<GrepPage.Match> matches = new ArrayList<>();
    Page.visitPages(
        PageRequest.of(700),
        page ->
            searches.grepFiles(
                Revision.main(), new GrepQuery(FileSelection.ALL, pattern, false), page),
        page -> matches.addAll(page.matches()));
    return matches;
  }

  @Test
  void parallelScanChangesNoResultWhateverTheCacheLacks() {
    RandomSources sources = new RandomSources(new Random(1));
    repository.landFiles(sources.createEdits(300, new TreeSet<>()));
    reader =
        ids ->
            repository.readObjects(ids).stream()
                .map(object -> object.id().hashCode() % 9 == 0 ? null : object)
                .toList();
    try (CacheAccelerator accelerator = new CacheAccelerator(repository, node, null, 0)) {
      Searches parallel = new TreeSearches(repository, "epoch", accelerator);
      for (int count = 0; count < 600; count++) {
        String pattern = sources.createPattern();
        assertThat(grepAll(parallel, pattern)).as(pattern).isEqualTo(grepAll(scan, pattern));
      }
    }
  }

  @Test
  void followsMainAndFindsMatchesAcrossChunks(@TempDir Path directory) {
    String padding = "0123456\n".repeat(Manifest.CHUNK_BYTES / 8 - 1);
    repository.landFiles(
        IntStream.range(0, 5000)
            .mapToObj(
                number -> FileEdit.writeText("d" + number % 50 + "/" + number, "text " + number))
            .toList());
    Tip tip =
        repository.landFiles(
            FileEdit.writeText("large", padding + "the needle spans two chunks\n" + padding),
            FileEdit.writeText("large-binary", "\0" + padding + padding + "needle spans"),
            FileEdit.writeText("one-line", "x".repeat(3 * Manifest.CHUNK_BYTES) + "needle spans"));
    try (CacheAccelerator accelerator =
        new CacheAccelerator(repository, node, directory, Long.MAX_VALUE)) {
      waitUntil(() -> accelerator.getIndexedSequence() == tip.sequence());
      Searches searches = new TreeSearches(repository, "epoch", accelerator);
      assertThat(grepAll(searches, "needle spans"))
          .extracting(match -> match.path().toString())
          .containsExactly("large", "one-line");
      assertThat(grepAll(searches, "[0-9]{3}7$"))
          .isEqualTo(grepAll(scan, "[0-9]{3}7$"))
          .hasSize(400);
    }
  }

  @Test
  void searchEndsWhileTheScanThreadsHang() {
    repository.landFiles(FileEdit.writeText("a", "one\n"), FileEdit.writeText("b", "two\n"));
    CompletableFuture<List<StoredObject>> hungRead = new CompletableFuture<>();
    reader = _ -> hungRead.join();
    try (CacheAccelerator accelerator = new CacheAccelerator(repository, node, null, 0)) {
      assertThat(grepAll(new TreeSearches(repository, "epoch", accelerator), "o")).hasSize(2);
    } finally {
      hungRead.complete(Collections.nCopies(2, null));
    }
  }
}
