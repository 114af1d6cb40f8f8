package dev.piton.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadEventsTest {
  private final List<FeedEvent> uploads =
      IntStream.range(0, 5)
          .mapToObj(index ->
              new FeedEvent(
                  List.of(),
                  List.of(StoredObject.create(ObjectKind.BLOB, new byte[] {(byte) index}))))
          .toList();
  private final List<FeedEvent> sent = new ArrayList<>();

  @Test
  void readerStartsAtTheEndAndSkipsWhatExceedsTheCapacity() {
    UploadEvents events = new UploadEvents(2L * uploads.getFirst().estimateHeapBytes());
    UploadEvents.Reader laggingReader = events.openReader();
    uploads.forEach(events::addEvent);

    for (int index = 0; index < 3; index++) {
      laggingReader.sendEvent(null, sent::add);
    }

    assertThat(sent).containsExactly(uploads.get(3), uploads.get(4), FeedEvent.HEARTBEAT);
    assertThat(events.openReader().hasEvent()).isFalse();
  }

  @Test
  void eventLargerThanTheCapacityIsRetained() {
    UploadEvents events = new UploadEvents(0);
    UploadEvents.Reader reader = events.openReader();
    events.addEvent(uploads.getFirst());

    reader.sendEvent(null, sent::add);

    assertThat(sent).containsExactly(uploads.getFirst());
  }
}
