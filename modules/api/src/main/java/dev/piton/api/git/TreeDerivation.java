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
record TreeDerivation(Repository repository, GitRecords records) {
  private record BaseEntry(TreeValue value, GitId id) {}

  /** A directory to derive. Its objects are loaded when its children are pushed. */
  private record Frame(
      TreeId id,
      @Nullable TreeId base,
      Map<TreeId, Tree> objects,
      Map<String, BaseEntry> baseEntries) {
    Frame(TreeId id, @Nullable TreeId base) {
      this(id, base, new LinkedHashMap<>(), new HashMap<>());
    }
  }

  GitId deriveRoot(Changeset changeset) {
    return deriveDirectory(
        changeset.root(), repository.readChangeset(requireNonNull(changeset.parent())).root());
  }

  /** Returns the entries of the directory {@code id}, and derives whatever they lack. */
  List<GitTreeEntry> readEntries(TreeId id) {
    Map<TreeId, Tree> objects = new LinkedHashMap<>();
    addShards(id, objects);
    List<GitTreeEntry> entries = new ArrayList<>();
    objects.forEach((shardId, tree) -> {
      if (!tree.hasShards()) {
        GitTreeEntry.addEntries(tree, deriveIdList(shardId), entries);
      }
    });
    return entries;
  }

  /** Returns the list of a tree without shards, which may itself be a shard. */
  GitIdList deriveIdList(TreeId id) {
    GitIdList list = records.findIdList(id);
    if (list != null) {
      return list;
    }
    Tree tree = readTree(id);
    if (tree.hasShards()) {
      throw PitonException.notFound(id.describe() + " has shards, and so no id list");
    }
    for (Tree.Member entry : tree.members()) {
      if (entry.value() instanceof TreeValue.Directory child) {
        deriveDirectory(child.id(), null);
      }
    }
    return deriveIdList(id, tree, Map.of());
  }

  /** Returns the entry of a {@code value} that is not a directory. */
  GitTreeEntry deriveFile(String name, TreeValue value) {
    return GitTreeEntry.of(
        new Tree.Entry(name, value), deriveValue(value, null), isRejected(name, value));
  }

  private boolean isRejected(String name, TreeValue value) {
    return GitContentRule.findViolation(name, value, repository::readObject) != null;
  }

  /**
   * {@code base} is a directory with similar entries, which only saves reads. A path may have 2,048
   * components, so the walk has its own stack.
   */
  GitId deriveDirectory(TreeId id, @Nullable TreeId base) {
    Deque<Frame> stack = new ArrayDeque<>(List.of(new Frame(id, base)));
    while (!stack.isEmpty()) {
      checkNotCancelled();
      Frame frame = stack.getFirst();
      if (!frame.objects().isEmpty()) {
        finishDirectory(stack.removeFirst());
      } else if (records.findTreeId(frame.id()) != null) {
        stack.removeFirst();
      } else {
        pushChildren(frame, stack);
      }
    }
    return requireNonNull(records.findTreeId(id));
  }

  private void pushChildren(Frame frame, Deque<Frame> stack) {
    addShards(frame.id(), frame.objects());
    if (frame.base() != null) {
      addBaseEntries(frame.base(), frame.objects(), frame.baseEntries());
    }
    frame
        .objects()
        .forEach((id, tree) -> {
          if (tree.hasShards() || records.findIdList(id) != null) {
            return;
          }
          for (Tree.Member entry : tree.members()) {
            BaseEntry base = frame.baseEntries().get(entry.firstName());
            TreeValue old = base == null ? null : base.value();
            if (entry.value() instanceof TreeValue.Directory child && !child.equals(old)) {
              stack.addFirst(
                  new Frame(
                      child.id(), old instanceof TreeValue.Directory value ? value.id() : null));
            }
          }
        });
  }

  private void finishDirectory(Frame frame) {
    List<GitTreeEntry> entries = new ArrayList<>();
    frame
        .objects()
        .forEach((id, tree) -> {
          if (!tree.hasShards()) {
            GitTreeEntry.addEntries(tree, deriveIdList(id, tree, frame.baseEntries()), entries);
          }
        });
    GitId id = GitId.compute(GitType.TREE, GitTreeEntry.formatTree(entries));
    records.addDirectory(new GitObject.Directory(id, frame.id()));
  }

  GitId deriveBlob(BlobRef blob) {
    GitId id = records.findBlobId(blob.id());
    if (id != null) {
      return id;
    }
    checkNotCancelled();
    MessageDigest hasher = GitId.createHasher(GitType.BLOB, blob.sizeBytes());
    if (blob.manifest() == null) {
      hasher.update(repository.readObject(blob.id()).decodeVerified());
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

  private GitIdList deriveIdList(TreeId id, Tree tree, Map<String, BaseEntry> baseEntries) {
    GitIdList list = records.findIdList(id);
    if (list != null) {
      return list;
    }
    List<GitId> ids = new ArrayList<>();
    List<Integer> rejectedIndexes = new ArrayList<>();
    for (Tree.Member entry : tree.members()) {
      String name = entry.firstName();
      if (isRejected(name, entry.value())) {
        rejectedIndexes.add(ids.size());
      }
      ids.add(deriveValue(entry.value(), baseEntries.get(name)));
    }
    list = GitIdList.of(ids, rejectedIndexes);
    records.addIdList(id, list);
    return list;
  }

  private GitId deriveValue(TreeValue value, @Nullable BaseEntry base) {
    if (base != null && base.value().equals(value)) {
      return base.id();
    }
    return switch (value) {
      case TreeValue.File file -> deriveBlob(file.blob());
      case TreeValue.Directory directory -> requireNonNull(records.findTreeId(directory.id()));
      case TreeValue.Submodule submodule -> deriveSubmodule(submodule.commit());
    };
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

  private void addShards(TreeId id, Map<TreeId, Tree> objects) {
    Tree tree = readTree(id);
    objects.put(id, tree);
    for (Tree.Member member : tree.members()) {
      if (member instanceof Tree.Shard shard) {
        addShards(shard.value().id(), objects);
      }
    }
  }

  /** Skips the shards that {@code newObjects} shares, which have their lists. */
  private void addBaseEntries(
      TreeId id, Map<TreeId, Tree> newObjects, Map<String, BaseEntry> entries) {
    if (newObjects.containsKey(id)) {
      return;
    }
    Tree tree = readTree(id);
    GitIdList list = tree.hasShards() ? null : records.findIdList(id);
    for (int index = 0; index < tree.members().size(); index++) {
      Tree.Member member = tree.members().get(index);
      if (member instanceof Tree.Shard shard) {
        addBaseEntries(shard.value().id(), newObjects, entries);
      } else if (list != null) {
        entries.put(member.firstName(), new BaseEntry(member.value(), list.getId(index)));
      }
    }
  }

  /** Does not enter the store's cache of trees, which is for the tip. */
  private Tree readTree(TreeId id) {
    return repository.parseTree(repository.readObject(id));
  }

  private static void checkNotCancelled() {
    if (Thread.currentThread().isInterrupted()) {
      throw PitonException.unavailable("the derivation of Git ids was interrupted");
    }
    RequestContext.getCurrent().checkDeadline();
  }
}
