package dev.piton.merge;

import dev.piton.model.BlobRef;
import dev.piton.model.TreeValue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The blobs that a merge reads and produces, of which some may be outside the repository. */
public interface MergeContent {
  /** The reader is called in {@code order}, possibly skipping some values. */
  Function<BlobRef, byte[]> openReader(Stream<@Nullable TreeValue> order);

  /** Keeps merged content for the consumer of the result. */
  BlobRef storeContent(byte[] content);

  /** As {@link #storeContent}, for the merge of the texts of {@code inputs}. */
  default BlobRef storeMerge(byte[] content, FileMerge inputs, boolean isConflict) {
    return storeContent(content);
  }
}
