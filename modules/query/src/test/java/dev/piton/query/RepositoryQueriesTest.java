package dev.piton.query;

import static dev.piton.api.FileEdit.deleteFile;
import static dev.piton.api.FileEdit.writeText;
import static dev.piton.query.Fixtures.assertFailure;
import static dev.piton.query.Fixtures.toPaths;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.piton.api.Change;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.LogPage;
import dev.piton.api.query.Page;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.api.query.ShowPage;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepositoryQueriesTest {
  private static final Revision MAIN = Revision.main();

  private final InMemoryRepository repository = new InMemoryRepository();
  private final Queries queries = new RepositoryQueries(repository, "epoch-1");

  @Test
  void diffReadsAMovingTipOnce() {
    InMemoryRepository moving =
        new InMemoryRepository() {
          private boolean isLanding;

          @Override
          public Tip readMain() {
            if (!isLanding) {
              isLanding = true;
              landFiles(writeText("file" + super.readMain().sequence(), ""));
              isLanding = false;
            }
            return super.readMain();
          }
        };
    IntStream.range(0, 3).forEach(_ -> moving.readMain());
    Queries movingQueries = new RepositoryQueries(moving, "epoch-1");

    for (String range : List.of("main~2 main~1", "main main~1", "main~1 main")) {
      List<Revision> ends = Stream.of(range.split(" ")).map(Revision::parse).toList();
      assertThat(
              movingQueries
                  .diffFiles(ends.getFirst(), ends.getLast(), List.of(), false, PageRequest.FIRST)
                  .files())
          .as(range)
          .hasSize(1);
    }
  }

  @Test
  void listsEntriesFilesAndASingleFile() {
    assertThat(listPaths("", false, 1)).isEmpty();
    repository.landFiles(writeText("a/b/c", "12"), writeText("a/d", "345"), writeText("a-x", ""));

    assertThat(queries.listFiles(MAIN, RepositoryPath.of("a"), false, PageRequest.FIRST).entries())
        .extracting(ListPage.Entry::mode, ListPage.Entry::size)
        .containsExactly(tuple(FileMode.DIRECTORY, 2L), tuple(FileMode.FILE, 3L));
    assertThat(listPaths("", false, 1)).isEqualTo(toPaths("a", "a-x"));
    assertThat(listPaths("", true, 1)).isEqualTo(toPaths("a/b/c", "a/d", "a-x"));
    assertThat(listPaths("a/d", false, 1)).isEqualTo(toPaths("a/d"));
    assertFailure(ErrorCode.NOT_FOUND, "a/d/e", () -> listPaths("a/d/e", false, 1));
  }

  @Test
  void pagesThroughWideDirectoryInFewRoundTripsWhileMainMoves() {
    List<RepositoryPath> expected =
        IntStream.range(0, 150_000)
            .mapToObj(index -> RepositoryPath.of("wide/f" + index))
            .sorted()
            .toList();
    repository.landFiles(expected.stream().map(path -> writeText(path.toString(), "")).toList());
    List<RepositoryPath> listed = new ArrayList<>();

    Page.visitPages(
        PageRequest.of(5000),
        request -> {
          long fetchCount = repository.getFetchCount();
          ListPage page = queries.listFiles(MAIN, RepositoryPath.of("wide"), false, request);
          assertThat(repository.getFetchCount() - fetchCount).isLessThanOrEqualTo(6);
          return page;
        },
        page -> {
          page.entries().forEach(entry -> listed.add(entry.path()));
          repository.landFiles(writeText("wide/z" + listed.size(), ""));
        });

    assertThat(listed).isEqualTo(expected);
  }

  @Test
  void showsEveryFileOfALargeChangeOnce() {
    List<RepositoryPath> expected =
        IntStream.range(0, 5001)
            .mapToObj(index -> RepositoryPath.of("d/" + index))
            .sorted()
            .toList();
    repository.landFiles(expected.stream().map(path -> writeText(path.toString(), "")).toList());

    assertThat(
            Fixtures.readAllPages(700, page -> queries.showChangeset(MAIN, page), ShowPage::files))
        .extracting(ShowPage.File::path)
        .isEqualTo(expected);
  }

  @Test
  void logsAdditionDeletionAndDraftsNewestFirst() {
    repository.landFiles(writeText("f", "1"));
    repository.landFiles(writeText("other", "1"));
    repository.landFiles(deleteFile("f"));
    Tip tip = repository.landFiles(writeText("f", "2"));
    String longMessage = "m".repeat(5000);
    ChangesetId lower =
        repository.createDraft(
            ADMIN, Change.of(tip.changeset(), AUTHOR, longMessage, List.of(writeText("f", "3"))));
    Revision upper =
        new Revision.Id(
            repository.createDraft(
                ADMIN, Change.of(lower, AUTHOR, "", List.of(writeText("f2", "")))));

    for (int limit : List.of(1, 2, PageRequest.MAX_LIMIT)) {
      assertThat(
              Fixtures.readAllPages(
                  limit, page -> queries.readLog(upper, toPaths("f"), page), LogPage::changesets))
          .extracting(LogEntry::sequence, LogEntry::message)
          .containsExactly(
              tuple(null, longMessage),
              tuple(4L, "change 4"),
              tuple(3L, "change 3"),
              tuple(1L, "change 1"));
    }
    assertThat(queries.readLog(upper, List.of(), PageRequest.FIRST).changesets()).hasSize(6);
  }

  @Test
  void diffsAFileThatBecomesADirectory() {
    repository.landFiles(writeText("a", "1"), writeText("b", "1"));
    repository.landFiles(deleteFile("a"), writeText("a/x", "1"), writeText("b", "2"));

    assertThat(
            Fixtures.readAllPages(
                1,
                page -> queries.diffFiles(new Revision.Sequence(1), MAIN, List.of(), page),
                DiffPage::files))
        .extracting(file -> file.path() + " " + file.status())
        .containsExactly("a deleted", "a/x added", "b modified");
  }

  @Test
  void rejectsCursorsOfAnotherOrigin() {
    repository.landFiles(writeText("a", ""), writeText("b", ""));
    String cursor = requireNonNull(queries.showChangeset(MAIN, PageRequest.of(1)).next());
    PageRequest page = new PageRequest(1, cursor);

    assertFailure(
        ErrorCode.INVALID_REQUEST,
        "restore",
        () -> new RepositoryQueries(repository, "epoch-2").showChangeset(MAIN, page));
    assertFailure(
        ErrorCode.INVALID_REQUEST, "log query", () -> queries.readLog(MAIN, List.of(), page));
    String damaged =
        cursor.substring(0, 40) + (cursor.charAt(40) == 'A' ? 'B' : 'A') + cursor.substring(41);
    for (String malformed : List.of("", "!", "AAAA", cursor.substring(0, 20), damaged)) {
      assertFailure(
          ErrorCode.INVALID_REQUEST,
          "cursor=",
          () -> queries.showChangeset(MAIN, new PageRequest(1, malformed)));
    }
  }

  private List<RepositoryPath> listPaths(String path, boolean isRecursive, int limit) {
    return Fixtures.readAllPages(
            limit,
            page -> queries.listFiles(MAIN, RepositoryPath.of(path), isRecursive, page),
            ListPage::entries)
        .stream()
        .map(ListPage.Entry::path)
        .toList();
  }
}
