package dev.piton.cache.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import org.junit.jupiter.api.Test;

class SharedObjectPoolTest {
  private final SharedObjectPool pool = new SharedObjectPool();
  private final StoredObject blob = StoredObject.create(ObjectKind.BLOB, "text".getBytes(UTF_8));

  @Test
  void returnsTheVerifiedCopyForEqualBytes() {
    CachedObject verified = pool.verifyObject(blob);

    assertThat(pool.verifyObject(new StoredObject(blob.id(), blob.encoded().clone())))
        .isSameAs(verified);
  }

  @Test
  void rejectsCorruptBytesWithAndWithoutAVerifiedCopy() {
    byte[] encoded = blob.encoded().clone();
    encoded[encoded.length - 1]++;
    StoredObject corrupt = new StoredObject(blob.id(), encoded);

    assertThatThrownBy(() -> pool.verifyObject(corrupt)).isInstanceOf(CorruptDataException.class);
    CachedObject verified = pool.verifyObject(blob);
    assertThatThrownBy(() -> pool.verifyObject(corrupt)).isInstanceOf(CorruptDataException.class);
    assertThat(pool.verifyObject(blob)).isSameAs(verified);
  }
}
