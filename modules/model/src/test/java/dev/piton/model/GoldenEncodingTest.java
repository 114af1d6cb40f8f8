package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pins the encodings of docs/formats.md. A failure means that existing ids would change. */
class GoldenEncodingTest {
  private static final String HELLO_ID =
      "5891b5b522d5df086d0ff0b110fbd9d21bb4fc7163af34d08286a2e846f6be03";
  private static final String EMPTY_TREE_ID =
      "fb50dc0717ff266cf9baf82b1ce7a1c2ef6d9247859680b11a19fb7077f5f222";
  private static final String GIT_COMMIT = "12".repeat(20);
  private static final TreeValue.File HELLO = (TreeValue.File) MemoryTrees.createFile("hello\n");

  private final List<StoredObject> objects = new ArrayList<>();

  @Test
  void encodesSmallBlob() {
    BlobRef blob = BlobWriter.writeBlob("hello\n".getBytes(UTF_8), objects::add);

    assertThat(blob).isEqualTo(new BlobRef(BlobId.parse(HELLO_ID), 6, null));
    assertThat(objects.getFirst().encoded()).isEqualTo(parseHex("00 000006 68656c6c6f0a"));
    assertThat(blob.id().toKey()).isEqualTo(parseHex("01" + HELLO_ID));
  }

  /** The frame is one RLE block. The writer's own frame may vary with the zstd release. */
  @Test
  void decodesCompressedBlob() {
    byte[] content = "a".repeat(100).getBytes(UTF_8);
    StoredObject created = StoredObject.create(ObjectKind.BLOB, content);

    assertThat(created.encoded()).startsWith(parseHex("01 000064 28b52ffd"));
    assertThat(
            new StoredObject(created.id(), parseHex("01 000064 28b52ffd 2064 230300 61")).decode())
        .isEqualTo(content);
  }

  @Test
  void chunksBlobPastOneMebibyte() {
    assertThat(BlobWriter.writeBlob(new byte[1 << 20], _ -> {}).manifest()).isNull();
    String blobId = "2cb74edba754a81d121c9db6833704a8e7d417e5b13d1a19f4a52f007d644264";
    String firstChunkId = "30e14955ebf1352266dc2ff8067e68104607e750abb9d3b36582b8af909fcb58";
    String lastChunkId = "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d";
    String manifestId = "55c375ee7cf84483c5fe76a6b2bdcf42047d754e5aa9a95778d76707b094ee4a";

    BlobRef blob = BlobWriter.writeBlob(new byte[(1 << 20) + 1], objects::add);

    assertThat(objects)
        .extracting(object -> object.id().describe())
        .containsExactly("blob " + firstChunkId, "blob " + lastChunkId, "manifest " + manifestId);
    assertEncoding(
        objects.getLast(), manifestId, "01", blobId, "818040 02", firstChunkId, lastChunkId);
    Encoder encoder = new Encoder();
    blob.writeTo(encoder);
    assertThat(encoder.toByteArray()).isEqualTo(parseHex(blobId + "818040" + manifestId));
  }

  @Test
  void encodesTreeWithEveryMode() {
    assertEncoding(Tree.EMPTY.toObject(), EMPTY_TREE_ID, "01 00 00");
    Tree tree =
        new Tree(
            List.of(
                new Tree.Entry("a", HELLO),
                new Tree.Entry("b", new TreeValue.File(FileMode.EXECUTABLE, HELLO.blob())),
                new Tree.Entry("c", new TreeValue.File(FileMode.SYMLINK, HELLO.blob())),
                new Tree.Entry("d", new TreeValue.Submodule(new GitCommitId(GIT_COMMIT))),
                new Tree.Entry("é", new TreeValue.Directory(Tree.EMPTY_ID, 2, 300))));

    assertEncoding(
        tree.toObject(),
        "f77784f5e37dc24c0a2d5b97490c1a4ec0f846fbec8af9d109e391b56ff17b37",
        "01 00 05",
        "0161 01" + HELLO_ID + "06",
        "0162 02" + HELLO_ID + "06",
        "0163 03" + HELLO_ID + "06",
        "0164 04 14" + GIT_COMMIT,
        "02c3a9 05" + EMPTY_TREE_ID + "02 ac02");
  }

  @Test
  void shardsDirectoryPast64Entries() {
    assertThat(buildDirectory(64).members()).hasSize(64);
    assertEncoding(
        buildDirectory(65).toObject(),
        "8208771f9c9fb4b0ca83f31edfff93cd5e09ad246a4e0c643b1f924f100c6ce7",
        "01 01 02",
        "026630 026637 3f 05",
        "04e16b9f356e86ded66f722759e74674b16d64db6166e6e1fbad2a85c9d6d6b3",
        "3f fa02",
        "026638 026639 02 05",
        "47314f238fd7040a0f7e553e8a83f5cff79597c8e97661b40ab3467486baa8f6",
        "02 0c");
    assertThat(buildDirectory(10_000).toObject().id())
        .hasToString("1befa9cd8b58dd76707c1e2f373a55d834664ff3dde755bcb98de6d6345e9e1d");
  }

