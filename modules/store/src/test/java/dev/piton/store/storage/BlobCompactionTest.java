package dev.piton.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BlobCompactionTest {
  private static final int OBJECT_BYTES = 10_000;
  private static final int OBJECT_COUNT = 200;

  @TempDir private Path directory;

  @Test
  void returnsSpaceOfCollectedObjectsThatShareFileWithOthers() throws Exception {
    Random random = new Random(1);
    List<StoredObject> objects =
        Stream.generate(() -> createObject(random)).limit(OBJECT_COUNT).toList();
    try (Storage storage = Storage.open(directory, _ -> {})) {
      WriteBuffer buffer = storage.createBuffer();
      objects.forEach(object -> storage.getObjects().addUpload(buffer, object, 1));
      buffer.writeRecords();
      storage.flushWrites();
      objects.stream()
          .skip(OBJECT_COUNT / 4)
          .forEach(object -> storage.getUploads().deleteUpload(buffer, object.id()));
      buffer.writeRecords();

      while (measureBlobFileBytes() > OBJECT_BYTES * OBJECT_COUNT / 2) {
        // Later writes cause the compaction in which the deletions meet their objects.
        storage.getObjects().addObject(buffer, Tree.EMPTY.toObject());
        storage.getObjects().addObject(buffer, StoredObject.create(ObjectKind.BLOB, new byte[0]));
        buffer.writeRecords();
        storage.flushWrites();
        storage.getUploads().updateBlobCompaction();
        Thread.sleep(10);
      }

      assertThat(objects.subList(0, OBJECT_COUNT / 4))
          .allSatisfy(object ->
              assertThat(storage.getObjects().readObject(object.id()).encoded())
                  .isEqualTo(object.encoded()));
    }
  }

  private static StoredObject createObject(Random random) {
    byte[] content = new byte[OBJECT_BYTES];
    random.nextBytes(content);
    return StoredObject.create(ObjectKind.BLOB, content);
  }

  private long measureBlobFileBytes() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("current"))) {
      return files
          .filter(file -> file.toString().endsWith(".blob"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }
}
