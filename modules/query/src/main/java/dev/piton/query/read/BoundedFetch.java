package dev.piton.query.read;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects as much of a fetch as fits a bound, and charges it to the request. Not thread-safe. */
final class BoundedFetch implements Consumer<StoredObject> {
  private static final int OBJECT_BYTES = 192;

  /** Ends a fetch from within its sink. */
  private static final class BoundReachedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BoundReachedException() {
      super(null, null, false, false);
    }
  }

  private final RequestContext context = RequestContext.getCurrent();
  private final List<StoredObject> objects = new ArrayList<>();
  private final long minCount;
  private final long maxBytes;
  private long sizeBytes;

  private BoundedFetch(long minCount, long maxBytes) {
    this.minCount = minCount;
    this.maxBytes = maxBytes;
  }

  /** Stops after {@code minCount} objects once they amount to {@code maxBytes}, uncompressed. */
  static BoundedFetch fetchPrefix(
      Repository repository, List<Want> wants, long minCount, long maxBytes) {
    BoundedFetch fetch = new BoundedFetch(minCount, maxBytes);
    try {
      if (wants.stream().anyMatch(Want.Walk.class::isInstance)) {
        repository.fetch(wants, fetch); // The objects of a walk are looked up by id.
      } else if (!wants.isEmpty()) {
        Walker.fetchInOrder(repository, wants, fetch);
      }
    } catch (BoundReachedException _) {
      // The caller asks for the rest later.
    }
    return fetch;
  }

  @Override
  public void accept(StoredObject object) {
    if (objects.size() >= minCount && sizeBytes >= maxBytes) {
      throw new BoundReachedException();
    }
    objects.add(object);
    sizeBytes += OBJECT_BYTES + object.getSizeBytes();
    context.holdMemory(sizeBytes);
  }

  List<StoredObject> getObjects() {
    return objects;
  }

  long getSizeBytes() {
    return sizeBytes;
  }
}
