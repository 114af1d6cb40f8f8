package dev.piton.consensus.jraft.workaround;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.ElectionPriority;
import com.alipay.sofa.jraft.entity.PeerId;
import org.junit.jupiter.api.Test;

class PrioritiesTest {
  @Test
  void neverClearsTheTextThatAnotherThreadIsAboutToReturn() {
    var serverId = new PeerId("store-0", 1);
    for (int priority : new int[] {ElectionPriority.NotElected, ElectionPriority.Disabled}) {
      Priorities.setPriority(serverId, priority);

      assertThat(serverId.getPriority()).isEqualTo(priority);
      assertThat(PrivateMembers.readField(serverId, "str"))
          .isEqualTo(new PeerId("store-0", 1, 0, priority).toString());
    }
  }
}
