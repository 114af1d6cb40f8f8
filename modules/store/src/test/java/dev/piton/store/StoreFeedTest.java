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
import dev.piton.model.FileListId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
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
    return readEvents(afterSequence, () -> {});
  }

  /** As above. {@code onConnection} runs during the first heartbeat, and may advance the tip. */
  private List<FeedEvent> readEvents(long afterSequence, Runnable onConnection) {
    List<FeedEvent> events = new ArrayList<>();
    assertFailsWith(
        ErrorCode.UNAVAILABLE,
        () ->
            store.streamFeed(
                afterSequence,
                event -> {
                  events.add(event);
                  if (events.size() == 1) {
                    onConnection.run();
                    store.readMain(); // Waits until the tip is published.
                  } else if (!event.isUpload()
                      && (event.changesets().isEmpty()
                          || decodeLast(event).getLandedSequence()
                              == store.readMain().sequence())) {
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

  /** Writes {@code fileCount} files of 2 KB, each in a directory of its own. */
  private void landScatteredFiles(int fileCount) {
    Random random = new Random(fileCount);
    landOnTip(
        store,
        IntStream.range(0, fileCount)
            .mapToObj(index -> {
              byte[] content = new byte[2000];
              random.nextBytes(content);
              RepositoryPath path = RepositoryPath.of("m" + index % 20 + "/d" + index + "/f");
              return new FileEdit.Write(path, new FileEdit.Inline(content), null, null);
            })
            .toArray(FileEdit[]::new));
  }

  private List<ObjectId> listTipObjects() {
    List<ObjectId> ids = new ArrayList<>();
    store.fetch(
        List.of(new Want.Walk(store.readMain().root(), PathSelection.ALL, Want.Depth.CONTENT)),
        object -> ids.add(object.id()));
    return ids;
  }

  private static List<ObjectId> listTreesAndBlobs(List<FeedEvent> events) {
    return events.stream()
        .flatMap(event -> event.objects().stream())
        .map(StoredObject::id)
        .filter(id -> !(id instanceof FileListId))
        .toList();
  }

  @Test
  void sendsEachObjectOfAWideLandOnceAndBeforeItsChangeset() {
    List<FeedEvent> events = readEvents(0, () -> landScatteredFiles(3000));

    assertThat(new HashSet<>(listTreesAndBlobs(events))).isEqualTo(new HashSet<>(listTipObjects()));
    assertThat(listTreesAndBlobs(events)).doesNotHaveDuplicates();
    assertThat(listTreesAndBlobs(List.of(events.getLast()))).hasSizeLessThan(100);
  }

  @Test
  void narrowLandOvertakesItsUploadsAndIsComplete() {
    List<FeedEvent> events = readEvents(0, () -> landScatteredFiles(200));

    assertThat(events).hasSize(1);
    assertThat(listTreesAndBlobs(events)).containsExactlyInAnyOrderElementsOf(listTipObjects());
  }

  @Test
  void readerThatIsBehindGetsUploadedObjectsWithTheirChangeset() {
    landScatteredFiles(300);
    IntStream.range(0, 20).forEach(index -> landOnTip(store, writeText("f", "" + index)));

    assertThat(listTreesAndBlobs(readEvents(0)))
        .containsExactlyInAnyOrderElementsOf(listTipObjects());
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
