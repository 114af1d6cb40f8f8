package dev.piton.api.git;

import static java.util.Objects.requireNonNull;

import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.Utf8;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitMapping;
import dev.piton.model.git.GitTreeEntry;
import dev.piton.model.git.GitType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes the root ids of consecutive changesets by editing their Git trees in memory. It reads a
 * directory once and writes no record for an edited one, and so is far faster than {@link
 * TreeDerivation}, whose results it must equal. Not thread-safe.
 */
public final class GitTreeEditor {
  private static final int ENTRY_HEAP_BYTES = 400;

  /** A name is held as text, as Git's bytes, and in its directory's content. */
  private static final int HEAP_BYTES_PER_NAME_BYTE = 3;

  private static final class CapacityException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CapacityException() {
      super(null, null, false, false);
    }
  }

  /** A null {@code entry} deletes the file. */
  record Edit(RepositoryPath path, @Nullable GitTreeEntry entry) {}

  /** A name in a directory. */
  private static final class Node {
    final String name;
    GitTreeEntry entry;

    /** The position of the id in the parent's content, while that has any. */
    int idOffset;

    /** Null for a file, and for a directory that no edit has reached. */
    @Nullable Directory directory;

    Node(String name, GitTreeEntry entry) {
      this.name = name;
      this.entry = entry;
    }
  }

  private static final class Directory {
    final Map<String, Node> nodes = new TreeMap<>(Utf8.ORDER);

    /** The Git tree. Null after a name or a mode has changed. */
    byte @Nullable [] content;

    boolean isEdited;
  }

  private record EditedChild(Directory parent, Node node) {}

  private final long maxHeapBytes;
  private Directory root = new Directory();
  private long heapBytes;

  /** The tree that {@link #root} stands for. Null during an edit, so that a failure drops it. */
  private @Nullable TreeId currentRoot;

  private @Nullable TreeId loadedRoot;

  /** It keeps up to {@code maxHeapBytes} between changesets, and holds twice that during one. */
  public GitTreeEditor(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  void clear() {
    root = new Directory();
    heapBytes = 0;
    currentRoot = null;
  }

  /**
   * Returns the id of {@code newRoot}, which is {@code oldRoot} after {@code edits}, or null if the
   * edited directories do not fit.
   */
  @Nullable GitId applyEdits(
      TreeDerivation trees, TreeId oldRoot, List<Edit> edits, TreeId newRoot) {
    try {
      return editRoot(trees, oldRoot, edits, newRoot);
    } catch (CapacityException _) {
      clear();
      return null;
    }
  }

  private GitId editRoot(TreeDerivation trees, TreeId oldRoot, List<Edit> edits, TreeId newRoot) {
    if (!oldRoot.equals(currentRoot) || heapBytes > maxHeapBytes) {
      clear();
      trees.deriveDirectory(oldRoot, loadedRoot);
      root = loadDirectory(trees, oldRoot);
      loadedRoot = oldRoot;
    }
    currentRoot = null;
    // A directory follows its parent in this list.
    List<EditedChild> edited = new ArrayList<>();
    // Deletions come first, since a file may replace a directory and the reverse.
    for (Edit edit : edits) {
      if (edit.entry() == null) {
        Directory parent = openParent(trees, edit.path(), edited);
        requireNonNull(parent.nodes.remove(edit.path().getName()));
        parent.content = null;
      }
    }
    for (Edit edit : edits) {
      if (edit.entry() != null) {
        putFile(openParent(trees, edit.path(), edited), edit.path().getName(), edit.entry());
      }
    }
    edited.reversed().forEach(child -> closeDirectory(child.parent(), child.node()));
    GitId id = hashDirectory(root);
    currentRoot = newRoot;
    return id;
  }

  private Directory loadDirectory(TreeDerivation trees, TreeId id) {
    // Such a directory would be loaded again after every few changesets.
    if (trees.countEntries(id) * ENTRY_HEAP_BYTES > maxHeapBytes / 4) {
      throw new CapacityException();
    }
    Directory directory = new Directory();
    for (GitTreeEntry entry : trees.readEntries(id)) {
      chargeNode(entry);
      String name = requireNonNull(entry.source()).name();
      directory.nodes.put(name, new Node(name, entry));
    }
    return directory;
  }

  private void chargeNode(GitTreeEntry entry) {
    heapBytes += ENTRY_HEAP_BYTES + (long) HEAP_BYTES_PER_NAME_BYTE * entry.name().length;
    if (heapBytes > 2 * maxHeapBytes) {
      throw new CapacityException();
    }
  }

  private Directory openParent(
      TreeDerivation trees, RepositoryPath path, List<EditedChild> edited) {
    List<String> names = path.getComponents();
    Directory parent = root;
    for (String name : names.subList(0, names.size() - 1)) {
      Node node = parent.nodes.get(name);
      if (node == null) {
        byte[] gitName = GitMapping.formatName(name, FileMode.DIRECTORY);
        node =
            addNode(parent, name, new GitTreeEntry(gitName, FileMode.DIRECTORY, GitId.ZERO, null));
        node.directory = new Directory();
      } else if (node.directory == null) {
        TreeValue value = requireNonNull(node.entry.source()).value();
        node.directory = loadDirectory(trees, ((TreeValue.Directory) value).id());
      }
      if (!node.directory.isEdited) {
        node.directory.isEdited = true;
        edited.add(new EditedChild(parent, node));
      }
      parent = node.directory;
    }
    return parent;
  }

  private void putFile(Directory parent, String name, GitTreeEntry entry) {
    Node node = parent.nodes.get(name);
    if (node != null && node.entry.hasNameAndModeOf(entry)) {
      setId(parent, node, entry.id());
    } else {
      addNode(parent, name, entry);
    }
  }

  private Node addNode(Directory parent, String name, GitTreeEntry entry) {
    Node node = new Node(name, entry);
    parent.nodes.put(name, node);
    parent.content = null;
    chargeNode(entry);
    return node;
  }

  private static void closeDirectory(Directory parent, Node node) {
    Directory directory = requireNonNull(node.directory);
    directory.isEdited = false;
    if (!directory.nodes.isEmpty()) {
      setId(parent, node, hashDirectory(directory));
    } else if (parent.nodes.remove(node.name, node)) { // Unless a file has replaced it.
      parent.content = null;
    }
  }

  private static void setId(Directory parent, Node node, GitId id) {
    node.entry = new GitTreeEntry(node.entry.name(), node.entry.mode(), id, null);
    if (parent.content != null) {
      id.writeTo(ByteBuffer.wrap(parent.content).position(node.idOffset));
    }
  }

  private static GitId hashDirectory(Directory directory) {
    if (directory.content == null) {
      IdentityHashMap<GitTreeEntry, Node> nodesByEntry = new IdentityHashMap<>();
      List<GitTreeEntry> entries = new ArrayList<>();
      for (Node node : directory.nodes.values()) {
        nodesByEntry.put(node.entry, node);
        entries.add(node.entry);
      }
      directory.content = GitTreeEntry.formatTree(entries);
      int endOffset = 0;
      for (GitTreeEntry entry : entries) {
        endOffset += entry.getSizeBytes();
        requireNonNull(nodesByEntry.get(entry)).idOffset = endOffset - GitId.SIZE_BYTES;
      }
    }
    return GitId.compute(GitType.TREE, directory.content);
  }
}
