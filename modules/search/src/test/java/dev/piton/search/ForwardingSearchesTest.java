package dev.piton.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Searches;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.TreeSearches;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ForwardingSearchesTest {
  private static final GrepQuery WHOLE = new GrepQuery(FileSelection.ALL, "text 7$", false);

  private final InMemoryRepository repository = new InMemoryRepository();
  private final Searches local = new TreeSearches(repository, "epoch", SearchAccelerator.NONE);
  private ErrorCode failure;
  private int upstreamCallCount;
  private final Searches upstream =
      new Searches() {
        @Override
        public ListPage findFiles(Revision revision, FileSelection files, PageRequest page) {
          return beginCall().findFiles(revision, files, page);
        }

        @Override
        public GrepPage grepFiles(Revision revision, GrepQuery query, PageRequest page) {
          return beginCall().grepFiles(revision, query, page);
        }
      };
  private final Searches host = new ForwardingSearches(repository, local, upstream, () -> false);

  ForwardingSearchesTest() {
    repository.landFiles(
        IntStream.range(0, 600)
            .mapToObj(
                number -> FileEdit.writeText("d" + number % 2 + "/" + number, "text " + number))
            .toList());
  }

  private Searches beginCall() {
    upstreamCallCount++;
    if (failure != null) {
      throw new PitonException(failure, "injected");
    }
    return local;
  }

  @Test
  void forwardsOnlyLargeSelections() {
    GrepQuery small =
        new GrepQuery(FileSelection.ofPaths(List.of(RepositoryPath.of("d1"))), "text 7$", false);
    assertThat(host.grepFiles(Revision.main(), small, PageRequest.FIRST).matches()).hasSize(1);
    assertThat(upstreamCallCount).isZero();
    assertThat(host.grepFiles(Revision.main(), WHOLE, PageRequest.FIRST).matches()).hasSize(1);
    assertThat(upstreamCallCount).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "INVALID_REQUEST"})
  void searchesItselfIfTheUpstreamCannot(ErrorCode code) {
    failure = code;
    assertThat(
            host.findFiles(
                    Revision.main(), FileSelection.ofGlobs(List.of("*/7")), PageRequest.FIRST)
                .entries())
        .hasSize(1);
    assertThat(host.grepFiles(Revision.main(), WHOLE, PageRequest.FIRST).matches()).hasSize(1);
    assertThat(upstreamCallCount).isPositive();
  }

  @Test
  void passesOnAnOverloadInsteadOfLoadingTheContent() {
    failure = ErrorCode.OVERLOADED;
    assertThatThrownBy(() -> host.grepFiles(Revision.main(), WHOLE, PageRequest.FIRST))
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED));
  }
}
