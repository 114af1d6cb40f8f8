package dev.piton.sim.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Caller;
import dev.piton.api.LandResult;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.StoredObject;
import dev.piton.sim.trace.ScriptedEdit;
import dev.piton.testing.InMemoryRepository;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergeAttemptTest {
  @Test
  void uploadsFilesPastTheInlineLimitInBatches() throws InterruptedException {
    AtomicInteger uploadCount = new AtomicInteger();
    InMemoryRepository repository =
        new InMemoryRepository() {
          @Override
          public BlobRef putBlob(Caller caller, BlobId id, InputStream content) {
            uploadCount.incrementAndGet();
            return super.putBlob(caller, id, content);
          }

          @Override
          public void putObjects(Caller caller, List<StoredObject> batch) {
            uploadCount.incrementAndGet();
            super.putObjects(caller, batch);
          }
        };
    List<ScriptedEdit> edits =
        IntStream.range(0, 1000)
            .mapToObj(
                index -> new ScriptedEdit(index + ".bin", ScriptedEdit.Action.ADD, 28_000, index))
            .toList();

    LandResult result =
        new MergeAttempt(repository, InMemoryRepository.ADMIN, "key")
            .landChange(Changeset.GENESIS_ID, edits);

    assertThat(result).isInstanceOf(LandResult.Landed.class);
    assertThat(uploadCount).hasValue(2);
  }
}
