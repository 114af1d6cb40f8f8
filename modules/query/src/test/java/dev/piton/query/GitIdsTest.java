package dev.piton.query;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.ServiceCall;
import dev.piton.model.ChangesetId;
import dev.piton.testing.InMemoryRepository;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GitIdsTest {
  /** With the whole timeout each, these lookups would exceed the test's. */
  @Test
  void onlyTheFirstLookupWaitsLongForStoresThatDoNotRespond() {
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    InMemoryRepository repository =
        new InMemoryRepository() {
          @Override
          public byte[] callService(Caller caller, ServiceCall call) {
            recovery.join();
            return super.callService(caller, call);
          }
        };
    ChangesetId changeset = repository.landFiles(writeText("a", "1")).changeset();
    GitIds ids = new GitIds(repository);

    for (int index = 0; index < 21; index++) {
      assertThat(ids.findGitId(changeset)).isNull();
    }
    recovery.complete(null);

    waitUntil(() -> ids.findGitId(changeset) != null);
  }
}
