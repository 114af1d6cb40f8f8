package dev.piton.store.land;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Tip;
import dev.piton.model.BlobWriter;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Validates a change against its base, and turns its edits into a changeset's files. Thread-safe.
 */
final class ChangeResolver {
  private final ObjectTable objects;

  private final WriteRules rules;

  ChangeResolver(Storage storage) {
    this.objects = storage.getObjects();
    this.rules = new WriteRules(storage);
  }

  /** Implements {@link WriteRules#checkRequiredPaths} for a change on {@code baseRoot}. */
  void checkRequiredPaths(Change change, TreeId baseRoot, Tip tip) {
    if (!change.requireUnchanged().isEmpty()) {
      rules.checkRequiredPaths(
          change.requireUnchanged(),
          baseRoot,
          change.files().stream().map(FileEdit::path).toList(),
          tip);
    }
  }

  /**
   * Returns the files that {@code change} modifies, and passes their new content to {@code sink}.
   *
   * @param root a root that agrees with {@code baseRoot} at, above and under the change's paths
   */
  List<FileChange> resolveFiles(
      Change change, TreeId baseRoot, TreeId root, Consumer<StoredObject> sink) {
    List<FileChange> files = new ArrayList<>(change.files().size());
    for (FileEdit edit : change.files()) {
      if (!(edit instanceof FileEdit.Write write)) {
        files.add(new FileChange(edit.path(), null, null));
        continue;
      }
      TreeValue oldValue = objects.findValue(root, write.path());
      List<StoredObject> content = new ArrayList<>(1);
      TreeValue.File source = findCopySource(write, change.base(), baseRoot);
      TreeValue value =
          resolveValue(
              write, oldValue instanceof TreeValue.File file ? file : source, content::add);
      if (!value.equals(oldValue)) {
        FileChange file =
            new FileChange(
                write.path(),
                value,
                write.copyFrom() == null
                    ? null
                    : new FileChange.CopySource(write.copyFrom(), change.base()));
        rules.checkFile(file, content);
        files.add(file);
        content.forEach(sink);
        if (content.isEmpty() && value instanceof TreeValue.File named) {
          objects.readEvictedObjects(named.blob(), sink); // No read of a tip may need the bucket.
        }
      }
    }
    if (files.isEmpty()) {
      throw PitonException.invalidRequest(
          "the change changes nothing: its files have the same content and mode in base="
              + change.base());
    }
    return files;
  }

  /** Throws INVALID_REQUEST if {@code files} delete an absent file or put a file at a directory. */
  void checkApplicable(List<FileChange> files, TreeId root) {
    // Replacing or deleting existing files is always possible.
    if (!files.stream()
        .allMatch(file -> objects.findValue(root, file.path()) instanceof TreeValue.File)) {
      TreeEditor.applyChanges(objects, root, files.iterator(), (_, _) -> {});
    }
  }

  /** {@code predecessor} supplies an omitted mode. */
  private TreeValue resolveValue(
      FileEdit.Write write, TreeValue.@Nullable File predecessor, Consumer<StoredObject> sink) {
    FileMode mode =
        write.mode() != null
            ? write.mode()
            : predecessor != null ? predecessor.mode() : FileMode.FILE;
    return switch (write.content()) {
      case FileEdit.Inline inline ->
          new TreeValue.File(mode, BlobWriter.writeBlob(inline.bytes(), sink));
      case FileEdit.Uploaded uploaded -> new TreeValue.File(mode, objects.findBlob(uploaded.id()));
      case FileEdit.Submodule submodule -> new TreeValue.Submodule(submodule.commit());
    };
  }

  private TreeValue.@Nullable File findCopySource(
      FileEdit.Write write, ChangesetId base, TreeId baseRoot) {
    RepositoryPath source = write.copyFrom();
    if (source == null) {
      return null;
    }
    if (!(objects.findValue(baseRoot, source) instanceof TreeValue.File file)) {
      throw PitonException.invalidRequest(
          "copy_from="
              + PitonException.quoteValue(source.toString())
              + " is not a file in base="
              + base);
    }
    return file;
  }
}
