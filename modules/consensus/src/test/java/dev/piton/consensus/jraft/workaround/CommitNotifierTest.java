package dev.piton.consensus.jraft.workaround;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitNotifierTest {
  /** Follows an append of entry 11 in term 2, sent when entry 10 was committed. */
  private static final AppendEntriesRequest NOTICE =
      CommitNotifier.createNotice(
          AppendEntriesRequest.newBuilder()
              .setGroupId("group")
              .setServerId("leader:1")
              .setPeerId("follower:1")
              .setTerm(2)
              .setPrevLogTerm(1)
              .setPrevLogIndex(10)
              .setCommittedIndex(10)
              .addEntries(EntryMeta.newBuilder().setTerm(2).setType(EntryType.ENTRY_TYPE_NO_OP))
              .build());

  private final List<AppendEntriesRequest> sent = new ArrayList<>();
  private final CommitNotifier notifier = new CommitNotifier((_, notice) -> sent.add(notice));

  @Test
  void announcesCommitOnceAndNotPastAcknowledgedEntry() {
    notifier.recordAcknowledgement("follower", NOTICE);
    assertThat(sent).isEmpty();

    notifier.recordCommit(2, 12);
    notifier.recordCommit(2, 13);

    assertThat(sent).containsExactly(NOTICE.toBuilder().setCommittedIndex(11).build());
    assertThat(NOTICE.getEntriesCount()).isZero();
    assertThat(NOTICE.getPrevLogIndex()).isEqualTo(11);
    assertThat(NOTICE.getPrevLogTerm()).isEqualTo(2);
  }

  @Test
  void announcesNoCommitOfAnotherTerm() {
    notifier.recordCommit(3, 12);
    notifier.recordAcknowledgement("follower", NOTICE);

    assertThat(sent).isEmpty();
  }
}
