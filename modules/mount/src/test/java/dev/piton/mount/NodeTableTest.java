package dev.piton.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.Digest;
import dev.piton.model.PathHash;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeTableTest {
  private final MemorySegment memory = Arena.ofAuto().allocate(4 << 20, Long.BYTES);

  private static Node createNode(Node.Type type, String name, long parentId) {
    Digest content = Digest.compute("content".getBytes(UTF_8));
    return new Node(type, PathHash.ROOT.resolveChild(name), content, null, 7, parentId);
  }

  @Test
  void sharesFileButNeitherDirectoryNorContentAtAnotherPath() throws IOException {
    NodeTable table = new NodeTable(memory);
    long fileId = table.acquireNode(createNode(Node.Type.FILE, "a", 10));
    assertThat(table.acquireNode(createNode(Node.Type.FILE, "a", 11))).isEqualTo(fileId);
    assertThat(table.acquireNode(createNode(Node.Type.FILE, "b", 10))).isNotEqualTo(fileId);
    assertThat(table.acquireNode(createNode(Node.Type.EXECUTABLE, "a", 10))).isNotEqualTo(fileId);
    assertThat(table.acquireNode(createNode(Node.Type.DIRECTORY, "d", 10)))
        .isNotEqualTo(table.acquireNode(createNode(Node.Type.DIRECTORY, "d", 11)));
  }

  @Test
  void idsKeepTheirMeaningAcrossRestartsAndAreNeverUsedAgain() throws IOException {
    Random random = new Random(1);
    NodeTable table = new NodeTable(memory);
    Map<Node, Long> ids = new HashMap<>();
    Map<Node, Integer> lookupCounts = new HashMap<>();
    Set<Long> usedIds = new HashSet<>();
    for (int step = 0; step < 200_000; step++) {
      Node node = createNode(Node.Type.FILE, "file" + random.nextInt(20_000), 10);
      Long id = ids.get(node);
      if (id == null) {
        id = table.acquireNode(node);
        assertThat(usedIds.add(id)).isTrue();
        ids.put(node, id);
        lookupCounts.put(node, 1);
      } else if (random.nextInt(3) == 0) {
        assertThat(table.acquireNode(node)).isEqualTo(id);
        lookupCounts.merge(node, 1, Integer::sum);
      } else {
        table.forgetNode(id, 1);
        if (lookupCounts.merge(node, -1, Integer::sum) == 0) {
          ids.remove(node);
        }
      }
      assertThat(table.findNode(id)).isEqualTo(ids.containsKey(node) ? node : null);
      if (step % 30_000 == 0) {
        table = new NodeTable(memory);
      }
    }
    assertThat(table.getNodeCount()).isEqualTo(ids.size());
  }

  @Test
  void rejectsTableOfAnotherVersion() {
    memory.set(ValueLayout.JAVA_INT, 0, 99);
    assertThatThrownBy(() -> new NodeTable(memory)).hasMessageContaining("version=99");
  }
}
