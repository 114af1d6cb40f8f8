package dev.piton.merge;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundTripTest {
  @ParameterizedTest
  @ValueSource(strings = {"rebase", "revert"})
  void fetchCountDoesNotGrowWithTheDepth(String operation) {
    assertThat(countFetches(operation, 60)).isEqualTo(countFetches(operation, 15));
  }

  private static long countFetches(String operation, int depth) {
    InMemoryRepository repository = new InMemoryRepository();
    DraftRewriter rewrites = new DraftRewriter(repository);
    String directory = "d/".repeat(depth);
    repository.landFiles(
        IntStream.range(0, depth)
            .mapToObj(level -> writeText("d/".repeat(level) + "BUILD", ""))
            .toList());
    Tip base =
        repository.landFiles(
            IntStream.range(0, 3000).mapToObj(index -> writeText(directory + index, "")).toList());
    ChangesetId draft =
        repository.createDraft(
            ADMIN,
            Change.of(base.changeset(), AUTHOR, "m", List.of(writeText(directory + 0, "draft"))));
    Tip tip = repository.landFiles(writeText(directory + 1, "main"));
    long startCount = repository.getFetchCount();
    if (operation.equals("rebase")) {
      rewrites.rebaseDraft(ADMIN, draft, Revision.main());
    } else {
      rewrites.revertChangeset(ADMIN, tip.changeset(), Revision.main(), null);
    }
    return repository.getFetchCount() - startCount;
  }
}
