package dev.piton.store.archive;

import dev.piton.api.HistoryId;
import dev.piton.api.Policy;
import dev.piton.bucket.Bucket;
import java.io.IOException;

/** Writes the objects of other histories into a test's bucket. */
public final class ArchivedPolicies {
  private ArchivedPolicies() {}

  public static void writePolicy(Bucket bucket, HistoryId id, Policy policy) throws IOException {
    ArchivedHistory history = ArchivedHistory.of(bucket, "later", id);
    history.writeName();
    history.writePolicy(policy);
  }
}
