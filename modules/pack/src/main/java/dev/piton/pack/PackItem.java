package dev.piton.pack;

import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import java.util.Comparator;

/**
 * An object with its position in history, which decides its neighbors in a pack.
 *
 * @param path of the file or directory; for a shard, of its first entry
 * @param chunkIndex the position of a chunk in its file, and otherwise 0
 */
public record PackItem(ObjectId id, RepositoryPath path, int chunkIndex, long sequence) {
  /** Makes the versions of one file adjacent, newest first, so that they compress together. */
  public static final Comparator<PackItem> ORDER =
      Comparator.comparing((PackItem item) -> item.id().kind())
          .thenComparing(PackItem::path)
          .thenComparingInt(PackItem::chunkIndex)
          .thenComparing(Comparator.comparingLong(PackItem::sequence).reversed());
}
