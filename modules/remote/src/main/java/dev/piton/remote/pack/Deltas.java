package dev.piton.remote.pack;

import static java.util.Objects.requireNonNull;

import dev.piton.api.GitObject;
import dev.piton.model.BlobId;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a pack that are sent as differences from the previous version at their path, which
 * is in the same pack. Not thread-safe.
 */
final class Deltas {
  private static final int VERSION_HEAP_BYTES = 130;
  private static final int CHAIN_HEAP_BYTES = 300;
  private static final int TREE_HEAP_BYTES = 80;

  record TreeDelta(GitId base, byte[] delta) {}

  /** One blob of a chain. Each is sent as a difference from the one before it, except the first. */
  record Version(GitId id, BlobId content, int sizeBytes) {
    static Version of(GitObject.Stored blob) {
      return new Version(blob.id(), blob.content().id(), (int) blob.content().sizeBytes());
    }
  }

  private record Edit(GitTreeEntry oldEntry, GitTreeEntry newEntry) {}

  private final List<TreeDelta> trees = new ArrayList<>();
  private final List<List<Version>> chains = new ArrayList<>();
  private final Map<GitId, List<Version>> chainsByLastId = new HashMap<>();
  private final List<Edit> pendingEdits = new ArrayList<>();
  private long heapBytes;
  private long contentBytes;

  /** Returns false if the difference is too large to be worth it. */
  boolean tryAddTree(GitTree base, GitTree tree) {
    byte[] delta = DeltaEncoder.encodeDelta(base.formatContent(), tree.formatContent());
    if (delta != null) {
      trees.add(new TreeDelta(base.ref().id(), delta));
      heapBytes += TREE_HEAP_BYTES + delta.length;
    }
    return delta != null;
  }

  /** Takes effect at {@link #resolveBlobs}. */
  void addBlob(GitTreeEntry oldEntry, GitTreeEntry newEntry) {
    pendingEdits.add(new Edit(oldEntry, newEntry));
  }

  /**
   * Appends the pending blobs to chains, in which each is read once.
   *
   * @param wholeSink gets those that cannot be a difference, since one side is large
   */
  void resolveBlobs(GitObjects objects, Consumer<GitObject> wholeSink) {
    Map<GitId, GitObject> found = new HashMap<>();
    objects
        .readReferencedObjects(
            pendingEdits.stream()
                .flatMap(edit -> Stream.of(edit.oldEntry(), edit.newEntry()))
                .filter(entry -> findFile(entry) == null)
                .map(GitTreeEntry::id)
                .distinct()
                .toList())
        .forEach(object -> found.put(object.id(), object));
    for (Edit edit : pendingEdits) {
      GitObject blob = getObject(edit.newEntry(), found);
      if (blob instanceof GitObject.Stored target
          && getObject(edit.oldEntry(), found) instanceof GitObject.Stored base
          && target.content().manifest() == null
          && base.content().manifest() == null) {
        appendVersion(base, target);
        contentBytes += target.content().sizeBytes();
      } else {
        wholeSink.accept(blob);
      }
    }
    pendingEdits.clear();
  }

  private void appendVersion(GitObject.Stored base, GitObject.Stored target) {
    List<Version> chain = chainsByLastId.remove(base.id());
    if (chain == null) {
      chain = new ArrayList<>(List.of(Version.of(base)));
      chains.add(chain);
      heapBytes += CHAIN_HEAP_BYTES;
    }
    chain.add(Version.of(target));
    chainsByLastId.put(target.id(), chain);
    heapBytes += VERSION_HEAP_BYTES;
  }

  private static GitObject getObject(GitTreeEntry entry, Map<GitId, GitObject> found) {
    TreeValue.File file = findFile(entry);
    return file == null
        ? requireNonNull(found.get(entry.id()))
        : new GitObject.Stored(entry.id(), GitType.BLOB, file.blob());
  }

  /** Returns null if the entry's content needs a lookup. */
  static TreeValue.@Nullable File findFile(GitTreeEntry entry) {
    return entry.source() != null && entry.source().value() instanceof TreeValue.File file
        ? file
        : null;
  }

  List<TreeDelta> getTrees() {
    return trees;
  }

  List<List<Version>> getChains() {
    return chains;
  }

  /** Returns the size of the versions that the chains send. */
  long getContentBytes() {
    return contentBytes;
  }

  long getHeapBytes() {
    return heapBytes;
  }
}
