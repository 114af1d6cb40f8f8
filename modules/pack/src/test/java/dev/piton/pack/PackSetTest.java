package dev.piton.pack;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Digest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackSetTest {
  @TempDir Path directory;

  private static byte[] createBytes(Random random, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Runs of versions, of every kind, from empty to the largest size. */
  private static List<StoredObject> createObjects(Random random, int fileCount, int maxSizeBits) {
    Map<ObjectId, StoredObject> objects = new LinkedHashMap<>();
    List<ObjectKind> kinds = List.of(ObjectKind.values());
    ObjectKind kind = ObjectKind.BLOB;
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      if (random.nextInt(20) == 0) {
        kind = kinds.get(random.nextInt(kinds.size()));
      }
      int maxBytes = 1 << random.nextInt(maxSizeBits + 1);
      byte[] content =
          createBytes(random, random.nextBoolean() ? maxBytes : random.nextInt(maxBytes));
      for (int count = 1 + random.nextInt(4); count > 0; count--) {
        StoredObject object = StoredObject.create(kind, content);
        objects.put(object.id(), object);
        if (content.length > 0) {
          content[random.nextInt(content.length)]++;
        }
      }
    }
    return List.copyOf(objects.values());
  }

  private Path writeSet(String name, List<StoredObject> objects, long packBytes, Executor executor)
      throws IOException {
    try (var writer = new PackSetWriter(directory, name, packBytes, executor)) {
      for (StoredObject object : objects) {
        writer.addObject(object);
      }
      return writer.finish();
    }
  }

  private Path writeSet(String name, List<StoredObject> objects) throws IOException {
    return writeSet(name, objects, PackSetWriter.DEFAULT_PACK_BYTES, Runnable::run);
  }

  private static void assertHoldsExactly(Path indexFile, List<StoredObject> objects)
      throws IOException {
    PackSet set = PackSet.open(indexFile, new FrameCache(16 << 20));
    for (StoredObject object : objects) {
      assertThat(requireNonNull(set.findObject(object.id())).decode()).isEqualTo(object.decode());
      Digest digest = object.id().digest();
      Digest samePrefix = new Digest(digest.word0(), 1, 2, 3);
      assertThat(set.findObject(object.id().kind().createId(samePrefix))).isNull();
    }
    List<ObjectId> ids = new ArrayList<>();
    set.verifyObjects((id, _) -> ids.add(id));
    assertThat(ids).isEqualTo(objects.stream().map(StoredObject::id).toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void returnsExactlyTheObjectsThatWereWritten(long seed) throws IOException {
    Random random = new Random(seed);
    List<StoredObject> objects = createObjects(random, 150, 20);
    long packBytes = 1L << random.nextInt(16, 25);

    assertHoldsExactly(writeSet("a", objects, packBytes, ForkJoinPool.commonPool()), objects);

    writeSet("b", objects, packBytes, Runnable::run);
    assertThat(directory.resolve("b-0.pack")).hasSameBinaryContentAs(directory.resolve("a-0.pack"));
  }

  @Test
  void emptySetHasNoObject() throws IOException {
    PackSet set = PackSet.open(writeSet("a", List.of()), new FrameCache(0));
    assertThat(set.findObject(Tree.EMPTY_ID)).isNull();
  }

  @Test
  void splitsMoreObjectsThanOneFrameCanNumber() throws IOException {
    List<StoredObject> objects =
        IntStream.rangeClosed(0, Frame.MAX_OBJECT_COUNT)
            .mapToObj(index ->
                StoredObject.create(ObjectKind.BLOB, ByteBuffer.allocate(4).putInt(index).array()))
            .toList();
    assertHoldsExactly(writeSet("a", objects), objects);
  }

  @Test
  void distinguishesKindsWithTheSameContent() throws IOException {
    byte[] content = {1, 2};
    List<StoredObject> objects =
        List.of(
            StoredObject.create(ObjectKind.BLOB, content),
            StoredObject.create(ObjectKind.TREE, content));
    Path indexFile = writeSet("a", objects);
    assertHoldsExactly(indexFile, objects);
    assertThat(
            PackSet.open(indexFile, new FrameCache(0))
                .findObject(new ManifestId(Digest.compute(content))))
        .isNull();
  }

  @Test
  void versionsShareAFrameAndUnrelatedBinariesDoNot() {
    Random random = new Random(1);
    List<byte[]> unrelated =
        IntStream.range(0, 6).mapToObj(_ -> createBytes(random, 600_000)).toList();
    List<byte[]> versions =
        IntStream.range(0, 6)
            .mapToObj(index -> Arrays.copyOf(unrelated.getFirst(), 600_000 - index))
            .toList();

    assertThat(FrameSplitter.compressFrames(unrelated)).hasSize(6);
    assertThat(FrameSplitter.compressFrames(versions))
        .singleElement()
        .satisfies(part -> assertThat(part.frame().bytes().length).isLessThan(610_000));
  }

  /** No byte of either file is unchecked, so damage never passes for absence or for content. */
  @Test
  void detectsEveryDamagedByteAndEveryTruncation() throws IOException {
    List<StoredObject> objects = createObjects(new Random(1), 8, 7);
    Path indexFile = writeSet("a", objects, 200, Runnable::run);
    for (Path file : FileOperations.listDirectory(directory)) {
      byte[] original = Files.readAllBytes(file);
      for (int offset = 0; offset < original.length; offset++) {
        byte[] damaged = original.clone();
        damaged[offset] ^= (byte) (1 << (offset % 8));
        for (byte[] bytes : List.of(damaged, Arrays.copyOf(original, offset))) {
          Files.write(file, bytes);
          assertThatThrownBy(
                  () -> assertHoldsExactly(indexFile, objects), "file=%s offset=%d", file, offset)
              .isInstanceOf(CorruptDataException.class);
        }
      }
      Files.write(file, original);
    }
  }

  @Test
  void rejectsAnIntactPackOfAnotherSet() throws IOException {
    Path indexFile = writeSet("a", createObjects(new Random(1), 8, 7));
    writeSet("b", createObjects(new Random(2), 8, 7));
    Files.move(
        directory.resolve("b-0.pack"),
        directory.resolve("a-0.pack"),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> PackSet.open(indexFile, new FrameCache(0)).verifyObjects((_, _) -> {}))
        .hasMessageEndingWith("is not the pack that its index describes");
  }

  @Test
  void failedWriterLeavesNoFile() throws IOException {
    List<StoredObject> objects = new ArrayList<>(createObjects(new Random(1), 100, 10));
    objects.add(new StoredObject(Tree.EMPTY_ID, objects.getFirst().encoded()));

    assertThatThrownBy(() -> writeSet("a", objects, 200, Runnable::run))
        .isInstanceOf(CorruptDataException.class);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void reusedNameReplacesNothing() throws IOException {
    List<StoredObject> objects = createObjects(new Random(1), 8, 7);
    Path indexFile = writeSet("a", objects);

    for (List<StoredObject> others : List.of(objects.reversed(), List.<StoredObject>of())) {
      assertThatThrownBy(() -> writeSet("a", others))
          .isInstanceOf(FileAlreadyExistsException.class);
      assertHoldsExactly(indexFile, objects);
    }
  }
}
