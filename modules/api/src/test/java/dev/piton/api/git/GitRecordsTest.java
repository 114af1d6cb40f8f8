package dev.piton.api.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.git.GitId;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GitRecordsTest implements GitRecords.Table {
  private final Map<ByteBuffer, byte[]> values = new HashMap<>();

  @Test
  void everyPrefixOfAWriteHasTheCommitsOfItsWatermark() {
    GitRecords records = new GitRecords(this);
    for (long sequence = 1; sequence <= 3; sequence++) {
      records.addCommit(
          createId(sequence), new GitRecords.Commit(GitId.ZERO, GitId.ZERO, null, false, sequence));
      records.setMainWatermark(sequence);
    }

    records.flush();

    assertThat(new GitRecords(this).readMainWatermark()).isEqualTo(3);
  }

  @Override
  public byte @Nullable [] readValue(byte[] key) {
    return values.get(ByteBuffer.wrap(key));
  }

  @Override
  public void writeValues(Map<ByteBuffer, byte[]> newValues) {
    newValues.forEach((key, value) -> {
      values.put(key, value);
      GitRecords reader = new GitRecords(this);
      long sequence = reader.readMainWatermark();
      assertThat(sequence == 0 || reader.findCommit(createId(sequence)) != null).isTrue();
    });
  }

  private static ChangesetId createId(long sequence) {
    return new ChangesetId(Digest.compute(new byte[] {(byte) sequence}));
  }
}
