package dev.piton.pack;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.DirectoryCursor;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.model.TreeValue;
import dev.piton.model.Utf8;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists the objects of one root that another lacks at the same path. From a changeset's parent to
 * itself, those are the objects that it added; in the other direction, those that it replaced. It
 * reads only the trees that differ, and its memory does not depend on the width of a directory. Not
 * thread-safe.
 */
public final class ObjectDiff {
  /** A walk keeps the parsed trees of so many ancestors, and reads the others again. */
  private static final int MAX_LOADED_DEPTH = 16;

  /** The comparison of one directory. */
  private record Frame(
      RepositoryPath path, TreeId targetId, DirectoryCursor base, DirectoryCursor target) {}

  private final Function<ObjectId, StoredObject> reader;
  private final long sequence;
  private final Consumer<PackItem> sink;
  private final List<Frame> frames = new ArrayList<>();

  private ObjectDiff(
      Function<ObjectId, StoredObject> reader, long sequence, Consumer<PackItem> sink) {
    this.reader = reader;
    this.sequence = sequence;
    this.sink = sink;
  }

  /** An object that occurs at several paths of {@code target} is listed for each. */
  public static void listObjects(
      Function<ObjectId, StoredObject> reader,
      TreeId base,
      TreeId target,
      long sequence,
      Consumer<PackItem> sink) {
    Set<ObjectId> missingIds = listReadableObjects(reader, base, target, sequence, sink);
    if (!missingIds.isEmpty()) {
      throw new IllegalStateException("reader returned null for ids=" + missingIds);
    }
  }

  /**
   * The same, but skips the rest of each directory for which {@code reader} returns null, and
   * returns those ids.
   */
  public static Set<ObjectId> listReadableObjects(
      Function<ObjectId, ? extends @Nullable StoredObject> reader,
      TreeId base,
      TreeId target,
      long sequence,
      Consumer<PackItem> sink) {
    Set<ObjectId> missingIds = new HashSet<>();
    ObjectDiff diff =
        new ObjectDiff(
            id -> {
              StoredObject object = reader.apply(id);
              if (object == null) {
                missingIds.add(id);
                throw new MissingObjectException();
              }
              return object;
            },
            sequence,
            sink);
    diff.pushFrame(RepositoryPath.ROOT, base, target);
    while (!diff.frames.isEmpty()) {
      try {
        diff.compareNextMembers(diff.frames.getLast());
      } catch (MissingObjectException _) {
        diff.frames.removeLast(); // The other directories may reveal more.
      }
    }

    return missingIds;
  }

  private static final class MissingObjectException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MissingObjectException() {
      super(null, null, false, false);
    }
  }

  /** Reads nothing, so a missing tree ends the frame to which it belongs. */
  private void pushFrame(RepositoryPath path, TreeId base, TreeId target) {
    if (base.equals(target) || target.equals(Tree.EMPTY_ID)) {
      return;
    }
    if (frames.size() >= MAX_LOADED_DEPTH) {
      Frame ancestor = frames.get(frames.size() - MAX_LOADED_DEPTH);
      ancestor.base().releaseTrees();
      ancestor.target().releaseTrees();
    }
    TreeSource trees = id -> Tree.decode(reader.apply(id));
    frames.add(
        new Frame(
            path, target, new DirectoryCursor(trees, base), new DirectoryCursor(trees, target)));
  }

  /** Of two overlapping shards it enters the wider, so it reads none that both sides have. */
  private void compareNextMembers(Frame frame) {
    Tree.Member target = frame.target().peekMember();
    if (target == null) {
      frames.removeLast();
      return;
    }
    Tree.Member base = frame.base().peekMember();
    if (base != null && Utf8.compare(base.lastName(), target.firstName()) < 0) {
      frame.base().skipMember();
      return;
    }
    if (base != null && Utf8.compare(target.lastName(), base.firstName()) < 0) {
      base = null;
    }
    if (target.equals(base)) {
      frame.base().skipMember();
      frame.target().skipMember();
    } else if (base instanceof Tree.Shard shard
        && (target instanceof Tree.Entry || shard.entryCount() > target.entryCount())) {
      frame.base().enterShard(shard);
    } else if (target instanceof Tree.Shard shard) {
      TreeId id = shard.value().id();
      RepositoryPath path =
          id.equals(frame.targetId()) ? frame.path() : frame.path().resolve(shard.firstName());
      sink.accept(new PackItem(id, path, 0, sequence));
      frame.target().enterShard(shard);
    } else {
      frame.target().skipMember();
      compareValues(
          frame.path().resolve(target.firstName()),
          base == null ? null : base.value(),
          target.value());
    }
  }

  private void compareValues(RepositoryPath path, @Nullable TreeValue base, TreeValue target) {
    switch (target) {
      case TreeValue.Directory directory ->
          pushFrame(
              path,
              base instanceof TreeValue.Directory other ? other.id() : Tree.EMPTY_ID,
              directory.id());

      case TreeValue.File file -> {
        if (!(base instanceof TreeValue.File other && other.blob().equals(file.blob()))) {
          listBlob(path, file.blob());
        }
      }
      case TreeValue.Submodule _ -> {}
    }
  }

  private void listBlob(RepositoryPath path, BlobRef blob) {
    ManifestId manifest = blob.manifest();
    if (manifest == null) {
      sink.accept(new PackItem(blob.id(), path, 0, sequence));
      return;
    }
    sink.accept(new PackItem(manifest, path, 0, sequence));
    List<BlobId> chunks = Manifest.decode(reader.apply(manifest)).chunks();
    for (int index = 0; index < chunks.size(); index++) {
      sink.accept(new PackItem(chunks.get(index), path, index, sequence));
    }
  }
}
