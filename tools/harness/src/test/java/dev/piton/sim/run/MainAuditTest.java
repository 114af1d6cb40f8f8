package dev.piton.sim.run;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.model.Changeset;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MainAuditTest {
  private static void landFile(InMemoryRepository store, String path) {
    Change change =
        Change.of(
            Changeset.GENESIS_ID,
            InMemoryRepository.AUTHOR,
            path,
            List.of(FileEdit.writeText(path, "text")));
    store.land(InMemoryRepository.ADMIN, new LandRequest.OfChange(path, change));
  }

  @Test
  void rejectsStoreThatLacksALandOrHasAnother() throws Exception {
    var first = new InMemoryRepository();
    var second = new InMemoryRepository();
    Map<String, InMemoryRepository> stores = Map.of("a", first, "b", second);
    MainAudit.compareStores(stores);

    landFile(first, "first");
    assertThatThrownBy(() -> MainAudit.compareStores(stores))
        .hasMessage("store=b lacks sequence=1 of main");

    landFile(second, "second");
    assertThatThrownBy(() -> MainAudit.compareStores(stores))
        .hasMessageContaining("main differs at sequence=1");
  }
}
