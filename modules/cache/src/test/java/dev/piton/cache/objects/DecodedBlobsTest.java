package dev.piton.cache.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.CorruptDataException;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecodedBlobsTest {
  private final Random random = new Random(1);
  private final DecodedBlobs blobs = new DecodedBlobs(2 << 20);

  private StoredObject createBlob(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return StoredObject.create(ObjectKind.BLOB, content);
  }

  private static byte @Nullable [] findContent(DecodedBlobs blobs, StoredObject object) {
    byte[] output = new byte[3 + object.getSizeBytes()];
    return blobs.tryCopyContent(object, output, 3)
        ? Arrays.copyOfRange(output, 3, output.length)
        : null;
  }

  @Test
  void keepsTheNewestContentForEveryReader() {
    List<StoredObject> objects =
        List.of(createBlob(800_000), createBlob(800_000), createBlob(800_000));

    objects.forEach(blobs::verifyObject);

    assertThat(findContent(blobs, objects.get(0))).isNull();
    for (StoredObject object : List.of(objects.get(1), objects.get(2), objects.get(1))) {
      assertThat(findContent(blobs, object)).isEqualTo(object.decode());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 64, 5000})
  void neverReturnsOverwrittenContent(int capacityBytes) {
    DecodedBlobs ring = new DecodedBlobs(capacityBytes);
    List<StoredObject> objects = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      StoredObject added = createBlob(random.nextInt(2 + (capacityBytes >> random.nextInt(4))));
      objects.add(added);
      ring.verifyObject(added);

      assertThat(findContent(ring, added))
          .isEqualTo(added.getSizeBytes() < capacityBytes ? added.decode() : null);
      for (StoredObject object : objects.subList(Math.max(0, index - 20), index)) {
        byte[] content = findContent(ring, object);
        if (content != null) {
          assertThat(content).isEqualTo(object.decode());
        }
      }
    }
  }

  @Test
  void missesACopyThatStatesAnotherSize() {
    StoredObject object = createBlob(100);
    blobs.verifyObject(object);

    assertThat(findContent(blobs, new StoredObject(object.id(), createBlob(99).encoded())))
        .isNull();
  }

  @Test
  void keepsNothingOfADamagedBlob() {
    StoredObject damaged = new StoredObject(createBlob(100).id(), createBlob(100).encoded());

    assertThatThrownBy(() -> blobs.verifyObject(damaged)).isInstanceOf(CorruptDataException.class);
    assertThat(findContent(blobs, damaged)).isNull();
  }
}
