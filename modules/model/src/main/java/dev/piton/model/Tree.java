package dev.piton.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One object of a directory. Its members are sorted by name and are either at most {@link
 * #MAX_ENTRY_COUNT} entries, or the shards that {@link TreeSharder} defines for a wider directory.
 * Immutable, and equal to any tree with the same members.
 */
public final class Tree {
  public static final int MAX_ENTRY_COUNT = 64;
  public static final Tree EMPTY = new Tree(List.of());
  public static final TreeId EMPTY_ID = (TreeId) EMPTY.toObject().id();

  static final int VERSION = 1;

  private static final int NAMELESS_MEMBER_HEAP_BYTES = 192;
  private static final int MIN_MEMBER_HEAP_BYTES = 256;

  /** A contiguous range of a directory's names. */
  public sealed interface Member {
    String firstName();

    String lastName();

    long entryCount();

    TreeValue value();
  }

  /** One name in a directory. */
  public record Entry(String name, TreeValue value) implements Member {
    public Entry {
      RepositoryPath.checkName(name);
    }

    @Override
    public String firstName() {
      return name;
    }

    @Override
    public String lastName() {
      return name;
    }

    @Override
    public long entryCount() {
      return 1;
    }
  }

  /**
   * A range of entries, stored as the tree that a directory of exactly those entries would have.
   */
  public record Shard(String firstName, String lastName, long entryCount, TreeValue.Directory value)
      implements Member {}

  private final List<Member> members;

  /** Kept by the trees that an edit creates, since the next edit is likely to replace them. */
  private final @Nullable TreeEncoding encoding;

  public Tree(List<Member> members) {
    this(members, null);
  }

  private Tree(List<Member> members, @Nullable TreeEncoding encoding) {
    this.members = List.copyOf(members);
    this.encoding = encoding;
  }

  static Tree createEncoded(List<Member> members) {
    return new Tree(members, TreeEncoding.encodeMembers(members));
  }

  public List<Member> members() {
    return members;
  }

  /** Returns the number of entries, with those of the shards. */
  public long countEntries() {
    long entryCount = 0;
    for (Member member : members) {
      entryCount += member.entryCount();
    }
    return entryCount;
  }

  /** Returns about how much heap this parsed tree takes, with its names. */
  public int estimateHeapBytes() {
    int sizeBytes = MIN_MEMBER_HEAP_BYTES;
    for (Member member : members) {
      int nameLength =
          member.firstName().length() + (member instanceof Shard ? member.lastName().length() : 0);
      sizeBytes += Math.max(MIN_MEMBER_HEAP_BYTES, NAMELESS_MEMBER_HEAP_BYTES + 2 * nameLength);
    }
    return sizeBytes;
  }

  /** Returns whether the members are shards, and not entries. */
  public boolean hasShards() {
    return !members.isEmpty() && members.getFirst() instanceof Shard;
  }

  /** Returns this tree with another value for {@code name}, or null unless it has such an entry. */
  @Nullable Tree replaceValue(String name, TreeValue value) {
    int index = findIndex(name);
    if (index < 0 || !(members.get(index) instanceof Entry oldEntry)) {
      return null;
    }
    Entry entry = new Entry(oldEntry.name(), value);
    List<Member> newMembers = new ArrayList<>(members);
    newMembers.set(index, entry);
    return encoding == null
        ? createEncoded(newMembers)
        : new Tree(newMembers, encoding.replaceEntry(index, oldEntry.value(), entry));
  }

  /** Returns the member whose range includes {@code name}, or null. */
  public @Nullable Member findMember(String name) {
    int index = findIndex(name);
    return index < 0 ? null : members.get(index);
  }

  /** Returns the index of the member whose range includes {@code name}, or -1. */
  public int findIndex(String name) {
    int low = 0;
    int high = members.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Member member = members.get(middle);
      if (Utf8.compare(name, member.firstName()) < 0) {
        high = middle - 1;
      } else if (Utf8.compare(name, member.lastName()) > 0) {
        low = middle + 1;
      } else {
        return middle;
      }
    }
    return -1;
  }

  /** Returns this tree, whose id is {@code id}, as a directory value with its totals. */
  public TreeValue.Directory toDirectory(TreeId id) {
    return encoding != null ? encoding.toDirectory(id) : TreeValue.Directory.of(id, members);
  }

  public StoredObject toObject() {
    return (encoding != null ? encoding : TreeEncoding.encodeMembers(members)).toObject();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Tree tree && members.equals(tree.members);
  }

  @Override
  public int hashCode() {
    return members.hashCode();
  }

  @Override
  public String toString() {
    return "Tree" + members;
  }

  /** Verifies and parses {@code object}. Illegal, repeated or unsorted names are corrupt data. */
  public static Tree decode(StoredObject object) {
    return Decoder.decodeAll(object.decode(), Tree::readFrom);
  }

  private static Tree readFrom(Decoder decoder) {
    decoder.readVersion("tree", VERSION);
    boolean isSharded = decoder.readBoolean();
    List<Member> members =
        decoder.readList(
            isSharded
                ? Tree::readShard
                : input -> new Entry(input.readString(), TreeValue.readFrom(input)));
    Decoder.check(
        isSharded ? members.size() >= 2 : members.size() <= MAX_ENTRY_COUNT,
        "a tree's member count is out of range");
    for (int index = 1; index < members.size(); index++) {
      Decoder.check(
          Utf8.compare(members.get(index - 1).lastName(), members.get(index).firstName()) < 0,
          "a tree's names are not strictly ascending");
    }
    return new Tree(members);
  }

  private static Member readShard(Decoder decoder) {
    String firstName = decoder.readString();
    String lastName = decoder.readString();
    RepositoryPath.checkName(firstName);
    RepositoryPath.checkName(lastName);
    long entryCount = decoder.readVarint();
    if (TreeValue.readFrom(decoder) instanceof TreeValue.Directory value
        && Utf8.compare(firstName, lastName) <= 0) {
      return new Shard(firstName, lastName, entryCount, value);
    }
    throw new CorruptDataException("a shard is not a directory value with an ascending name range");
  }
}
