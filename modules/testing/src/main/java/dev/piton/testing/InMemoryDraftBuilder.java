package dev.piton.testing;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.FileListWriter;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.Text;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.model.TreeValue;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds the changeset of a draft from a {@link Change}, and stores its content. Thread-safe. */
final class InMemoryDraftBuilder {
  private final Repository repository;
  private final InMemoryObjects objects;
  private final InMemoryDrafts drafts;

  InMemoryDraftBuilder(Repository repository, InMemoryObjects objects, InMemoryDrafts drafts) {
    this.repository = repository;
    this.objects = objects;
    this.drafts = drafts;
  }

  Changeset buildDraft(Caller caller, Change change) {
    change.files().forEach(edit -> caller.checkCanDraft(edit.path()));
    TreeId baseRoot = objects.getChangeset(change.base()).root();
    TreeSource trees = objects::getTree;
    List<FileChange> files = new ArrayList<>();
    for (FileEdit edit : change.files()) {
      TreeValue oldValue = trees.findValue(baseRoot, edit.path());
      if (!(edit instanceof FileEdit.Write write)) {
        files.add(new FileChange(edit.path(), null, null));
        continue;
      }
      TreeValue value =
          createValue(
              write,
              oldValue instanceof TreeValue.File || write.copyFrom() == null
                  ? oldValue
                  : trees.findValue(baseRoot, write.copyFrom()));
      if (!value.equals(oldValue)) {
        files.add(
            new FileChange(
                edit.path(),
                value,
                write.copyFrom() == null
                    ? null
                    : new FileChange.CopySource(write.copyFrom(), change.base())));
      }
    }
    if (files.isEmpty()) {
      throw PitonException.invalidRequest("the change changes nothing");
    }
    Lineage lineage = change.lineage();
    Description description =
        new Description(
            change.author(),
            caller.subject(),
            OffsetDateTime.now(ZoneOffset.UTC),
            Text.create(change.message(), objects::storeObject),
            null,
            null,
            Text.fromPaths(change.listRequiredPaths(files), objects::storeObject),
            lineage == null
                ? Map.of()
                : lineage.toExtensions(
                    lineage.predecessor() == null
                        ? caller.subject()
                        : readProposer(lineage.predecessor()),
                    caller.subject(),
                    repository::readChangeset));
    return new Changeset(
        change.base(),
        null,
        objects.editTree(baseRoot, files),
        description,
        FileListWriter.writeFiles(files, objects::storeObject));
  }

  private TreeValue createValue(FileEdit.Write write, @Nullable TreeValue oldValue) {
    FileMode mode =
        write.mode() != null
            ? write.mode()
            : oldValue instanceof TreeValue.File file ? file.mode() : FileMode.FILE;
    return switch (write.content()) {
      case FileEdit.Inline inline -> new TreeValue.File(mode, objects.storeBlob(inline.bytes()));
      case FileEdit.Uploaded uploaded ->
          new TreeValue.File(mode, repository.findBlob(uploaded.id()));
      case FileEdit.Submodule submodule -> new TreeValue.Submodule(submodule.commit());
    };
  }

  String readProposer(ChangesetId draft) {
    return drafts.readStatuses(List.of(draft)).getFirst().owner();
  }
}
