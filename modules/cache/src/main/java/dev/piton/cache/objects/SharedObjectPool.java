package dev.piton.cache.objects;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.util.Arrays;

/**
 * Lets many caches in one process share one verified copy of each object. It never serves a lookup:
 * a cache still receives every object that it misses, and the received bytes are compared with the
 * verified copy instead of being decompressed and hashed again. An entry lasts only while something
 * else refers to it. Thread-safe.
 */
public final class SharedObjectPool {
  private final Cache<ObjectId, CachedObject> objects =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  /** Equivalent to {@link CachedObject#verify}. */
  public CachedObject verifyObject(StoredObject object) {
    // {@code getIfPresentQuietly} takes no lock and writes to no buffer.
    CachedObject shared = objects.policy().getIfPresentQuietly(object.id());
    if (shared != null && Arrays.equals(shared.object().encoded(), object.encoded())) {
      return shared;
    }
    CachedObject verified = CachedObject.verify(object);
    objects.put(object.id(), verified);
    return verified;
  }
}
