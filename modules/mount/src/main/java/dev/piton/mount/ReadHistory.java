package dev.piton.mount;

import dev.piton.api.ObjectSource;
import dev.piton.api.Want;
import dev.piton.model.PathHash;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Remembers the paths that the host's jobs have read, and fetches their new versions for the next
 * job. The cache has everything else that those jobs read. Thread-safe.
 */
final class ReadHistory {
  private static final int BIT_COUNT = 1 << 24;
  private static final int MAX_OBJECT_COUNT = 8192;
  private static final long MAX_CONTENT_BYTES = 32 << 20;

  /** A directory, or one of its shards, in two versions. */
  private record Difference(PathHash path, TreeId tree, TreeId base) {}

  /** One bit for each path. A collision or a lost update only changes what is fetched ahead. */
  private final long[] bits = new long[BIT_COUNT / Long.SIZE];

  void recordRead(PathHash path) {
    int index = (int) path.low() & (BIT_COUNT - 1);
    bits[index / Long.SIZE] |= 1L << index;
  }

  private boolean wasRead(PathHash path) {
    int index = (int) path.low() & (BIT_COUNT - 1);
    return (bits[index / Long.SIZE] & 1L << index) != 0;
  }

  /** Takes one round trip for each level of directories. */
  void fetchDifferences(ObjectSource objects, TreeId tree, TreeId base) {
    Batch batch = new Batch();
    batch.addDifference(new Difference(PathHash.ROOT, tree, base));
    int objectCount = 0;
    long contentBytes = 0;
    while (!batch.wants.isEmpty()) {
      objectCount += batch.wants.size();
      contentBytes += batch.contentBytes;
      if (objectCount > MAX_OBJECT_COUNT || contentBytes > MAX_CONTENT_BYTES) {
        return;
      }
      objects.loadAhead(batch.wants);
      Batch next = new Batch();
      batch.differences.forEach(difference -> compareTrees(objects, difference, next));
      batch = next;
    }
  }

  private void compareTrees(ObjectSource objects, Difference difference, Batch next) {
    Tree base = objects.readTree(difference.base());
    for (Tree.Member member : objects.readTree(difference.tree()).members()) {
      Tree.Member baseMember = base.findMember(member.firstName());
      if (baseMember != null && baseMember.value().equals(member.value())) {
        continue;
      }
      PathHash path =
          member instanceof Tree.Entry entry
              ? difference.path().resolveChild(entry.name())
              : difference.path();
      if (member.value() instanceof TreeValue.File file && (baseMember == null || wasRead(path))) {
        next.wants.add(new Want.Single(file.blob().getFirstObject()));
        next.contentBytes += file.blob().manifest() == null ? file.sizeBytes() : 0;
      } else if (member.value() instanceof TreeValue.Directory directory
          && baseMember != null
          && baseMember.value() instanceof TreeValue.Directory baseDirectory
          && wasRead(path)) {
        next.addDifference(new Difference(path, directory.id(), baseDirectory.id()));
      }
    }
  }

  private static final class Batch {
    final List<Difference> differences = new ArrayList<>();
    final List<Want> wants = new ArrayList<>();
    long contentBytes;

    void addDifference(Difference difference) {
      differences.add(difference);
      wants.add(new Want.Single(difference.tree()));
      wants.add(new Want.Single(difference.base()));
    }
  }
}
