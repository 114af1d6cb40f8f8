package dev.piton.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.BlobId;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectFrames;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RedactionsTest {
  @Test
  void guardFindsARedactedObjectAtEachPositionOfItsFrames() {
    List<StoredObject> objects =
        IntStream.range(0, 300)
            .mapToObj(
                index -> StoredObject.create(ObjectKind.BLOB, ("content " + index).getBytes(UTF_8)))
            .toList();
    for (StoredObject secret : objects) {
      Redactions redactions = new Redactions(Map.of((BlobId) secret.id(), List.of()), 0);
      List<ObjectId> received = new ArrayList<>();
      Consumer<StoredObject> sink =
          Redactions.guardSink(
              () -> redactions,
              new ObjectFrames.Sink() {
                @Override
                public void accept(StoredObject object) {
                  received.add(object.id());
                }

                @Override
                public void acceptFrames(byte[] frames, int length) {
                  ObjectFrames.sendFrames(frames, length, object -> received.add(object.id()));
                }
              });

      byte[] allFrames = encodeFrames(objects);
      assertThatThrownBy(() -> ObjectFrames.sendFrames(allFrames, allFrames.length, sink))
          .hasMessageContaining(secret.id() + " is redacted");
      assertThat(received).isEmpty();
      byte[] otherFrames =
          encodeFrames(
              objects.stream().filter(object -> !object.id().equals(secret.id())).toList());
      ObjectFrames.sendFrames(otherFrames, otherFrames.length, sink);
      assertThat(received).hasSize(objects.size() - 1);
    }
  }

  private static byte[] encodeFrames(List<StoredObject> objects) {
    Encoder frames = new Encoder();
    for (StoredObject object : objects) {
      byte[] header = new byte[ObjectFrames.HEADER_BYTES];
      ObjectFrames.writeHeader(
          object.id().kind().getCode(), object.id().digest(), object.encoded().length, header, 0);
      frames.writeRaw(header).writeRaw(object.encoded());
    }
    return frames.toByteArray();
  }
}
