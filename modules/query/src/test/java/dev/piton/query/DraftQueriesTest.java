package dev.piton.query;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.query.DraftPathsPage;
import dev.piton.api.query.Page;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DraftQueriesTest {
  private final InMemoryRepository repository = new InMemoryRepository();
  private final Queries queries = new RepositoryQueries(repository, "epoch");

  @ParameterizedTest
  @ValueSource(ints = {7, 10_000})
  void listsEachPathOfStackOnceInOrder(int limit) {
    Random random = new Random(limit);
    Set<RepositoryPath> expected = new TreeSet<>();
    ChangesetId top = Changeset.GENESIS_ID;
    for (int depth = 0; depth < 4; depth++) {
      String content = "version " + depth;
      // Long enough to fill a page by size.
      List<FileEdit> files =
          random
              .ints(0, 400)
              .distinct()
              .limit(150)
              .mapToObj(index -> writeText("directory/".repeat(300) + index, content))
              .toList();
      files.forEach(file -> expected.add(file.path()));
      top = createDraft(top, files.toArray(FileEdit[]::new));
    }
    ChangesetId draft = top;

    List<DraftPathsPage> pages = new ArrayList<>();
    Page.visitPages(PageRequest.of(limit), page -> queries.listDraftPaths(draft, page), pages::add);

    assertThat(pages)
        .hasSizeGreaterThan(1)
        .flatExtracting(DraftPathsPage::paths)
        .containsExactlyElementsOf(expected);
  }

  private ChangesetId createDraft(ChangesetId base, FileEdit... files) {
    return repository.createDraft(
        ADMIN, Change.of(base, InMemoryRepository.AUTHOR, "message", List.of(files)));
  }
}
