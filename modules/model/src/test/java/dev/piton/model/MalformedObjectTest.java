package dev.piton.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MalformedObjectTest {
  private static final TreeValue FILE = MemoryTrees.createFile("content");
  private static final TreeValue.Directory DIRECTORY = new TreeValue.Directory(Tree.EMPTY_ID, 1, 1);

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "/", "a/b", "../a", ".git", ".piton", "a\0b"})
  void rejectsTreeWithIllegalName(String name) {
    assertRejected(encodeTree(List.of(name)), "illegal component");
    assertRejected(encodeShards(name, "x", "y", "z"), "illegal component");
  }

  @Test
  void rejectsTreeWithLongNameOrTooManyEntries() {
    assertRejected(encodeTree(List.of("é".repeat(128))), "name length_bytes=256");
    assertRejected(
        encodeTree(IntStream.range(100, 165).mapToObj(Integer::toString).toList()), "member count");
  }

  @Test
  void rejectsUnsortedAndRepeatedNames() {
    assertThat(Tree.decode(encodeTree(List.of("\uffee", "😀"))).members()).hasSize(2);
    assertRejected(encodeTree(List.of("😀", "\uffee")), "strictly ascending");
    assertRejected(encodeTree(List.of("a", "a")), "strictly ascending");
    assertRejected(encodeShards("a", "m", "m", "z"), "strictly ascending");
    assertRejected(encodeShards("m", "a", "n", "z"), "ascending name range");
  }

  @Test
  void rejectsNonCanonicalTree() {
    assertRejected(parseTree("020000"), "version=2");
    assertRejected(parseTree("010200"), "boolean");
    assertRejected(parseTree("01008000"), "not minimal");
    assertRejected(parseTree("01000000"), "trailing bytes");
    assertRejected(parseTree("01000102c0af"), "not UTF-8");
    assertRejected(parseTree("0100ffffffff07"), "element count");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, (1 << 20) - 1})
  void zstdFrameCannotExpandPastItsStatedSize(int statedBytes) {
    byte[] frame = Compression.compress(new byte[64 << 20]);
    byte[] encoded =
        ByteBuffer.allocate(4 + frame.length).putInt(1 << 24 | statedBytes).put(frame).array();
    StoredObject object =
        new StoredObject(new BlobId(Digest.compute(new byte[statedBytes])), encoded);

    assertThatThrownBy(object::decode)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("invalid zstd frame");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "000000",
        "00100001",
        "0200000161",
        "0000000261",
        "0000000162",
        "01000001",
        "0100000161"
      })
  void rejectsMalformedStoredForm(String hex) {
    BlobId id = new BlobId(Digest.compute(new byte[] {'a'}));

    assertThatThrownBy(() -> new StoredObject(id, HexFormat.of().parseHex(hex)).decode())
        .isInstanceOf(CorruptDataException.class);
  }

  private static void assertRejected(StoredObject tree, String expectedMessage) {
    assertThatThrownBy(() -> Tree.decode(tree))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static StoredObject parseTree(String hex) {
    return StoredObject.create(ObjectKind.TREE, HexFormat.of().parseHex(hex));
  }

  private static StoredObject encodeTree(List<String> names) {
    Encoder encoder = new Encoder().writeByte(1).writeBoolean(false);
    encoder.writeList(names, (name, output) -> FILE.writeTo(output.writeString(name)));
    return StoredObject.create(ObjectKind.TREE, encoder.toByteArray());
  }

  private static StoredObject encodeShards(
      String lowerFirst, String lowerLast, String upperFirst, String upperLast) {
    return new Tree(
            List.of(
                new Tree.Shard(lowerFirst, lowerLast, 40, DIRECTORY),
                new Tree.Shard(upperFirst, upperLast, 40, DIRECTORY)))
        .toObject();
  }
}
