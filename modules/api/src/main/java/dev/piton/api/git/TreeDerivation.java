package dev.piton.api.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.GitCommitId;
import dev.piton.model.GitContentRule;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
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

/** Derives the ids of trees and blobs, each from its content alone. Not thread-safe. */
final class TreeDerivation {
  /** About 3 MB. Consecutive changesets mostly edit the same directories. */
  private static final int MAX_CACHED_ENTRY_COUNT = 8192;

  /** An entry whose object, and everything under it, is recorded. */
  private record Derived(GitTreeEntry entry, boolean isRejected) {}

  /** A tree object. {@code entries} is null if it has shards, or no known id list. */
  private record Listing(Tree tree, @Nullable List<Derived> entries) {}

  private record BaseEntry(TreeValue value, @Nullable Derived derived) {}

  /** A directory to derive. Its objects are loaded when its children are pushed. */
  private record Frame(
      TreeId id,
      @Nullable TreeId base,
      Map<TreeId, Listing> objects,
      Map<String, BaseEntry> baseEntries) {
    Frame(TreeId id, @Nullable TreeId base) {
      this(id, base, new LinkedHashMap<>(), new HashMap<>());
    }
  }

  private final Repository repository;
  private final GitRecords records;
  private final LinkedHashMap<TreeId, Listing> recentListings = new LinkedHashMap<>(64, 1, true);
  private int cachedEntryCount;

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

  /** Returns the entries of the directory {@code id}, and derives whatever they lack. */
  List<GitTreeEntry> readEntries(TreeId id) {
    Map<TreeId, Listing> objects = new LinkedHashMap<>();
    addShards(id, true, objects);
    List<GitTreeEntry> entries = new ArrayList<>();
    for (Listing listing : objects.values()) {
      if (!listing.tree().hasShards()) {
        (listing.entries() != null ? listing.entries() : rebuildEntries(listing.tree()))
            .forEach(derived -> entries.add(derived.entry()));
      }
    }
    return entries;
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
    if (rebuiltEntries.size() > MAX_CACHED_ENTRY_COUNT) {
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
    Deque<Frame> stack = new ArrayDeque<>(List.of(new Frame(id, base)));
    pushChildren(stack.getFirst(), stack);
    while (!stack.isEmpty()) {
      checkNotCancelled();
      Frame frame = stack.getFirst();
      if (!frame.objects().isEmpty()) {
        result = finishDirectory(stack.removeFirst());
      } else if (records.findTreeId(frame.id()) != null) {
        stack.removeFirst();
      } else {
        pushChildren(frame, stack);
      }
    }
    return requireNonNull(result);
  }

  private void pushChildren(Frame frame, Deque<Frame> stack) {
    addShards(frame.id(), false, frame.objects());
    if (frame.base() != null) {
      addBaseEntries(frame.base(), frame.objects(), frame.baseEntries());
    }
    for (Listing listing : frame.objects().values()) {
      if (listing.tree().hasShards() || listing.entries() != null) {
        continue;
      }
      for (Tree.Member entry : listing.tree().members()) {
        if (entry.value() instanceof TreeValue.Directory child
            && findUnchanged(entry, frame) == null) {
          BaseEntry base = frame.baseEntries().get(entry.firstName());
          TreeValue old = base == null ? null : base.value();
          stack.addFirst(
              new Frame(child.id(), old instanceof TreeValue.Directory value ? value.id() : null));
        }
      }
    }
  }

  private static @Nullable Derived findUnchanged(Tree.Member entry, Frame frame) {
    BaseEntry base = frame.baseEntries().get(entry.firstName());
    return base != null && base.value().equals(entry.value()) ? base.derived() : null;
  }

  private GitId finishDirectory(Frame frame) {
    List<GitTreeEntry> entries = new ArrayList<>();
    frame
        .objects()
        .forEach((id, listing) -> {
          if (!listing.tree().hasShards()) {
            (listing.entries() != null ? listing.entries() : recordList(id, listing.tree(), frame))
                .forEach(derived -> entries.add(derived.entry()));
          }
        });
    GitId id = GitId.compute(GitType.TREE, GitTreeEntry.formatTree(entries));
    records.addDirectory(new GitObject.Directory(id, frame.id()));
    return id;
  }

  private List<Derived> recordList(TreeId id, Tree tree, Frame frame) {
    List<Derived> entries = new ArrayList<>(tree.members().size());
    for (Tree.Member member : tree.members()) {
      Derived unchanged = findUnchanged(member, frame);
      entries.add(unchanged != null ? unchanged : deriveEntry((Tree.Entry) member));
    }
    records.addIdList(id, toIdList(entries));
    cacheListing(id, new Listing(tree, entries));
    return entries;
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

  private void addShards(TreeId id, boolean mayHaveList, Map<TreeId, Listing> objects) {
    Listing listing = loadListing(id, mayHaveList);
    objects.put(id, listing);
    if (listing.tree().hasShards()) {
      for (Tree.Member member : listing.tree().members()) {
        addShards(((Tree.Shard) member).value().id(), true, objects);
      }
    }
  }

  /** Skips the shards that {@code newObjects} shares. */
  private void addBaseEntries(
      TreeId id, Map<TreeId, Listing> newObjects, Map<String, BaseEntry> entries) {
    if (newObjects.containsKey(id)) {
      return;
    }
    Listing listing = loadListing(id, true);
    List<Tree.Member> members = listing.tree().members();
    for (int index = 0; index < members.size(); index++) {
      Tree.Member member = members.get(index);
      if (member instanceof Tree.Shard shard) {
        addBaseEntries(shard.value().id(), newObjects, entries);
      } else {
        Derived derived = listing.entries() == null ? null : listing.entries().get(index);
        entries.put(member.firstName(), new BaseEntry(member.value(), derived));
      }
    }
  }

  private Listing loadListing(TreeId id, boolean mayHaveList) {
    Listing cached = recentListings.get(id);
    if (cached != null) {
      return cached;
    }
    Tree tree = repository.readTreeOnce(id);
    GitIdList list = mayHaveList && !tree.hasShards() ? records.findIdList(id) : null;
    if (list == null) {
      return new Listing(tree, null);
    }
    List<GitTreeEntry> gitEntries = new ArrayList<>(list.getIdCount());
    GitTreeEntry.addEntries(tree, list, gitEntries);
    List<Derived> entries = new ArrayList<>(gitEntries.size());
    for (GitTreeEntry entry : gitEntries) {
      entries.add(new Derived(entry, list.rejectedIndexes().contains(entries.size())));
    }
    Listing listing = new Listing(tree, entries);
    cacheListing(id, listing);
    return listing;
  }

  private void cacheListing(TreeId id, Listing listing) {
    if (recentListings.put(id, listing) == null) {
      cachedEntryCount += listing.tree().members().size();
    }
    while (cachedEntryCount > MAX_CACHED_ENTRY_COUNT) {
      cachedEntryCount -= recentListings.pollFirstEntry().getValue().tree().members().size();
    }
  }

  private static void checkNotCancelled() {
    if (Thread.currentThread().isInterrupted()) {
      throw PitonException.unavailable("the derivation of Git ids was interrupted");
    }
    RequestContext.getCurrent().checkDeadline();
  }
}
