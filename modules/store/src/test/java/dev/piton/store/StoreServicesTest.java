package dev.piton.store;

import static dev.piton.testing.InMemoryRepository.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.ServiceCall.Kind;
import dev.piton.api.ServiceMethod;
import dev.piton.model.Codec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StoreServicesTest extends ClusterTestBase {
  private static final ServiceMethod<Boolean, Long> READ = createMethod("test.read", Kind.LOOKUP);
  private static final ServiceMethod<Boolean, Long> WRITE = createMethod("test.write", Kind.WRITE);

  private static ServiceMethod<Boolean, Long> createMethod(String name, Kind kind) {
    return new ServiceMethod<>(name, kind, Codec.NONE, Codec.VARINT);
  }

  @BeforeEach
  void addHandlersThatReturnTheStoreIndex() {
    for (int index = 0; index < 3; index++) {
      long storeIndex = index;
      cluster.getStore(index).getServices().addHandler(READ, (_, _) -> storeIndex);
      cluster.getStore(index).getServices().addHandler(WRITE, (_, _) -> storeIndex);
    }
  }

  @Test
  void followerRunsReadsAndForwardsWritesToTheLeader() {
    assertThat(READ.call(cluster.getStore(2), true)).isEqualTo(2);
    assertThat(WRITE.call(cluster.getStore(2), ADMIN, true)).isEqualTo(0);
    cluster.changeLeader(1, 0);
    assertThat(WRITE.call(cluster.getStore(2), ADMIN, true)).isEqualTo(1);
  }

  @Test
  void rejectsWriteOfReadOnlyCallerUnderEitherKind() {
    assertThatThrownBy(() -> WRITE.call(store, true)).hasMessageContaining("may not write");
    assertThatThrownBy(() -> createMethod(WRITE.name(), Kind.LOOKUP).call(store, true))
        .hasMessage("method=test.write has kind=WRITE, not LOOKUP");
  }
}
