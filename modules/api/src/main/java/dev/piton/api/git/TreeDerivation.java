package dev.piton.api.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.DirectoryCursor;
import dev.piton.model.GitCommitId;
import dev.piton.model.GitContentRule;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitIdList;
import dev.piton.model.git.GitMapping;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives the ids of trees and blobs, each from its content alone. It works shard by shard, so its
 * memory depends on neither the width nor the number of directories. Not thread-safe.
 */
final class TreeDerivation {
  /** Consecutive changesets mostly edit the same directories. */
  private static final int MAX_CACHED_BYTES = 4 << 20;

  private static final int MAX_REBUILT_ENTRY_COUNT = 4096;

  /** An entry whose object, and everything under it, is recorded. */
  private record Derived(GitTreeEntry entry, boolean isRejected) {}

  /** A tree object. {@code entries} is null if it has shards, or no known id list. */
  private record Listing(Tree tree, @Nullable List<Derived> entries) {
    long estimateHeapBytes() {
      return tree.estimateHeapBytes() * (entries == null ? 1L : 2L);
    }
  }

  private record BaseEntry(TreeValue value, @Nullable Derived derived) {}

  /** A directory that is being derived. It holds no tree while one of its children is. */
  private static final class Frame {
    final TreeId id;
    final @Nullable TreeId base;
    final DirectoryCursor cursor;

    /** The shard of entries, or the whole tree, whose children are being derived. */
    @Nullable TreeId shard;

    int entryIndex;

    /** Null until a shard needs it. */
    @Nullable Boolean isBaseDerived;

    Frame(TreeId id, @Nullable TreeId base, TreeSource trees) {
      this.id = id;
      this.base = Tree.EMPTY_ID.equals(base) ? null : base;
      this.cursor = new DirectoryCursor(trees, id);
    }
  }

  private final Repository repository;
  private final GitRecords records;
  private final LinkedHashMap<TreeId, Listing> recentListings = new LinkedHashMap<>(64, 1, true);
  private long cachedBytes;

  /** The entries of rebuilt lists, which versions of one directory mostly share. */
  private final Map<Tree.Entry, Derived> rebuiltEntries = new HashMap<>();

  TreeDerivation(Repository repository, GitRecords records) {
    this.repository = repository;
    this.records = records;
  }

  GitId deriveRoot(Changeset changeset) {
    return deriveDirectory(
        changeset.root(), repository.readChangeset(requireNonNull(changeset.parent())).root());
  }

  long countEntries(TreeId id) {
    return readTree(id).countEntries();
  }

  /** Returns the entries of the directory {@code id}, and derives whatever they lack. */
  List<GitTreeEntry> readEntries(TreeId id) {
    List<GitTreeEntry> entries = new ArrayList<>();
    addEntries(id, entries);
    return entries;
  }

  private void addEntries(TreeId id, List<GitTreeEntry> entries) {
    Listing listing = loadListing(id, true);
    if (listing.tree().hasShards()) {
      for (Tree.Member member : listing.tree().members()) {
        addEntries(((Tree.Shard) member).value().id(), entries);
      }
    } else {
      (listing.entries() != null ? listing.entries() : rebuildEntries(listing.tree()))
          .forEach(derived -> entries.add(derived.entry()));
    }
  }

  /**
   * Returns the list of a tree without shards, which may itself be a shard. One that has no record,
   * as after sealing, is built from the records of its entries and is not recorded.
   */
  GitIdList deriveIdList(TreeId id) {
    GitIdList list = records.findIdList(id);
    if (list != null) {
      return list;
    }
    checkNotCancelled();
    Tree tree = repository.readTreeOnce(id);
    if (tree.hasShards()) {
      throw PitonException.notFound(id.describe() + " has shards, and so no id list");
    }
    return toIdList(rebuildEntries(tree));
  }

  private List<Derived> rebuildEntries(Tree tree) {
    if (rebuiltEntries.size() > MAX_REBUILT_ENTRY_COUNT) {
      rebuiltEntries.clear();
    }
    return tree.members().stream()
        .map(member -> rebuiltEntries.computeIfAbsent((Tree.Entry) member, this::deriveEntry))
        .toList();
  }

  /** Returns the entry of a {@code value} that is not a directory. */
  GitTreeEntry deriveFile(String name, TreeValue value) {
    return deriveEntry(new Tree.Entry(name, value)).entry();
  }

