package dev.piton.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies file changes to a root tree, rewriting only the trees on their paths. The changes are
 * streamed, so memory follows the directories on the current path. Not thread-safe.
 */
public final class TreeEditor {
  private record EntryEdit(String name, @Nullable TreeValue value) {}

  /** A directory on the current path, and the file that the changes leave at the same path. */
  private record OpenDirectory(
      RepositoryPath path, Tree tree, @Nullable TreeValue file, Deque<EntryEdit> edits) {}

  private final Deque<OpenDirectory> openDirectories = new ArrayDeque<>();
  private final TreeSource source;
  private final TreeSharder sharder;
  private final Iterator<FileChange> changes;
  private @Nullable FileChange nextChange;

  private TreeEditor(TreeSource source, TreeSink sink, Iterator<FileChange> changes) {
    this.source = source;
    this.sharder = new TreeSharder(source, sink);
    this.changes = changes;
    advanceChange();
  }

  /**
   * Returns the root after {@code changes}, which must be in strictly ascending path order. New
   * trees go to {@code sink} and are not read back. Throws INVALID_REQUEST for the deletion of a
   * path that is not a file, or if a file and a directory would share a path.
   */
  public static TreeId applyChanges(
      TreeSource source, TreeId root, Iterator<FileChange> changes, TreeSink sink) {
    TreeEditor editor = new TreeEditor(source, sink, changes);
    Tree tree = root.equals(Tree.EMPTY_ID) ? Tree.EMPTY : source.readTree(root);
    return editor.editRoot(tree);
  }

  /** Does not recurse, because a path of 2,048 components would overflow the stack. */
  private TreeId editRoot(Tree root) {
    openDirectories.push(new OpenDirectory(RepositoryPath.ROOT, root, null, new ArrayDeque<>()));
    while (true) {
      OpenDirectory directory = openDirectories.getFirst();
      if (nextChange != null && nextChange.path().isBelow(directory.path())) {
        editEntry(directory, nextChange.path().getComponentBelow(directory.path()));
        continue;
      }
      openDirectories.pop();
      TreeValue.Directory value = closeDirectory(directory);
      if (openDirectories.isEmpty()) {
        return (value != null ? value : sharder.buildDirectory(List.of())).id();
      }
      finishEntry(directory.path(), directory.file(), value);
    }
  }

  /** Returns the edited directory, or null if it is empty. */
  private TreeValue.@Nullable Directory closeDirectory(OpenDirectory directory) {
    if (directory.edits().size() == 1) {
      EntryEdit edit = directory.edits().getFirst();
      Tree tree =
          edit.value() == null ? null : directory.tree().replaceValue(edit.name(), edit.value());
      if (tree != null) {
        return sharder.emitTree(tree);
      }
    }
    List<Tree.Member> members =
        new ArrayList<>(directory.tree().members().size() + directory.edits().size());
    mergeEdits(directory.tree(), directory.edits(), members);
    directory.edits().forEach(edit -> addEntry(edit, members));
    return members.isEmpty() ? null : sharder.buildDirectory(members);
  }

  /** Consumes the change of the entry itself, and opens the entry if changes lie below it. */
  private void editEntry(OpenDirectory parent, String name) {
    RepositoryPath path = parent.path().resolve(name);
    TreeValue oldValue = source.findEntry(parent.tree(), name);
    TreeValue.Directory directory = oldValue instanceof TreeValue.Directory value ? value : null;
    TreeValue file = directory == null ? oldValue : null;
    if (nextChange != null && nextChange.path().equals(path)) {
      if (nextChange.isDeletion() && file == null) {
        throw PitonException.invalidRequest(
            "deleted path="
                + PitonException.quoteValue(path.toString())
                + " is not a file in the base");
      }
      file = nextChange.value();
      advanceChange();
    }
    if (nextChange != null && nextChange.path().isBelow(path)) {
      Tree tree = directory == null ? Tree.EMPTY : source.readTree(directory.id());
      openDirectories.push(new OpenDirectory(path, tree, file, new ArrayDeque<>()));
    } else {
      finishEntry(path, file, directory);
    }
  }

  private void finishEntry(
      RepositoryPath path, @Nullable TreeValue file, @Nullable TreeValue directory) {
    if (file != null && directory != null) {
      throw PitonException.invalidRequest(
          "path="
              + PitonException.quoteValue(path.toString())
              + " would be both a file and a directory");
    }
    openDirectories
        .getFirst()
        .edits()
        .add(new EntryEdit(path.getName(), file != null ? file : directory));
  }

  /** Appends the members of {@code tree}, consuming the edits up to its last name. */
  private void mergeEdits(Tree tree, Deque<EntryEdit> edits, List<Tree.Member> output) {
    for (Tree.Member member : tree.members()) {
      while (!edits.isEmpty() && Utf8.compare(edits.getFirst().name(), member.firstName()) < 0) {
        addEntry(edits.removeFirst(), output);
      }
      if (edits.isEmpty() || Utf8.compare(edits.getFirst().name(), member.lastName()) > 0) {
        output.add(member);
      } else if (member instanceof Tree.Shard shard) {
        mergeEdits(source.readTree(shard.value().id()), edits, output);
      } else {
        addEntry(edits.removeFirst(), output);
      }
    }
  }

  private static void addEntry(EntryEdit edit, List<Tree.Member> output) {
    if (edit.value() != null) {
      output.add(new Tree.Entry(edit.name(), edit.value()));
    }
  }

  private void advanceChange() {
    FileChange previous = nextChange;
    nextChange = changes.hasNext() ? changes.next() : null;
    if (previous != null
        && nextChange != null
        && previous.path().compareTo(nextChange.path()) >= 0) {
      throw PitonException.invalidRequest(
          "path="
              + PitonException.quoteValue(nextChange.path().toString())
              + " is repeated or out of order");
    }
  }
}
