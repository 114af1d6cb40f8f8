package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.testing.Conditions.waitUntil;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.model.ChangesetId;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class RacingRefsTest extends ClusterTestBase {
  @Test
  void branchCannotTakeTheNameOfATagThatIsInFlight() throws InterruptedException {
    landOnTip(store, writeText("a", "1"));
    ChangesetId tip = store.readMain().changeset();
    cluster.holdProposals();
    Thread tag = startCreation(RefName.ofTag("v1"), tip);
    waitUntil(() -> cluster.getPendingCount() > 0);
    Thread branch = startCreation(RefName.ofBranch("v1"), tip);
    waitUntil(() -> branch.getState() == Thread.State.TIMED_WAITING || !branch.isAlive());

    cluster.releaseProposals();
    tag.join();
    branch.join();

    assertThat(RefService.listRefs(store, "").stream().map(Ref::name))
        .containsExactly(RefName.ofTag("v1"));
  }

  private Thread startCreation(RefName name, ChangesetId id) {
    return Thread.ofPlatform()
        .start(
            new FutureTask<>(
                () -> RefService.CREATE.call(store, ADMIN, new RefService.Creation(name, id))));
  }
}
