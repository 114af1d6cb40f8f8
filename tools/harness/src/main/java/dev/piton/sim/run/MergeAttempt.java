package dev.piton.sim.run;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.HistoryRecord.Draft;
import dev.piton.sim.trace.ScriptedEdit;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One merge of a trace: reads its files at the base, edits them, and lands. Not thread-safe. */
final class MergeAttempt {
  static final String AUTHOR = "Simulator <simulator@example.com>";
  private static final int MAX_INLINE_FILE_BYTES = 1 << 20;
  private static final int MAX_INLINE_TOTAL_BYTES = 16 << 20;
  private static final int UPLOAD_BATCH_BYTES = 8 << 20;
  private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Repository repository;
  private final Caller caller;
  private final String key;
  private final List<Draft> drafts = new ArrayList<>();
  private final List<StoredObject> uploads = new ArrayList<>();
  private long uploadBytes;
  private long contentDigest;
  private long inlineBytes;
  private int attemptCount;
  private long requestMicros;

  MergeAttempt(Repository repository, Caller caller, String key) {
    this.repository = repository;
    this.caller = caller;
    this.key = key;
  }

  long getContentDigest() {
    return contentDigest;
  }

  long getRequestMicros() {
    return requestMicros;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  /**
   * Lands the change, and repeats it under its key while the outcome is unknown. A rejection is not
   * retried, so that the checker can hold Piton to "this request never lands".
   */
  LandResult landChange(ChangesetId base, List<ScriptedEdit> edits) throws InterruptedException {
    return sendRequest(
        new LandRequest.OfChange(key, Change.of(base, AUTHOR, key, applyEdits(base, edits))));
  }

  /** As {@link #landChange}, for a stack. {@code listener} gets the drafts after each creation. */
  LandResult landStack(
      ChangesetId base, List<List<ScriptedEdit>> stack, Consumer<List<Draft>> listener)
      throws InterruptedException {
    stack.forEach(edits -> drafts.add(new Draft(key + "/" + drafts.size(), edits, 0, null)));
    ChangesetId top = base;
    for (int index = 0; index < drafts.size(); index++) {
      Draft draft = drafts.get(index);
      long previousDigest = contentDigest;
      top =
          repository.createDraft(
              caller, Change.of(top, AUTHOR, draft.message(), applyEdits(top, draft.files())));
      drafts.set(
          index,
          new Draft(
              draft.message(), draft.files(), contentDigest - previousDigest, top.toString()));
      listener.accept(List.copyOf(drafts.subList(0, index + 1)));
    }
    return sendRequest(new LandRequest.OfDraft(key, top));
  }

  List<Draft> getDrafts() {
    return List.copyOf(drafts);
  }

  private LandResult sendRequest(LandRequest request) throws InterruptedException {
    long startNanos = System.nanoTime();
    long deadlineNanos = startNanos + OUTCOME_TIMEOUT.toNanos();
    attemptCount++;
    LandResult result = repository.land(caller, request);
    while (result instanceof LandResult.Unknown && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(RETRY_DELAY);
      attemptCount++;
      try {
        result = repository.land(caller, request);
      } catch (PitonException e) {
        // A rejection of this attempt says nothing about the earlier ones.
        if (!e.getCode().isTransient()) {
          throw e;
        }
      }
    }
    requestMicros = (System.nanoTime() - startNanos) / 1000;
    return result;
  }

  private List<FileEdit> applyEdits(ChangesetId base, List<ScriptedEdit> edits) {
    List<RepositoryPath> paths =
        edits.stream().map(edit -> RepositoryPath.of(edit.path())).toList();
    Map<String, TreeValue.File> baseFiles = new HashMap<>();
    Walker.visitWalk(
        repository,
        new Want.Walk(base, PathSelection.of(paths), Want.Depth.PATH),
        new Walker.Visitor() {
          @Override
          public void visitEntry(RepositoryPath path, TreeValue value) {
            if (value instanceof TreeValue.File file && file.mode() != FileMode.SYMLINK) {
              baseFiles.put(path.toString(), file);
            }
          }
        });
    Map<ObjectId, StoredObject> objects = new HashMap<>();
    List<ObjectId> editedIds =
        edits.stream()
            .filter(edit -> edit.action() == ScriptedEdit.Action.EDIT)
            .flatMap(edit -> Stream.ofNullable(baseFiles.get(edit.path())))
            .map(file -> file.blob().getFirstObject())
            .toList();
    repository.readObjects(editedIds).forEach(object -> objects.put(object.id(), object));
    List<FileEdit> files = new ArrayList<>();
    for (ScriptedEdit edit : edits) {
      TreeValue.File before = baseFiles.get(edit.path());
      byte[] oldContent = new byte[0];
      if (before != null && edit.action() == ScriptedEdit.Action.EDIT) {
        StoredObject whole = objects.get(before.blob().id());
        oldContent = whole == null ? Blobs.readBytes(repository, before.blob()) : whole.decode();
      }
      files.add(
          edit.action() == ScriptedEdit.Action.DELETE
              ? FileEdit.deleteFile(edit.path())
              : new FileEdit.Write(
                  RepositoryPath.of(edit.path()),
                  toContent(edit.applyTo(oldContent)),
                  before == null ? FileMode.FILE : null,
                  null));
    }
    uploadBatch();
    return files;
  }

  private FileEdit.Content toContent(byte[] content) {
    contentDigest += ContentDigest.hashContent(content);
    if (content.length <= MAX_INLINE_FILE_BYTES && inlineBytes < MAX_INLINE_TOTAL_BYTES) {
      inlineBytes += content.length;
      return new FileEdit.Inline(content);
    }
    BlobId id = new BlobId(Digest.compute(content));
    if (content.length <= Limits.MAX_OBJECT_BYTES) {
      uploads.add(StoredObject.create(ObjectKind.BLOB, content));
      uploadBytes += ObjectId.KEY_BYTES + uploads.getLast().encoded().length;
      if (uploadBytes >= UPLOAD_BATCH_BYTES) {
        uploadBatch();
      }
      return new FileEdit.Uploaded(id);
    }
    return new FileEdit.Uploaded(
        repository.putBlob(caller, id, new ByteArrayInputStream(content)).id());
  }

  private void uploadBatch() {
    if (!uploads.isEmpty()) {
      repository.putObjects(caller, List.copyOf(uploads));
      uploads.clear();
      uploadBytes = 0;
    }
  }
}
