package dev.piton.query;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.query.ConflictException;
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
import org.junit.jupiter.api.Test;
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

  @Test
  void rebaseListsWholeStackOrNothing() {
    ChangesetId base = repository.landFiles(writeText("x", "base\n")).changeset();
    ChangesetId lower = createDraft(base, writeText("clean", "1"));
    ChangesetId upper = createDraft(lower, writeText("x", "draft\n"));
    Revision onto = new Revision.Id(repository.landFiles(writeText("x", "main\n")).changeset());
    long eventId = repository.getDrafts().readLastEventId();

    assertThatThrownBy(() -> queries.rebaseDraft(ADMIN, upper, onto))
        .isInstanceOf(ConflictException.class);
    assertThat(repository.getDrafts().readLastEventId()).isEqualTo(eventId);

    queries.rebaseDraft(ADMIN, upper, onto, List.of(writeText("x", "first\n")));
    ChangesetId rebased =
        queries.rebaseDraft(ADMIN, upper, onto, List.of(writeText("x", "second\n")));
    assertThat(repository.getDrafts().listDrafts(DraftQuery.of(DraftState.OPEN)).drafts())
        .extracting(DraftEntry::changeset, DraftEntry::change)
        .containsExactly(
            tuple(rebased, upper), tuple(repository.readChangeset(rebased).parent(), lower));
  }

  private ChangesetId createDraft(ChangesetId base, FileEdit... files) {
    return repository.createDraft(
        ADMIN, Change.of(base, InMemoryRepository.AUTHOR, "message", List.of(files)));
  }
}