  @Test
  void encodesGenesis() {
    String expectedId = "5c7d20038d199820ece6f04728c4f19e0ff8944487f0d3a14cf97b5945730175";

    assertThat(Changeset.GENESIS_ID).hasToString(expectedId);
    assertEncoding(
        Changeset.GENESIS.toObject(),
        expectedId,
        "01 00 0100",
        EMPTY_TREE_ID,
        "00 00 0000 0000 00 00 0000 00",
        "00 00");
  }

  @Test
  void encodesChangesetWithEveryField() {
    ChangesetId otherId = ChangesetId.parse(HELLO_ID);
    Description description =
        new Description(
            "A",
            "ci",
            Instant.ofEpochMilli(1000).atOffset(ZoneOffset.ofHours(-1)),
            new Text.Stored(HELLO.blob()),
            new GitCommitId(GIT_COMMIT),
            otherId,
            Text.fromPaths(List.of(RepositoryPath.ROOT, RepositoryPath.of("a")), objects::add),
            Map.of("y", "2", "x", "1"));
    List<FileChange> files =
        List.of(
            new FileChange(RepositoryPath.of("a"), null, null),
            new FileChange(
                RepositoryPath.of("d/b"),
                HELLO,
                new FileChange.CopySource(RepositoryPath.of("a"), otherId)));

    assertEncoding(
        new Changeset(
                otherId,
                300L,
                Tree.EMPTY_ID,
                description,
                FileListWriter.writeFiles(files, objects::add))
            .toObject(),
        "fcc6c08269b915d81a08f257abf79f491a48ccf4446690bbe3921e6048249d58",
        "01 01" + HELLO_ID + "01 ac02" + EMPTY_TREE_ID,
        "0141 026369 d00f 77 01" + HELLO_ID + "06",
        "01 14" + GIT_COMMIT + "01" + HELLO_ID,
        "00 03 2e0061 02 0178 0131 0179 0132",
        "02 0161 00 00",
        "03642f62 01 01" + HELLO_ID + "06 01 0161 01" + HELLO_ID,
        "00");
  }

  @Test
  void storesTextPast1024BytesAsBlob() {
    assertThat(Text.create("é".repeat(512), objects::add)).isInstanceOf(Text.Inline.class);
    assertThat(Text.create("é".repeat(512) + "a", objects::add)).isInstanceOf(Text.Stored.class);
    assertThat(objects).hasSize(1);
  }

  @Test
  void pagesFileListPast1024Bytes() {
    assertThat(writeDeletions(128).pages()).isEmpty();
    assertThat(writeDeletions(129).pages())
        .containsExactly(
            new FileList.Page(
                FileListId.parse(
                    "e745162c471717fa4533bc7459709363bfc3bd96838d49c9a76784a046ac8c1e"),
                RepositoryPath.of("10128"),
                129));
    assertThat(writeDeletions(20_000).pages())
        .containsExactly(
            new FileList.Page(
                FileListId.parse(
                    "ed2e21c47bf81c0a0d5e5e71629109d9ad02b1802c0f81f5898cfee067c50d4b"),
                RepositoryPath.of("29999"),
                20_000));
    assertThat(objects.getLast().id().toKey()).startsWith(5);
  }

  /** Each deletion takes 8 bytes. */
  private FileList writeDeletions(int fileCount) {
    return FileListWriter.writeFiles(
        IntStream.range(10_000, 10_000 + fileCount)
            .mapToObj(
                index -> new FileChange(RepositoryPath.of(Integer.toString(index)), null, null))
            .toList(),
        objects::add);
  }

  /** The names are f0, f1 and so on. */
  private static Tree buildDirectory(int entryCount) {
    SortedMap<RepositoryPath, TreeValue> files = new TreeMap<>();
    IntStream.range(0, entryCount)
        .forEach(index -> files.put(RepositoryPath.of("f" + index), HELLO));
    MemoryTrees trees = new MemoryTrees();
    return trees.readTree(trees.applyEdits(Tree.EMPTY_ID, files));
  }

  private static void assertEncoding(StoredObject object, String expectedId, String... hexFields) {
    assertThat(object.decode()).inHexadecimal().isEqualTo(parseHex(String.join("", hexFields)));
    assertThat(object.id()).hasToString(expectedId);
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }
}