  /**
   * {@code base} is a directory with similar entries, which only saves reads. A path may have 2,048
   * components, so the walk has its own stack.
   */
  GitId deriveDirectory(TreeId id, @Nullable TreeId base) {
    GitId result = records.findTreeId(id);
    if (result != null) {
      return result;
    }
    Deque<Frame> stack = new ArrayDeque<>();
    stack.push(openFrame(id, base));
    while (!stack.isEmpty()) {
      checkNotCancelled();
      Frame frame = stack.getFirst();
      TreeId shard = frame.shard;
      if (shard == null && !selectNextShard(frame)) {
        result = finishDirectory(stack.pop());
      } else if (shard != null) {
        Tree tree = readTree(shard);
        Frame child = findUnderivedChild(frame, tree);
        if (child != null) {
          frame.cursor.releaseTrees();
          stack.push(child);
        } else {
          recordList(shard, tree, frame);
          frame.shard = null;
        }
      }
    }
    return requireNonNull(result);
  }

  private Frame openFrame(TreeId id, @Nullable TreeId base) {
    loadListing(id, false); // A new directory rarely has a list, so this saves that lookup.
    return new Frame(id, base, this::readTree);
  }

  /** Returns false once everything under the directory is recorded. */
  private boolean selectNextShard(Frame frame) {
    while (frame.cursor.peekMember() instanceof Tree.Shard shard) {
      checkNotCancelled();
      TreeId id = shard.value().id();
      boolean isWhole = id.equals(frame.id);
      if (!isWhole && isInDerivedBase(shard, frame)) {
        frame.cursor.skipMember();
      } else if (shard.entryCount() > Tree.MAX_ENTRY_COUNT) {
        frame.cursor.enterShard(shard);
      } else {
        frame.cursor.skipMember();
        if (isWhole || records.findIdList(id) == null) {
          frame.shard = id;
          frame.entryIndex = 0;
          return true;
        }
      }
    }
    return false;
  }

  private boolean isInDerivedBase(Tree.Shard shard, Frame frame) {
    if (frame.base == null) {
      return false;
    }
    if (frame.isBaseDerived == null) {
      frame.isBaseDerived = records.findTreeId(frame.base) != null;
    }
    TreeId id = frame.base;
    while (frame.isBaseDerived
        && readTree(id).findMember(shard.firstName()) instanceof Tree.Shard other) {
      if (other.entryCount() <= shard.entryCount()) {
        return other.equals(shard);
      }
      id = other.value().id();
    }
    return false;
  }

  private @Nullable Frame findUnderivedChild(Frame frame, Tree tree) {
    while (frame.entryIndex < tree.members().size()) {
      Tree.Member entry = tree.members().get(frame.entryIndex++);
      if (entry.value() instanceof TreeValue.Directory child) {
        BaseEntry base = findBaseEntry(entry, frame);
        if (findUnchanged(entry, base) == null && records.findTreeId(child.id()) == null) {
          TreeValue old = base == null ? null : base.value();
          return openFrame(
              child.id(), old instanceof TreeValue.Directory value ? value.id() : null);
        }
      }
    }
    return null;
  }

  private @Nullable BaseEntry findBaseEntry(Tree.Member entry, Frame frame) {
    for (TreeId id = frame.base; id != null; ) {
      Listing listing = loadListing(id, true);
      int index = listing.tree().findIndex(entry.firstName());
      if (index < 0) {
        break;
      }
      Tree.Member member = listing.tree().members().get(index);
      if (!(member instanceof Tree.Shard shard)) {
        return new BaseEntry(
            member.value(), listing.entries() == null ? null : listing.entries().get(index));
      }
      id = shard.value().id();
    }
    return null;
  }

  private static @Nullable Derived findUnchanged(Tree.Member entry, @Nullable BaseEntry base) {
    return base != null && base.value().equals(entry.value()) ? base.derived() : null;
  }

  private GitId finishDirectory(Frame frame) {
    GitId id =
        readTree(frame.id).hasShards()
            ? new ShardedTreeHasher(
                    this::readTree,
                    shard -> FormattedShard.of(readEntries(shard)),
                    TreeDerivation::checkNotCancelled)
                .hashDirectory(frame.id)
            : GitId.compute(GitType.TREE, GitTreeEntry.formatTree(readEntries(frame.id)));
    records.addDirectory(new GitObject.Directory(id, frame.id));
    return id;
  }

