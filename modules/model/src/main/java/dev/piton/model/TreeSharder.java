package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Builds the canonical tree of a directory's entries, which depends on those entries alone.
 *
 * <p>At most {@link Tree#MAX_ENTRY_COUNT} entries are one tree. A larger set is a radix node on the
 * first byte at which its names differ (a name's end counts as 0): the set is halved at its first
 * differing bit until each part fits in one tree or agrees on that byte, and each part is a shard.
 * A node therefore has at most 256 shards whatever the names are, and order is kept. A shard that
 * no edit reaches is reused without being read.
 */
final class TreeSharder {
  private final TreeSource source;
  private final TreeSink sink;

  TreeSharder(TreeSource source, TreeSink sink) {
    this.source = source;
    this.sink = sink;
  }

  /** Returns the tree of {@code members}: sorted entries and existing shards, in any mix. */
  TreeValue.Directory buildDirectory(List<Tree.Member> members) {
    if (members.size() == 1 && members.getFirst() instanceof Tree.Shard shard) {
      return shard.value();
    }
    List<Tree.Member> children = new ArrayList<>(members.size());
    if (countEntries(members) <= Tree.MAX_ENTRY_COUNT) {
      members.forEach(member -> children.addAll(expandMember(member)));
    } else {
      partitionMembers(members, findCriticalBit(members) / Byte.SIZE, children);
    }
    return emitTree(Tree.createEncoded(children));
  }

  /** {@code tree} must be canonical. */
  TreeValue.Directory emitTree(Tree tree) {
    StoredObject object = tree.toObject();
    sink.acceptTree(object, tree);
    return tree.toDirectory((TreeId) object.id());
  }

  private void partitionMembers(
      List<Tree.Member> members, int byteIndex, List<Tree.Member> shards) {
    long entryCount = countEntries(members);
    if (entryCount <= Tree.MAX_ENTRY_COUNT || findCriticalBit(members) / Byte.SIZE > byteIndex) {
      shards.add(
          new Tree.Shard(
              members.getFirst().firstName(),
              members.getLast().lastName(),
              entryCount,
              buildDirectory(members)));
      return;
    }
    int bitIndex = findCriticalBit(members);
    List<Tree.Member> lower = new ArrayList<>();
    List<Tree.Member> upper = new ArrayList<>();
    members.forEach(member -> splitMember(member, bitIndex, lower, upper));
    partitionMembers(lower, byteIndex, shards);
    partitionMembers(upper, byteIndex, shards);
  }

  private void splitMember(
      Tree.Member member, int bitIndex, List<Tree.Member> lower, List<Tree.Member> upper) {
    if (isBitSet(member.firstName(), bitIndex)) {
      upper.add(member);
    } else if (member instanceof Tree.Entry || !isBitSet(member.lastName(), bitIndex)) {
      lower.add(member);
    } else {
      expandMember(member).forEach(child -> splitMember(child, bitIndex, lower, upper));
    }
  }

  private List<Tree.Member> expandMember(Tree.Member member) {
    return member instanceof Tree.Shard shard
        ? source.readTree(shard.value().id()).members()
        : List.of(member);
  }

  private static long countEntries(List<Tree.Member> members) {
    long entryCount = 0;
    for (Tree.Member member : members) {
      entryCount += member.entryCount();
    }
    return entryCount;
  }

  /** Returns the index of the first bit at which the names of two or more sorted entries differ. */
  private static int findCriticalBit(List<Tree.Member> members) {
    byte[] first = members.getFirst().firstName().getBytes(UTF_8);
    byte[] last = members.getLast().lastName().getBytes(UTF_8);
    int byteIndex = Arrays.mismatch(first, last);
    int difference = getByte(first, byteIndex) ^ getByte(last, byteIndex);
    return byteIndex * Byte.SIZE
        + Integer.numberOfLeadingZeros(difference)
        - (Integer.SIZE - Byte.SIZE);
  }

  private static boolean isBitSet(String name, int bitIndex) {
    return (getByte(name.getBytes(UTF_8), bitIndex / Byte.SIZE) & (0x80 >> (bitIndex % Byte.SIZE)))
        != 0;
  }

  private static int getByte(byte[] name, int index) {
    return index < name.length ? name[index] & 0xff : 0;
  }
}
