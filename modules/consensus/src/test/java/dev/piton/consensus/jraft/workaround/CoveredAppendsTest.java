package dev.piton.consensus.jraft.workaround;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import dev.piton.consensus.storage.LogPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoveredAppendsTest {
  private static final String DATA = "abcdefgh";

  /** Entry N has term (N + 1) / 2, and the Nth letter as its data. */
  private static AppendEntriesRequest createAppend(int previousIndex, int lastIndex) {
    var request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("")
            .setServerId("")
            .setPeerId("")
            .setTerm(9)
            .setCommittedIndex(0)
            .setPrevLogIndex(previousIndex)
            .setPrevLogTerm((previousIndex + 1) / 2)
            .setData(ByteString.copyFromUtf8(DATA.substring(previousIndex, lastIndex)));
    for (int index = previousIndex + 1; index <= lastIndex; index++) {
      request.addEntries(
          EntryMeta.newBuilder()
              .setType(EntryType.ENTRY_TYPE_DATA)
              .setTerm((index + 1) / 2)
              .setDataLen(1));
    }
    return request.build();
  }

  @Test
  void keepsExactlyTheEntriesAfterTheSnapshot() {
    for (int previousIndex = 0; previousIndex <= DATA.length(); previousIndex++) {
      for (int lastIndex = previousIndex; lastIndex <= DATA.length(); lastIndex++) {
        AppendEntriesRequest expected =
            previousIndex < 5 && lastIndex <= 5
                ? createAppend(0, 0).toBuilder().clearData().build()
                : createAppend(Math.max(5, previousIndex), lastIndex);

        assertThat(
                CoveredAppends.dropCoveredEntries(
                    createAppend(previousIndex, lastIndex), new LogPosition(3, 5)))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void neverAcknowledgesAnotherHistory() {
    for (AppendEntriesRequest request :
        List.of(createAppend(2, 3), createAppend(3, 3), createAppend(2, 8))) {
      LogPosition restoredSnapshot = new LogPosition(1, 5);

      assertThat(CoveredAppends.contradictsSnapshot(request, restoredSnapshot)).isTrue();
      assertThat(CoveredAppends.dropCoveredEntries(request, restoredSnapshot)).isEqualTo(request);
    }
  }
}
