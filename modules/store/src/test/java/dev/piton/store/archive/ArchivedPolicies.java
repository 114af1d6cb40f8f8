package dev.piton.store.archive;

import dev.piton.api.HistoryId;
import dev.piton.api.Policy;
import dev.piton.bucket.Bucket;
import java.io.IOException;

/** Writes the objects of other histories into a test's bucket. */
public final class ArchivedPolicies {
  private ArchivedPolicies() {}

  public static void writePolicy(Bucket bucket, HistoryId id, Policy policy) throws IOException {
    writePolicy(bucket, "later", id, policy);
  }

  public static void writePolicy(Bucket bucket, String epoch, HistoryId id, Policy policy)
      throws IOException {
    ArchivedHistory history = ArchivedHistory.of(bucket, epoch, id);
    history.writeName();
    history.writePolicy(policy);
  }
}
