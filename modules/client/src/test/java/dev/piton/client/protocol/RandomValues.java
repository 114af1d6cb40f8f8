package dev.piton.client.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Blame;
import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftState;
import dev.piton.api.FileEdit;
import dev.piton.api.ImportedCommit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.Digest;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListId;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.Limits;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectKind;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates valid values of the model and of the protocol. */
record RandomValues(Random random) {
  private static final List<String> NAME_PARTS =
      List.of("a", "b", "-", ".x", " ", "\n", "é", "\ufffd", "😀");

  <T> List<T> createList(Supplier<T> element) {
    return Stream.generate(element).limit(random.nextInt(1, 5)).toList();
  }

  private <T> @Nullable T createOptional(Supplier<T> value) {
    return random.nextBoolean() ? value.get() : null;
  }

  long createCount() {
    return random.nextLong() >>> random.nextInt(1, 64);
  }

  String createName() {
    return String.join("", createList(() -> NAME_PARTS.get(random.nextInt(NAME_PARTS.size()))));
  }

  RepositoryPath createPath() {
    return RepositoryPath.of(String.join("/", createList(this::createName)));
  }

  private Digest createDigest() {
    return new Digest(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  ChangesetId createChangesetId() {
    return new ChangesetId(createDigest());
  }

  private GitCommitId createGitCommit() {
    return new GitCommitId(createDigest().toString().substring(random.nextBoolean() ? 0 : 24));
  }

  private OffsetDateTime createTime() {
    return Instant.ofEpochMilli(random.nextLong() >> 20)
        .atOffset(ZoneOffset.ofTotalSeconds(60 * random.nextInt(-1080, 1081)));
  }

  StoredObject createBlob() {
    return StoredObject.create(
        ObjectKind.BLOB, createName().repeat(random.nextInt(60)).getBytes(UTF_8));
  }

  BlobRef createBlobRef() {
    return random.nextBoolean()
        ? BlobRef.of(createBlob())
        : new BlobRef(
            new BlobId(createDigest()), Limits.MAX_BLOB_BYTES, new ManifestId(createDigest()));
  }

  Manifest createManifest() {
    List<BlobId> chunks =
        Stream.generate(() -> new BlobId(createDigest())).limit(random.nextInt(2, 6)).toList();
    long sizeBytes =
        (long) chunks.size() * Manifest.CHUNK_BYTES - random.nextInt(Manifest.CHUNK_BYTES);
    return new Manifest(new BlobId(createDigest()), sizeBytes, chunks);
  }

  private TreeValue createFile() {
    FileMode mode = FileMode.fromCode(random.nextInt(1, 5));
    return mode == FileMode.SUBMODULE
        ? new TreeValue.Submodule(createGitCommit())
        : new TreeValue.File(mode, createBlobRef());
  }

  private TreeValue.Directory createDirectory() {
    return new TreeValue.Directory(new TreeId(createDigest()), createCount(), createCount());
  }

  Tree createTree() {
    boolean isSharded = random.nextBoolean();
    List<Tree.Member> members = new ArrayList<>();
    for (int index = random.nextInt(8); index < 9; index++) {
      String name = index + createName();
      members.add(
          isSharded
              ? new Tree.Shard(name, name + createName(), createCount(), createDirectory())
              : new Tree.Entry(name, random.nextBoolean() ? createFile() : createDirectory()));
    }
    return new Tree(members);
  }

  FileChange createFileChange() {
    return random.nextBoolean()
        ? new FileChange(createPath(), null, null)
        : new FileChange(
            createPath(),
            createFile(),
            createOptional(() ->
                new FileChange.CopySource(createPath(), createOptional(this::createChangesetId))));
  }

  private FileList createFileList() {
    return random.nextBoolean()
        ? new FileList(createList(this::createFileChange), List.of())
        : new FileList(
            List.of(),
            createList(() ->
                new FileList.Page(new FileListId(createDigest()), createPath(), createCount())));
  }

  private Description createDescription() {
    return new Description(
        createName(),
        createName(),
        createTime(),
        Text.create(createName().repeat(random.nextInt(400)), _ -> {}),
        createOptional(this::createGitCommit),
        createOptional(this::createChangesetId),
        Text.fromPaths(createList(this::createPath), _ -> {}),
        Map.of("a" + createName(), createName(), "b" + createName(), ""));
  }

  Changeset createChangeset() {
    return new Changeset(
        createOptional(this::createChangesetId),
        createOptional(this::createCount),
        new TreeId(createDigest()),
        createDescription(),
        createFileList());
  }

  Change createChange() {
    String directory = createName();
    List<FileEdit> edits =
        List.of(
            FileEdit.writeText(directory + "/1", createName()),
            FileEdit.deleteFile(directory + "/2"),
            FileEdit.of(
                RepositoryPath.of(directory + "/3"),
                createFile(),
                createOptional(this::createPath)));
    return new Change(
        createChangesetId(), createName(), createName(), edits, createList(this::createPath));
  }

  LandRequest createLandRequest() {
    return switch (random.nextInt(3)) {
      case 0 -> new LandRequest.OfChange(createName(), createChange());
      case 1 ->
          new LandRequest.OfDraft(
              createName(),
              createChangesetId(),
              random.nextBoolean() ? List.of() : createList(this::createPath));
      default ->
          new LandRequest.OfImport(
              createName(),
              createChangesetId(),
              createList(() -> new ImportedCommit(createDescription(), createFileList())));
    };
  }

  DraftEntry createDraftEntry() {
    return new DraftEntry(
        createChangesetId(),
        createChangesetId(),
        createChangesetId(),
        createName(),
        createName(),
        createTime(),
        createName(),
        DraftState.fromCode(random.nextInt(1, 5)),
        createOptional(this::createChangesetId));
  }

  LandResult createLandResult() {
    return switch (random.nextInt(3)) {
      case 0 -> new LandResult.Landed(createChangesetId(), createCount(), random.nextBoolean());
      case 1 -> new LandResult.Conflict(createList(this::createPath));
      default -> new LandResult.Unknown(createName());
    };
  }

  Blame createBlame() {
    Blame.HistoryPoint point =
        new Blame.HistoryPoint(createChangesetId(), createOptional(this::createCount));
    return new Blame(
        point,
        createList(() ->
            new Blame.Range(
                random.nextInt(1, 1000),
                new Blame.Origin(point, createName(), createTime(), createName()))));
  }

  Want createWant() {
    return random.nextBoolean()
        ? new Want.Single(createBlob().id())
        : new Want.Walk(
            createChangesetId(),
            PathSelection.of(createList(this::createPath)),
            List.of(Want.Depth.values()).get(random.nextInt(4)));
  }

  /** Returns a copy of {@code original} in which up to three short ranges are replaced. */
  byte[] mutateBytes(byte[] original) {
    byte[] bytes = original;
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      int start = random.nextInt(bytes.length + 1);
      byte[] inserted = new byte[random.nextInt(4) == 0 ? random.nextInt(11) : 1];
      switch (random.nextInt(3)) {
        case 0 -> random.nextBytes(inserted);
        case 1 -> Arrays.fill(inserted, (byte) random.nextInt(6));
        default -> Arrays.fill(inserted, (byte) 0xff);
      }
      int end =
          random.nextInt(20) == 0
              ? bytes.length
              : Math.min(bytes.length, start + (random.nextInt(4) == 0 ? random.nextInt(3) : 1));
      bytes =
          ByteBuffer.allocate(bytes.length - (end - start) + inserted.length)
              .put(bytes, 0, start)
              .put(inserted)
              .put(bytes, end, bytes.length - end)
              .array();
    }
    return bytes;
  }
}