  private void recordList(TreeId id, Tree tree, Frame frame) {
    List<Derived> entries = new ArrayList<>(tree.members().size());
    for (Tree.Member member : tree.members()) {
      Derived unchanged = findUnchanged(member, findBaseEntry(member, frame));
      entries.add(unchanged != null ? unchanged : deriveEntry((Tree.Entry) member));
    }
    records.addIdList(id, toIdList(entries));
    cacheListing(id, new Listing(tree, entries));
  }

  private static GitIdList toIdList(List<Derived> entries) {
    List<GitId> ids = new ArrayList<>(entries.size());
    List<Integer> rejectedIndexes = new ArrayList<>();
    for (Derived derived : entries) {
      if (derived.isRejected()) {
        rejectedIndexes.add(ids.size());
      }
      ids.add(derived.entry().id());
    }
    return GitIdList.of(ids, rejectedIndexes);
  }

  private Derived deriveEntry(Tree.Entry entry) {
    boolean isRejected =
        GitContentRule.findViolation(entry.name(), entry.value(), repository::readObject) != null;
    GitId id =
        switch (entry.value()) {
          case TreeValue.File file -> deriveBlob(file.blob());
          case TreeValue.Directory directory -> deriveDirectory(directory.id(), null);
          case TreeValue.Submodule submodule -> deriveSubmodule(submodule.commit());
        };
    return new Derived(GitTreeEntry.of(entry, id, isRejected), isRejected);
  }

  GitId deriveBlob(BlobRef blob) {
    GitId id = records.findBlobId(blob.id());
    if (id != null) {
      return id;
    }
    checkNotCancelled();
    MessageDigest hasher = GitId.createHasher(GitType.BLOB, blob.sizeBytes());
    if (blob.manifest() == null) {
      hasher.update(repository.readContent(blob.id()));
    } else {
      try (OutputStream output = new DigestOutputStream(OutputStream.nullOutputStream(), hasher)) {
        Blobs.copyRange(repository, blob, 0, blob.sizeBytes(), output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    id = GitId.fromBytes(hasher.digest(), 0);
    records.addBlob(new GitObject.Stored(id, GitType.BLOB, blob));
    return id;
  }

  private GitId deriveSubmodule(GitCommitId commit) {
    GitId id = GitId.findValid(commit);
    if (id == null) {
      byte[] content = GitMapping.formatInvalidSubmodule(commit).getBytes(UTF_8);
      id = GitId.compute(GitType.BLOB, content);
      records.addObject(new GitObject.Inline(id, GitType.BLOB, content));
    }
    return id;
  }

  private Tree readTree(TreeId id) {
    return loadListing(id, true).tree();
  }

  private Listing loadListing(TreeId id, boolean mayHaveList) {
    Listing cached = recentListings.get(id);
    if (cached != null) {
      return cached;
    }
    Tree tree = repository.readTreeOnce(id);
    GitIdList list = mayHaveList && !tree.hasShards() ? records.findIdList(id) : null;
    if (list == null) {
      return cacheListing(id, new Listing(tree, null));
    }
    List<GitTreeEntry> gitEntries = new ArrayList<>(list.getIdCount());
    GitTreeEntry.addEntries(tree, list, gitEntries);
    List<Derived> entries = new ArrayList<>(gitEntries.size());
    for (GitTreeEntry entry : gitEntries) {
      entries.add(new Derived(entry, list.rejectedIndexes().contains(entries.size())));
    }
    return cacheListing(id, new Listing(tree, entries));
  }

  private Listing cacheListing(TreeId id, Listing listing) {
    Listing replaced = recentListings.put(id, listing);
    cachedBytes +=
        listing.estimateHeapBytes() - (replaced == null ? 0 : replaced.estimateHeapBytes());
    while (cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= recentListings.pollFirstEntry().getValue().estimateHeapBytes();
    }
    return listing;
  }

  private static void checkNotCancelled() {
    if (Thread.currentThread().isInterrupted()) {
      throw PitonException.unavailable("the derivation of Git ids was interrupted");
    }
    RequestContext.getCurrent().checkDeadline();
  }
}
