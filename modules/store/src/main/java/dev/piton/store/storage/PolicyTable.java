package dev.piton.store.storage;

import dev.piton.api.MergeSources;
import dev.piton.api.Policy;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.model.BlobId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.util.Arrays;
import java.util.List;

/**
 * The record of the access policy, and the links by which a redaction covers merged blobs.
 * Thread-safe.
 */
public final class PolicyTable {
  private final Database database;
  private final PolicyHolder applied = new PolicyHolder();

  PolicyTable(Database database) {
    this.database = database;
  }

  /** Returns the policy in memory, which the state machine keeps current. */
  public PolicyHolder getApplied() {
    return applied;
  }

  public Policy readPolicy() {
    byte[] value = database.readValue(Column.MAIN, Keys.POLICY);
    return value == null ? Policy.EMPTY : Policy.CODEC.decode(value);
  }

  /** {@code encoded} is in the form of {@link Policy#CODEC}. */
  public void writePolicy(WriteBuffer buffer, byte[] encoded) {
    buffer.addRecord(Column.MAIN, Keys.POLICY, encoded);
  }

  /** A link outlasts the collection of its merged blob, which a cache may still hold. */
  public void addMergeLinks(WriteBuffer buffer, MergeSources merge) {
    for (BlobId source : merge.sources()) {
      byte[] key =
          new Encoder()
              .writeRaw(Keys.encodeMergeLinkPrefix(source))
              .writeDigest(merge.merged().digest())
              .toByteArray();
      buffer.addRecord(Column.LOOKUPS, key, new byte[0]);
    }
  }

  /** Returns the merged blobs of the conflicts of which {@code source} was an input. */
  public List<BlobId> listMergedBlobs(BlobId source) {
    byte[] prefix = Keys.encodeMergeLinkPrefix(source);
    return RecordStreams.streamRecords(database, Column.LOOKUPS, prefix)
        .map(record ->
            new BlobId(
                new Decoder(Arrays.copyOfRange(record.key(), prefix.length, record.key().length))
                    .readDigest()))
        .toList();
  }
}
