package dev.piton.query.merge;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.TreeValue;
import dev.piton.query.read.BlobPrefetcher;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The content of merges that only answer a question, and so upload nothing. Not thread-safe. */
final class ScratchContent implements MergeContent {
  private final Repository repository;
  private final Map<BlobId, byte[]> blobs;
  private final boolean keepsWrites;
  private long keptBytes;

  ScratchContent(Repository repository) {
    this(repository, new HashMap<>(), true);
  }

  private ScratchContent(Repository repository, Map<BlobId, byte[]> blobs, boolean keepsWrites) {
    this.repository = repository;
    this.blobs = blobs;
    this.keepsWrites = keepsWrites;
  }

  /** Returns a view that computes only the ids of merged content. */
  MergeContent discardWrites() {
    return new ScratchContent(repository, blobs, false);
  }

  @Override
  public Function<BlobRef, byte[]> openReader(Stream<@Nullable TreeValue> order) {
    BlobPrefetcher stored =
        new BlobPrefetcher(
            repository,
            order.filter(value ->
                value instanceof TreeValue.File file && !blobs.containsKey(file.blob().id())));
    return blob ->
        Objects.requireNonNullElseGet(blobs.get(blob.id()), () -> stored.readBytes(blob));
  }

  @Override
  public BlobRef storeContent(byte[] content) {
    BlobRef blob = BlobWriter.writeBlob(content, _ -> {});
    if (keepsWrites && blobs.put(blob.id(), content) == null) {
      keptBytes += content.length;
      RequestContext.getCurrent().holdMemory(keptBytes);
    }
    return blob;
  }
}
