package dev.piton.store.storage;

import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.pack.PackItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Passes on the ids of items in sorted runs, each without repeats. It counts its memory in bytes,
 * since a path may be twenty times the size of its item. Not thread-safe.
 */
final class PackItemBuffer {
  static final long DEFAULT_MAX_BYTES = Math.min(800L << 20, Runtime.getRuntime().maxMemory() / 5);

  private static final int ITEM_BYTES = 200;
  private static final int PATH_OVERHEAD_BYTES = 96;

  /** A longer path is sorted by its start and a hash, which keeps its versions adjacent. */
  private static final int MAX_PATH_LENGTH = 256;

  private static final int KEPT_PREFIX_LENGTH = 64;

  private final long maxBytes;
  private final Consumer<List<ObjectId>> sink;
  private final Map<ObjectId, PackItem> items = new HashMap<>();
  private final Map<RepositoryPath, RepositoryPath> sharedPaths = new HashMap<>();
  private long heapBytes;

  PackItemBuffer(long maxBytes, Consumer<List<ObjectId>> sink) {
    this.maxBytes = maxBytes;
    this.sink = sink;
  }

  void addItem(PackItem item) {
    if (items.containsKey(item.id())) {
      return;
    }
    RepositoryPath path =
        sharedPaths.computeIfAbsent(
            shortenPath(item.path()),
            key -> {
              heapBytes += PATH_OVERHEAD_BYTES + key.toString().length() * (isAscii(key) ? 1L : 2L);
              return key;
            });
    items.put(item.id(), new PackItem(item.id(), path, item.chunkIndex(), item.sequence()));
    heapBytes += ITEM_BYTES;
    if (heapBytes >= maxBytes) {
      flush();
    }
  }

  /** Passes on the remaining items, in {@link PackItem#ORDER}. */
  void flush() {
    sharedPaths.clear();
    List<ObjectId> ids =
        items.values().stream()
            .sorted(PackItem.ORDER.thenComparingLong(item -> item.id().digest().word0()))
            .map(PackItem::id)
            .toList();
    items.clear();
    heapBytes = 0;
    if (!ids.isEmpty()) {
      sink.accept(ids);
    }
  }

  private static boolean isAscii(RepositoryPath path) {
    return path.toString().chars().allMatch(character -> character < 0x80);
  }

  private static RepositoryPath shortenPath(RepositoryPath path) {
    String text = path.toString();
    if (text.length() <= MAX_PATH_LENGTH) {
      return path;
    }
    // The first component has at most 255 bytes, so it always ends within the limit.
    int prefixLength = Math.max(text.indexOf('/'), text.lastIndexOf('/', KEPT_PREFIX_LENGTH));
    return RepositoryPath.of(
        text.substring(0, prefixLength)
            + '/'
            + Integer.toHexString(text.hashCode())
            + '-'
            + text.length());
  }
}
