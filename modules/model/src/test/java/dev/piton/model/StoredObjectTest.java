package dev.piton.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoredObjectTest {
  @Test
  void verificationOfUncompressedContentFindsEachChangedOrAddedByte() {
    byte[] content = new byte[100];
    new Random(1).nextBytes(content);
    StoredObject object = StoredObject.create(ObjectKind.BLOB, content);
    object.verifyContent();

    for (int index = 0; index <= object.encoded().length; index++) {
      byte[] encoded =
          Arrays.copyOf(object.encoded(), Math.max(index + 1, object.encoded().length));
      encoded[index] ^= 1;
      assertThatThrownBy(() -> new StoredObject(object.id(), encoded).verifyContent())
          .isInstanceOf(CorruptDataException.class);
    }
  }
}
