package dev.piton.query;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.query.Fixtures.copyFile;
import static dev.piton.query.Fixtures.readAllPages;
import static dev.piton.query.Fixtures.toPaths;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.LogOptions;
import dev.piton.api.query.LogPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogOptionsTest {
  private static final LogOptions FILES = new LogOptions(false, true);
  private static final LogOptions FOLLOW = new LogOptions(true, true);

  private final InMemoryRepository repository = new InMemoryRepository();
  private final Queries queries = new RepositoryQueries(repository, "epoch");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 100})
  void followsRenamesAndCopiesThroughDraftsAndPages(int limit) {
    repository.landFiles(writeText("a", "1"), writeText("b", "an unrelated file"));
    repository.landFiles(writeText("a", "2"), deleteFile("b"));
    repository.landFiles(deleteFile("a"), copyFile("a", "b", "3"), writeText("other", "1"));
    repository.landFiles(writeText("a", "an unrelated file"));
    repository.landFiles(copyFile("b", "c", "5"), writeText("b", "edited after the copy"));
    Tip tip = repository.landFiles(writeText("c", "6"));
    ChangesetId draft =
        repository.createDraft(
            InMemoryRepository.ADMIN,
            Change.of(
                tip.changeset(), "A", "move", List.of(deleteFile("c"), copyFile("c", "d", "6"))));

    assertThat(readLog(new Revision.Id(draft), toPaths("d"), FOLLOW, limit))
        .map(LogOptionsTest::formatEntry)
        .containsExactly(
            "null: renamed c>d",
            "6: modified c",
            "5: added c",
            "3: renamed a>b",
            "2: modified a",
            "1: added a");
  }

  @Test
  void followedRenameIntoItsOwnNameListsNoOtherFile() {
    repository.landFiles(writeText("tool", "1"));
    repository.landFiles(
        deleteFile("tool"), copyFile("tool", "tool/main", "1"), writeText("tool/util", "2"));

    assertThat(readLog(Revision.main(), toPaths("tool/main"), FOLLOW, 9))
        .map(LogOptionsTest::formatEntry)
        .containsExactly("2: renamed tool>tool/main", "1: added tool");
  }

  @Test
  void followNeedsOneFileAndItsOwnCursor() {
    repository.landFiles(writeText("a", "1"));
    repository.landFiles(writeText("a", "2"));
    String cursor = queries.readLog(Revision.main(), toPaths("a"), new PageRequest(1, null)).next();

    for (List<RepositoryPath> paths : List.of(toPaths(), toPaths("a", "b"))) {
      assertThatThrownBy(() -> readLog(Revision.main(), paths, FOLLOW, 1))
          .hasMessageContaining("follow=true");
    }
    assertThatThrownBy(() ->
            queries.readLog(Revision.main(), toPaths("a"), FOLLOW, new PageRequest(1, cursor)))
        .hasMessageContaining("cursor=");
  }

  @Test
  void showsARenameOnlyIfBothPathsAreSelected() {
    repository.landFiles(writeText("old/a", "1"), writeText("x", "file"));
    repository.landFiles(
        deleteFile("old/a"),
        copyFile("old/a", "new/a", "1"),
        copyFile("old/a", "new/b", "1"),
        deleteFile("x"),
        writeText("x/y", ""));

    assertThat(formatEntry(readLog(Revision.main(), toPaths(), FILES, 9).getFirst()))
        .isEqualTo("2: renamed old/a>new/a, added new/b, deleted x, added x/y");
    assertThat(readLog(Revision.main(), toPaths("old"), FILES, 9))
        .map(LogOptionsTest::formatEntry)
        .containsExactly("2: deleted old/a", "1: added old/a");
  }

  @Test
  void filesEqualTheDiffWithTheParent() {
    Random random = new Random(1);
    for (int sequence = 1; sequence <= 30; sequence++) {
      String content = "v" + sequence;
      repository.landFiles(
          random
              .ints(sequence % 10 == 0 ? 4000 : 1 + random.nextInt(30), 0, 5000)
              .distinct()
              .mapToObj(index -> writeText("d" + index % 7 + "/f" + index, content))
              .toList());
    }
    for (List<RepositoryPath> paths : List.of(toPaths(), toPaths("d3"), toPaths("d0/f7", "d6"))) {
      assertThat(readLog(Revision.main(), paths, FILES, 100))
          .isNotEmpty()
          .allSatisfy(entry -> assertThat(entry.files()).isEqualTo(readDiff(entry, paths, null)));
    }
  }

  @Test
  void statusAfterAnIncompleteListIsRight() {
    String directory = ("d".repeat(250) + "/").repeat(15);
    repository.landFiles(
        IntStream.range(0, 1000).mapToObj(index -> writeText(directory + index, "x")).toList());
    repository.landFiles(writeText(directory + 999, "y"), deleteFile(directory + 998));
    repository.landFiles(writeText(directory + 998, "z"));

    assertThat(readLog(Revision.main(), toPaths(), FILES, 9).subList(0, 2))
        .allSatisfy(entry -> assertThat(entry.files()).isEqualTo(readDiff(entry, toPaths(), null)));
  }

  @Test
  void fetchCountDoesNotGrowWithThePage() {
    for (int sequence = 1; sequence <= 100; sequence++) {
      String content = "v" + sequence;
      repository.landFiles(
          IntStream.range(0, sequence)
              .mapToObj(index -> writeText("d/" + index + "/f", content))
              .toList());
    }
    long fetchCount = repository.getFetchCount();

    assertThat(readLog(Revision.main(), toPaths(), FILES, 100)).hasSize(100);
    assertThat(repository.getFetchCount() - fetchCount).isLessThanOrEqualTo(4);
  }

  @Test
  void aLongListContinuesAsADiff() {
    repository.landFiles(writeText("a", "1"));
    String directory = ("d".repeat(250) + "/").repeat(15);
    List<FileEdit> edits =
        IntStream.range(0, 1000).mapToObj(index -> writeText(directory + index, "x")).toList();
    repository.landFiles(edits);

    LogPage page = queries.readLog(Revision.main(), toPaths(), FILES, PageRequest.FIRST);

    assertThat(page.next()).isNotNull();
    assertThat(page.changesets()).hasSize(1);
    LogEntry entry = page.changesets().getFirst();
    List<DiffPage.File> files = new ArrayList<>(requireNonNull(entry.files()));
    assertThat(files).hasSizeLessThan(1000);
    files.addAll(readDiff(entry, toPaths(), entry.filesNext()));
    assertThat(files).hasSize(1000).isEqualTo(readDiff(entry, toPaths(), null));
  }

  private List<LogEntry> readLog(
      Revision revision, List<RepositoryPath> paths, LogOptions options, int limit) {
    return readAllPages(
        limit, page -> queries.readLog(revision, paths, options, page), LogPage::changesets);
  }

  private List<DiffPage.File> readDiff(
      LogEntry entry, List<RepositoryPath> paths, @Nullable String cursor) {
    long sequence = requireNonNull(entry.sequence());
    Revision parent = new Revision.Sequence(sequence - 1);
    Revision revision = new Revision.Sequence(sequence);
    return readAllPages(
        PageRequest.MAX_LIMIT,
        page ->
            queries.diffFiles(
                parent,
                revision,
                paths,
                page.cursor() == null ? new PageRequest(page.limit(), cursor) : page),
        DiffPage::files);
  }

  private static String formatEntry(LogEntry entry) {
    return requireNonNull(entry.files()).stream()
        .map(file ->
            file.status() + " " + (file.from() == null ? "" : file.from() + ">") + file.path())
        .collect(Collectors.joining(", ", entry.sequence() + ": ", ""));
  }
}
