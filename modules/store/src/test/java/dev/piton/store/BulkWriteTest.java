package dev.piton.store;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.store.Lands.ADMIN;
import static dev.piton.store.Lands.assertFailsWith;
import static dev.piton.store.Lands.createConflict;
import static dev.piton.store.Lands.diffWithParent;
import static dev.piton.store.Lands.landOnBase;
import static dev.piton.store.Lands.landOnTip;
import static dev.piton.store.Lands.readFileAtMain;
import static dev.piton.store.Lands.toPaths;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blobs;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Tip;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListWriter;
import dev.piton.model.FileMode;
import dev.piton.model.ObjectKind;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkWriteTest extends ClusterTestBase {
  private static byte[] createRandomBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(bytes);
    return bytes;
  }

  private static ImportedCommit createCommit(FileList files) {
    return new ImportedCommit(
        Description.of("author", "forged", Instant.EPOCH.atOffset(ZoneOffset.UTC), Text.empty()),
        files);
  }

  private static ImportedCommit createCommit(FileChange... files) {
    return createCommit(new FileList(List.of(files), List.of()));
  }

  private TreeValue uploadFile() {
    StoredObject blob = StoredObject.create(ObjectKind.BLOB, new byte[] {1});
    store.putObjects(ADMIN, List.of(blob));
    return new TreeValue.File(FileMode.FILE, BlobRef.of(blob));
  }

  private LandResult importCommits(ChangesetId expectedTip, ImportedCommit... commits) {
    return store.land(
        ADMIN,
        new LandRequest.OfImport(
            expectedTip + "/" + commits.length, expectedTip, List.of(commits)));
  }

  @Test
  void pacesLargeBlobAfterSmallLand() {
    byte[] content = createRandomBytes(17 << 20);
    BlobId id = new BlobId(Digest.compute(content));
    long startNanos = System.nanoTime();
    landOnTip(store, writeText("small", "small"));

    BlobRef blob = store.putBlob(ADMIN, id, new ByteArrayInputStream(content));

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(500));
    assertThat(Blobs.readBytes(store, blob)).isEqualTo(content);
  }

  @Test
  void storesBlobsOfEverySizeInBoundedEntries() {
    for (int sizeBytes : new int[] {0, 1 << 20, (1 << 20) + 1, 9 << 20}) {
      byte[] content = createRandomBytes(sizeBytes);
      BlobId id = new BlobId(Digest.compute(content));
      cluster.getStore(1).putBlob(ADMIN, id, new ByteArrayInputStream(content));
      Store reader = cluster.getStore(2);
      assertThat(Blobs.readBytes(reader, reader.findBlob(id))).isEqualTo(content);
    }
    byte[] inline = createRandomBytes(5 << 20);
    landOnTip(
        store, new FileEdit.Write(RepositoryPath.of("f"), new FileEdit.Inline(inline), null, null));
    assertThat(Blobs.readBytes(store, store.findBlob(readFileAtMain(store, "f").blob().id())))
        .isEqualTo(inline);
    assertThat(cluster.getCommittedEntries()).allMatch(entry -> entry.length < 2 << 20);
  }

  @Test
  void rejectsContentThatDoesNotMatchItsId() {
    byte[] content = createRandomBytes(3 << 20);
    BlobId wrongId = new BlobId(Digest.compute(new byte[0]));
    StoredObject blob = StoredObject.create(ObjectKind.BLOB, new byte[] {1});

    assertFailsWith(
        ErrorCode.INVALID_REQUEST,
        () -> store.putBlob(ADMIN, wrongId, new ByteArrayInputStream(content)));
    assertFailsWith(
        ErrorCode.INVALID_REQUEST,
        () -> store.putObjects(ADMIN, List.of(blob, new StoredObject(wrongId, blob.encoded()))));
    assertFailsWith(
        ErrorCode.INVALID_REQUEST, () -> store.putObjects(ADMIN, List.of(Tree.EMPTY.toObject())));
    for (BlobId id : List.of(wrongId, (BlobId) blob.id(), new BlobId(Digest.compute(content)))) {
      assertFailsWith(ErrorCode.NOT_FOUND, () -> store.findBlob(id));
    }
  }

  @Test
  void landsLargeChangeAtomicallyOrRejectsItForItsLastFile() {
    FileEdit[] files =
        IntStream.range(100_000, 125_000)
            .mapToObj(index -> writeText("wide/f" + index, "" + index))
            .toArray(FileEdit[]::new);
    ChangesetId base = landOnTip(store, writeText("wide/f124999", "main"));

    assertThat(landOnBase(store, GENESIS, files)).isEqualTo(createConflict("wide/f124999"));
    LandResult.Landed landed = (LandResult.Landed) landOnBase(store, base, files);
    assertThat(diffWithParent(cluster.getStore(1), landed.changeset())).hasSize(files.length);
    assertThat(landOnBase(store, base, writeText("wide/f110000", "late")))
        .isEqualTo(createConflict("wide/f110000"));
  }

  @Test
  void importsCommitsWhoseTreesExceedMemoryLimit() {
    TreeValue file = uploadFile();
    List<StoredObject> pages = new ArrayList<>();
    FileListWriter writer = new FileListWriter(pages::add);
    IntStream.range(100_000, 270_000)
        .forEach(index ->
            writer.addFile(
                new FileChange(RepositoryPath.of("d" + index / 50 + "/f" + index), file, null)));
    ImportedCommit first = createCommit(writer.finishList());
    store.putObjects(ADMIN, pages);

    LandResult result =
        importCommits(
            GENESIS,
            first,
            createCommit(),
            createCommit(new FileChange(RepositoryPath.of("d2000/f100000"), null, null)));

    Store follower = cluster.getStore(1);
    Tip tip = follower.readMain();
    assertThat(result).isEqualTo(new LandResult.Landed(tip.changeset(), 3));
    assertThat(follower.readTree(tip.root()).toDirectory(tip.root()).fileCount())
        .isEqualTo(169_999);
    assertThat(follower.readChangeset(tip.changeset()).description().subject())
        .isEqualTo(ADMIN.subject());
    assertThat(follower.readHistory(new HistoryQuery(toPaths("d2000"), 0, 3, false, 10)))
        .map(HistoryEntry::sequence)
        .containsExactly(1L, 3L);
  }

  @Test
  void importsNothingUnlessEveryCommitIsValidAndTipIsExpected() {
    TreeValue file = uploadFile();
    ImportedCommit valid = createCommit(new FileChange(RepositoryPath.of("f"), file, null));
    BlobRef blob = ((TreeValue.File) file).blob();
    TreeValue wrongSize = new TreeValue.File(FileMode.FILE, new BlobRef(blob.id(), 2, null));
    TreeValue unknown =
        new TreeValue.File(FileMode.FILE, new BlobRef(new BlobId(Tree.EMPTY_ID.digest()), 2, null));

    assertFailsWith(
        ErrorCode.INVALID_REQUEST,
        () ->
            importCommits(
                GENESIS, valid, createCommit(new FileChange(RepositoryPath.of("g"), null, null))));
    assertFailsWith(
        ErrorCode.INVALID_REQUEST,
        () ->
            importCommits(
                GENESIS, createCommit(new FileChange(RepositoryPath.of("g"), wrongSize, null))));
    assertFailsWith(
        ErrorCode.NOT_FOUND,
        () ->
            importCommits(
                GENESIS, createCommit(new FileChange(RepositoryPath.of("g"), unknown, null))));
    ChangesetId tip = landOnTip(store, writeText("other", "1"));
    assertThat(diffWithParent(store, tip)).isEqualTo(toPaths("other"));
    assertThat(importCommits(GENESIS, valid)).isEqualTo(createConflict());
    assertThat(store.readMain().changeset()).isEqualTo(tip);
  }
}
