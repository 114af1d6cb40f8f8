package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.toPaths;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FeedEvent;
import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.Want;
import dev.piton.model.Changeset;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileList;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoreFeedTest extends ClusterTestBase {
  /**
   * Returns the events after the first heartbeat, from {@code afterSequence} through the current
   * tip.
   */
  private List<FeedEvent> readEvents(long afterSequence) {
    long tipSequence = store.readMain().sequence();
    List<FeedEvent> events = new ArrayList<>();
    assertFailsWith(
        ErrorCode.UNAVAILABLE,
        () ->
            store.streamFeed(
                afterSequence,
                event -> {
                  events.add(event);
                  if (events.size() > 1
                      && (event.changesets().isEmpty()
                          || decodeLast(event).getLandedSequence() == tipSequence)) {
                    Thread.currentThread().interrupt();
                  }
                }));
    assertThat(Thread.interrupted()).isTrue();
    assertThat(events.removeFirst()).isEqualTo(FeedEvent.HEARTBEAT);
    return events;
  }

  private static Changeset decodeLast(FeedEvent event) {
    return Changeset.decode(event.changesets().getLast());
  }

  @Test
  void sendsEveryRecentTipWithItsNewTreesAndBlobs() {
    landOnTip(store, writeText("old/f", "0"));
    landOnTip(store, writeText("a/b/f", "1"));
    landOnTip(store, writeText("a/b/f", "2"));

    List<FeedEvent> events = readEvents(1);

    assertThat(events).hasSize(2);
    for (FeedEvent event : events) {
      List<ObjectId> expected = new ArrayList<>();
      store.fetch(
          List.of(
              new Want.Walk(
                  decodeLast(event).root(), PathSelection.of(toPaths("a")), Want.Depth.CONTENT)),
          object -> expected.add(object.id()));
      assertThat(event.objects())
          .map(StoredObject::id)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
    assertThat(store.getStatus().feedObjectCount()).isEqualTo(10);
  }

  @Test
  void coalescesBatchesForReaderThatIsBehind() {
    IntStream.range(0, 40).forEach(index -> landOnTip(store, writeText("f", "" + index)));

    assertThat(readEvents(0))
        .singleElement()
        .satisfies(event -> {
          assertThat(event.changesets()).hasSize(40);
          assertThat(event.objects()).hasSize(2);
        });
  }

  @Test
  void eventEndsOnlyAtTipOfMain() {
    int commitCount = Feed.MAX_EVENT_CHANGESET_COUNT + 10;
    store.land(
        ADMIN,
        new LandRequest.OfImport(
            "key",
            GENESIS,
            Collections.nCopies(
                commitCount, new ImportedCommit(Changeset.GENESIS.description(), FileList.EMPTY))));

    assertThat(readEvents(0))
        .map(event -> decodeLast(event).getLandedSequence())
        .containsExactly((long) commitCount);
  }

  @Test
  void skipsAheadForReaderThatIsVeryFarBehind() {
    List<ImportedCommit> commits =
        Collections.nCopies(
            Feed.MAX_LAG_CHANGESET_COUNT + 1,
            new ImportedCommit(Changeset.GENESIS.description(), FileList.EMPTY));
    store.land(ADMIN, new LandRequest.OfImport("key", GENESIS, commits));

    assertThat(readEvents(0))
        .singleElement()
        .satisfies(event -> assertThat(event.changesets()).hasSize(Feed.MAX_EVENT_CHANGESET_COUNT));
  }

  @Test
  void leavesOutBlobsPastTargetSize() {
    Random random = new Random(1);
    landOnTip(
        store,
        IntStream.range(0, 10)
            .mapToObj(index -> {
              byte[] content = new byte[1 << 20];
              random.nextBytes(content);
              return new FileEdit.Write(
                  RepositoryPath.of("f" + index), new FileEdit.Inline(content), null, null);
            })
            .toArray(FileEdit[]::new));

    assertThat(
            readEvents(0).getFirst().objects().stream()
                .mapToInt(object -> object.encoded().length)
                .sum())
        .isBetween(1 << 20, FeedEvent.TARGET_BYTES);
  }

  @Test
  void sendsHeartbeatWhileMainIsIdle() {
    assertThat(readEvents(0)).containsExactly(FeedEvent.HEARTBEAT);
  }
}
