package dev.piton.cache.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class DecodedBlobsTest {
  private final DecodedBlobs blobs = new DecodedBlobs();

  private static StoredObject createBlob(int fillByte) {
    byte[] content = new byte[800_000];
    Arrays.fill(content, (byte) fillByte);
    return StoredObject.create(ObjectKind.BLOB, content);
  }

  @Test
  void keepsTheNewestContentForOneReader() {
    List<StoredObject> objects = List.of(createBlob(1), createBlob(2), createBlob(3));

    objects.forEach(blobs::verifyObject);

    assertThat(blobs.takeContent(objects.get(0).id())).isNull();
    assertThat(blobs.takeContent(objects.get(1).id())).isEqualTo(objects.get(1).decode());
    assertThat(blobs.takeContent(objects.get(1).id())).isNull();
  }

  @Test
  void keepsNothingOfADamagedBlob() {
    StoredObject damaged = new StoredObject(createBlob(1).id(), createBlob(2).encoded());

    assertThatThrownBy(() -> blobs.verifyObject(damaged)).isInstanceOf(CorruptDataException.class);
    assertThat(blobs.takeContent(damaged.id())).isNull();
  }
}
