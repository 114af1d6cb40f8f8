package dev.piton.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.RequestContext;
import dev.piton.query.read.BlobPrefetcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PatchMemoryTest {
  @Test
  void manyLargePatchesOfSmallFilesFitOnADefaultHost() {
    List<FakeRequest> requests = new ArrayList<>();
    try (AdmissionController controller =
        AdmissionController.start(AdmissionLimits.of(2, 256 << 20))) {
      while (requests.size() < 40) {
        FakeRequest request = new FakeRequest(RequestClass.BULK, "ci");
        request.timeout = Duration.ofSeconds(5);
        request.work =
            ticket ->
                ScopedValue.where(RequestContext.CURRENT, ticket)
                    .run(() ->
                        BlobPrefetcher.reserveBatchMemory(
                            LongStream.generate(() -> 50_000).limit(120).summaryStatistics(),
                            200_000));
        requests.add(request);
        controller.submitRequest(request);

        assertThat(request.workResult.join()).isEmpty();
      }
    } finally {
      requests.forEach(FakeRequest::abort);
    }
  }
}
