package dev.piton.store.storage;

import java.io.IOException;

/** Where the packs are that a store has dropped. A failure is never the store's damage. */
@FunctionalInterface
public interface EvictedPacks {
  EvictedPacks NONE =
      (_, _, _) -> {
        throw new IOException("this store has no [bucket] in its configuration");
      };

  /** Returns exactly {@code length} unverified bytes, or throws within seconds. */
  byte[] readRange(SealedFile pack, long offset, int length) throws IOException;
}
