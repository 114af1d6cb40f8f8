package dev.piton.server.admission;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OfferedSlotsTest {
  @Test
  void missesWithoutResponseGiveTheirSlotsToOthersAndReclaimThem() {
    AdmissionLimits limits = AdmissionLimits.of(2, 16 << 20);
    CompletableFuture<Void> response = new CompletableFuture<>();
    List<FakeRequest> requests = new ArrayList<>();
    AtomicInteger waitingCount = new AtomicInteger();
    try (AdmissionController controller = AdmissionController.start(limits)) {
      while (requests.size() < 3 * limits.getMaxRunning(RequestClass.READ_MISS)) {
        FakeRequest request = new FakeRequest(RequestClass.READ, "ci");
        request.work =
            ticket -> {
              ticket.beginUpstreamWork();
              ticket.offerSlot();
              waitingCount.incrementAndGet();
              response.join();
              ticket.reclaimSlot();
            };
        request.finished.complete(true);
        requests.add(request);
        controller.submitRequest(request);
      }

      waitUntil(() -> waitingCount.get() == requests.size());
      response.complete(null);

      assertThat(requests).allMatch(request -> request.workResult.join().isEmpty());
      waitUntil(() -> controller.getRunningCount(RequestClass.READ_MISS) == 0);
    }
  }
}
