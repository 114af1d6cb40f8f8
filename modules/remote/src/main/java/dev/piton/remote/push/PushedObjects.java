package dev.piton.remote.push;

import static java.util.Objects.requireNonNull;

import dev.piton.api.GitIndex;
import dev.piton.api.GitObject;
import dev.piton.api.RequestContext;
import dev.piton.model.CorruptDataException;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import dev.piton.query.read.BlobPrefetcher;
import dev.piton.remote.pack.GitObjects;
import dev.piton.remote.pack.GitTree;
import dev.piton.remote.pack.TreeRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The trees and blobs of a push: from its pack, or else from the repository. Not thread-safe. */
final class PushedObjects {
  private static final int ENTRY_HEAP_BYTES = 200;
  private static final int MIN_ENTRY_BYTES = 28;

  private final ReceivedPack pack;
  private final GitObjects objects;
  private final Map<GitId, TreeRef> treeRefs = new HashMap<>();
  private final Map<GitId, List<GitTreeEntry>> trees = new HashMap<>();
  private final Map<GitId, Long> treeCharges = new HashMap<>();

  /** Each is {@link GitObject.Inline} or {@link GitObject.Stored}. */
  private final Map<GitId, GitObject> blobs = new HashMap<>();

  PushedObjects(ReceivedPack pack, GitObjects objects, PushBase base) {
    this.pack = pack;
    this.objects = objects;
    if (base.tree() != null) {
      treeRefs.put(base.tree().id(), base.tree());
    }
  }

  static boolean hasBlob(GitTreeEntry file) {
    return file.mode() != FileMode.SUBMODULE;
  }

  /** Loads {@code ids} for {@link #getEntries}, in a few round trips. */
  void loadTrees(Set<GitId> ids) {
    RequestContext context = RequestContext.getCurrent();
    List<TreeRef> refs = new ArrayList<>();
    List<GitId> unknownIds = new ArrayList<>();
    for (GitId id : ids.stream().filter(id -> !trees.containsKey(id)).toList()) {
      byte[] content = pack.findContent(id, GitType.TREE);
      if (content != null) {
        long heapBytes = (long) content.length / MIN_ENTRY_BYTES * ENTRY_HEAP_BYTES;
        context.addParsedBytes(heapBytes);
        treeCharges.put(id, heapBytes);
        trees.put(id, parseTree(id, content));
      } else if (treeRefs.containsKey(id)) {
        refs.add(treeRefs.get(id));
      } else {
        unknownIds.add(id);
      }
    }
    for (GitObject object : findObjects(unknownIds)) {
      refs.add(
          switch (object) {
            case GitObject.Directory directory -> new TreeRef(object.id(), directory.tree());
            case GitObject.Stored stored when stored.type() == GitType.TREE ->
                new TreeRef(object.id(), null);
            default -> throw createMissingError(GitType.TREE, object.id());
          });
    }
    if (!refs.isEmpty()) {
      AtomicLong chargedBytes = new AtomicLong();
      Map<GitId, GitTree> loaded =
          objects.tryLoadTrees(
              refs,
              heapBytes -> {
                context.addParsedBytes(heapBytes - chargedBytes.getAndSet(heapBytes));
                return true;
              });
      requireNonNull(loaded).forEach((id, tree) -> addTree(id, tree.entries()));
    }
  }

  /** Drops the trees that were parsed from the pack, except {@code keptIds}, and their charges. */
  void releaseTrees(Set<GitId> keptIds) {
    treeCharges
        .entrySet()
        .removeIf(charge -> {
          if (keptIds.contains(charge.getKey())) {
            return false;
          }
          trees.remove(charge.getKey());
          RequestContext.getCurrent().addParsedBytes(-charge.getValue());
          return true;
        });
  }

  List<GitTreeEntry> getEntries(GitId tree) {
    return requireNonNull(trees.get(tree));
  }

  /** Loads the locations of {@code ids} for {@link #getBlob}. */
  void loadBlobs(Collection<GitId> ids) {
    List<GitId> unknownIds = new ArrayList<>();
    for (GitId id : ids.stream().distinct().filter(id -> !blobs.containsKey(id)).toList()) {
      byte[] content = pack.findContent(id, GitType.BLOB);
      if (content != null) {
        blobs.put(id, new GitObject.Inline(id, GitType.BLOB, content));
      } else {
        unknownIds.add(id);
      }
    }
    for (GitObject object : findObjects(unknownIds)) {
      if (!(object instanceof GitObject.Stored stored && stored.type() == GitType.BLOB)
          && !(object instanceof GitObject.Inline inline && inline.type() == GitType.BLOB)) {
        throw createMissingError(GitType.BLOB, object.id());
      }
      blobs.put(object.id(), object);
    }
  }

  GitObject getBlob(GitId id) {
    return requireNonNull(blobs.get(id));
  }

  long getBlobSize(GitId id) {
    return getBlob(id) instanceof GitObject.Stored stored
        ? stored.content().sizeBytes()
        : getBlob(id).getHeldBytes();
  }

  /** Returns the content of a blob that is not {@link GitObject.Stored}. */
  byte[] getInlineContent(GitId id) {
    return ((GitObject.Inline) getBlob(id)).content();
  }

  /** Returns a reader for the blobs of {@code order}, which may skip some of them. */
  Function<GitId, byte[]> openReader(List<GitId> order) {
    BlobPrefetcher prefetcher =
        new BlobPrefetcher(
            objects.getRepository(),
            order.stream()
                .<@Nullable TreeValue>map(id ->
                    getBlob(id) instanceof GitObject.Stored stored
                        ? new TreeValue.File(FileMode.FILE, stored.content())
                        : null));
    return id -> {
      RequestContext.getCurrent().restartDeadline();
      return getBlob(id) instanceof GitObject.Stored stored
          ? prefetcher.readBytes(stored.content())
          : getInlineContent(id);
    };
  }

  private static List<GitTreeEntry> parseTree(GitId id, byte[] content) {
    try {
      return GitTreeEntry.parseTree(content);
    } catch (CorruptDataException _) {
      throw PitonException.invalidRequest("tree " + id + " is malformed");
    }
  }

  private void addTree(GitId id, List<GitTreeEntry> entries) {
    trees.put(id, entries);
    for (GitTreeEntry entry : entries) {
      if (entry.mode() == FileMode.DIRECTORY) {
        treeRefs.put(entry.id(), TreeRef.of(entry));
      }
    }
  }

  private List<GitObject> findObjects(List<GitId> ids) {
    return RequestContext.getCurrent()
        .computeWithMemory(
            () -> objects.getIndex().findAllObjects(ids, GitIndex.Absence.NO_OBJECT));
  }

  private static PitonException createMissingError(GitType type, GitId id) {
    return PitonException.invalidRequest(
        "neither the pack nor the repository has %s %s".formatted(type.getName(), id));
  }
}
