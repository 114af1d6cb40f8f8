package dev.piton.store;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.Digest;
import dev.piton.store.archive.BucketFiles;
import dev.piton.store.archive.BucketPacks;
import dev.piton.store.storage.SealedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketPacksTest {
  @Test
  void failedReadIsRetriedAndNotLoggedByCaffeine(@TempDir Path directory) throws IOException {
    byte[] content = {1, 2, 3};
    SealedFile pack = new SealedFile("a.pack", content.length, Digest.compute(content));
    FaultyBucket bucket = new FaultyBucket(directory.resolve("bucket"));
    BucketPacks packs = new BucketPacks(() -> bucket);
    List<String> messages = new CopyOnWriteArrayList<>();
    Logger logger = Logger.getLogger("com.github.benmanes.caffeine.cache.LocalAsyncCache");
    logger.setFilter(record -> messages.add(record.getMessage()));
    try {
      assertThatThrownBy(() -> packs.readRange(pack, 0, 3)).isInstanceOf(IOException.class);
      bucket.writeBytes(new BucketFiles(bucket).getKey(pack), content);

      waitUntil(() -> isReadable(packs, pack));
      assertThat(messages).isEmpty();
    } finally {
      logger.setFilter(null);
    }
  }

  private static boolean isReadable(BucketPacks packs, SealedFile pack) {
    try {
      return packs.readRange(pack, 2, 1)[0] == 3;
    } catch (IOException _) {
      return false;
    }
  }
}
