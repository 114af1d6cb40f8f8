package dev.piton.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProposalQueueTest {
  private final ProposalQueue queue = new ProposalQueue();

  @Test
  void holdsLaterProposalsAndReleasesThemInOrder() {
    List<Integer> appended = new ArrayList<>();
    try (ProposalQueue.Hold hold = queue.holdProposals(Duration.ofMinutes(1))) {
      queue.submitProposal(
          new CompletableFuture<>(),
          () -> {
            queue.submitProposal(new CompletableFuture<>(), () -> appended.add(3));
            appended.add(1);
          });
      queue.submitProposal(new CompletableFuture<>(), () -> appended.add(2));

      assertThat(hold.awaitIdleLog()).isTrue();
      assertThat(appended).isEmpty();
    }
    assertThat(appended).containsExactly(1, 2, 3);
  }

  @Test
  void releasesProposalsAtTheTimeoutOfAHoldThatIsNotClosed() {
    queue.submitProposal(new CompletableFuture<>(), () -> {});
    ProposalQueue.Hold hold = queue.holdProposals(Duration.ofMillis(50));
    CompletableFuture<Boolean> appended = new CompletableFuture<>();
    queue.submitProposal(appended, () -> appended.complete(true));

    assertThat(appended).succeedsWithin(Duration.ofSeconds(30));
    assertThat(hold.awaitIdleLog()).isFalse();
  }
}
