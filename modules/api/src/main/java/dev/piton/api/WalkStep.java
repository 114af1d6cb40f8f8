package dev.piton.api;

import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A step of the depth-first walk that defines the response to a fetch. Server and client expand the
 * same steps, so the client knows which object comes next and verifies each against the id in its
 * parent.
 */
public sealed interface WalkStep {
  /** Reports an entry that the walk reached, before the steps that read it. It has no object. */
  record Entry(RepositoryPath directory, Tree.Entry entry) implements WalkStep {
    public RepositoryPath getPath() {
      return directory.resolve(entry.name());
    }
  }

  /** Contributes one object to the response. */
  sealed interface Read extends WalkStep {
    ObjectId id();
  }

  /**
   * An object with no further steps. {@code sizeBytes} is its uncompressed size, or -1 if unknown.
   */
  record Leaf(ObjectId id, int sizeBytes) implements Read {}

  /** The manifest of a large blob, followed by its chunks. */
  record Chunks(ManifestId id) implements Read {}

  /** A changeset, followed by its root. */
  record Header(ChangesetId id, PathSelection paths, Want.Depth depth) implements Read {
    public Directory expand(TreeId root) {
      return Directory.ofRoot(root, paths, depth);
    }
  }

  /**
   * A tree of the directory at {@link #path}, to which {@code paths} are relative. The totals are
   * {@code Long.MAX_VALUE} where the walk starts.
   *
   * @param name null if the directory is {@code parent} itself. Pending siblings share their
   *     parent, since a whole path for each would take memory in the square of the depth
   */
  record Directory(
      TreeId id,
      long fileCount,
      long sizeBytes,
      RepositoryPath parent,
      @Nullable String name,
      PathSelection paths,
      Want.Depth depth)
      implements Read {
    public Directory(
        TreeId id,
        long fileCount,
        long sizeBytes,
        RepositoryPath path,
        PathSelection paths,
        Want.Depth depth) {
      this(id, fileCount, sizeBytes, path, null, paths, depth);
    }

    public RepositoryPath path() {
      return name == null ? parent : parent.resolve(name);
    }

    static Directory ofRoot(TreeId id, PathSelection paths, Want.Depth depth) {
      return new Directory(id, Long.MAX_VALUE, Long.MAX_VALUE, RepositoryPath.ROOT, paths, depth);
    }

    /** Returns the steps that follow from {@code tree}, in order. */
    private List<WalkStep> expand(Tree tree, boolean includesEntries) {
      boolean includesAll = paths.isSelected() && depth != Want.Depth.PATH;
      RepositoryPath path = path();
      List<Tree.Member> members = tree.members();
      List<WalkStep> steps =
          new ArrayList<>((includesAll ? members.size() : 1) * (includesEntries ? 2 : 1));
      for (int index = 0; index < members.size(); index++) {
        index = includesAll ? index : paths.findMemberIndex(members, index);
        if (index == members.size()) {
          break;
        }
        Tree.Member member = members.get(index);
        if (member instanceof Tree.Entry entry) {
          expandEntry(path, entry, includesAll, includesEntries, steps);
        } else {
          Tree.Shard shard = (Tree.Shard) member;
          steps.add(descend(shard.value(), path, null, paths.restrictTo(shard)));
        }
      }
      return steps;
    }

    private void expandEntry(
        RepositoryPath path,
        Tree.Entry entry,
        boolean includesAll,
        boolean includesEntries,
        List<WalkStep> steps) {
      PathSelection child =
          depth.isRecursive()
              ? paths.getRecursiveChild(entry.name())
              : paths.getChild(entry.name());
      boolean isSelected = child != null && child.isSelected();
      if (includesEntries
          && (includesAll || isSelected || entry.value() instanceof TreeValue.Directory)) {
        steps.add(new Entry(path, entry));
      }
      if (entry.value() instanceof TreeValue.Directory directory
          && child != null
          && (child.hasChildren() || depth != Want.Depth.PATH)) {
        steps.add(descend(directory, path, entry.name(), child));
      } else if (entry.value() instanceof TreeValue.File file
          && isSelected
          && depth == Want.Depth.CONTENT) {
        BlobRef blob = file.blob();
        steps.add(
            blob.manifest() == null
                ? new Leaf(blob.id(), (int) blob.sizeBytes())
                : new Chunks(blob.manifest()));
      }
    }

    private Directory descend(
        TreeValue.Directory value,
        RepositoryPath path,
        @Nullable String childName,
        PathSelection childPaths) {
      return new Directory(
          value.id(), value.fileCount(), value.sizeBytes(), path, childName, childPaths, depth);
    }
  }

  static Read of(Want.Walk walk) {
    return walk.root() instanceof ChangesetId id
        ? new Header(id, walk.paths(), walk.depth())
        : Directory.ofRoot((TreeId) walk.root(), walk.paths(), walk.depth());
  }

  /**
   * Returns the steps that follow from the step's {@code object}. {@code treeParser} may cache its
   * results. A walk that reports nothing needs no {@link Entry} steps, which are half of all.
   */
  static List<WalkStep> expand(
      Read step,
      StoredObject object,
      Function<StoredObject, Tree> treeParser,
      boolean includesEntries) {
    // A pattern switch runs through a method handle, which is slow in code that is not optimized.
    if (step instanceof Leaf) {
      return List.of();
    }
    if (step instanceof Directory directory) {
      return directory.expand(treeParser.apply(object), includesEntries);
    }
    if (step instanceof Header header) {
      return List.of(header.expand(Changeset.decodeRoot(object)));
    }
    return Manifest.decode(object).chunks().stream()
        .<WalkStep>map(chunk -> new Leaf(chunk, Manifest.CHUNK_BYTES))
        .toList();
  }
}
