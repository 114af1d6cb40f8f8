package dev.piton.query;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftService;
import dev.piton.api.Revision;
import dev.piton.api.Scope;
import dev.piton.api.ServiceCall;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.api.query.ShowPage;
import dev.piton.model.Changeset;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ShowOutageTest {
  private volatile CompletableFuture<Boolean> recovery = CompletableFuture.completedFuture(true);
  private final InMemoryRepository repository =
      new InMemoryRepository() {
        @Override
        public byte[] callService(Caller caller, ServiceCall call) {
          recovery.join();
          return super.callService(caller, call);
        }

        @Override
        public DraftService getDrafts() {
          recovery.join();
          return super.getDrafts();
        }
      };

  /** With the whole timeout each, these lookups would exceed the test's. */
  @Test
  void onlyTheFirstLookupWaitsLongForStoresThatDoNotRespond() {
    Change change = Change.of(Changeset.GENESIS_ID, "A", "Add a", List.of(writeText("a", "1")));
    Revision draft =
        new Revision.Id(repository.createDraft(new Caller("agent", Scope.ADMIN, ""), change));
    Queries queries = new RepositoryQueries(repository, "epoch");
    recovery = new CompletableFuture<>();

    for (int index = 0; index < 21; index++) {
      ShowPage page = queries.showChangeset(draft, PageRequest.FIRST);
      assertThat(page.gitId()).isNull();
      assertThat(page.state()).isNull();
    }
    recovery.complete(true);

    waitUntil(() -> {
      ShowPage page = queries.showChangeset(draft, PageRequest.FIRST);
      return page.gitId() != null && page.state() != null;
    });
  }
}
