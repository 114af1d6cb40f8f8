package dev.piton.workspace.commit;

import dev.piton.api.BlobUploads;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.Limits;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.StoredObject;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.ScanResult;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns local changes into a {@link Change}. Small content travels inline, so a typical land is one
 * request; the rest is uploaded first, in bounded memory.
 */
final class ChangeBuilder {
  private static final int MAX_INLINE_FILE_BYTES = 256 << 10;
  private static final int MAX_INLINE_TOTAL_BYTES = 2 << 20;
  private static final int UPLOAD_BATCH_BYTES = 8 << 20;

  private final Repository repository;
  private final Caller caller;
  private final LocalFiles files;
  private final List<StoredObject> uploadBatch = new ArrayList<>();
  private int uploadBatchBytes;
  private int inlineBytes;

  private ChangeBuilder(Repository repository, Caller caller, LocalFiles files) {
    this.repository = repository;
    this.caller = caller;
    this.files = files;
  }

  static Change buildChange(Workspace workspace, WorkspaceStatus status, CommitRequest request) {
    workspace.checkPathsExist(request.paths(), status.scan());
    checkChanges(workspace, status, request);
    return new Change(
            workspace.getState().base().changeset(),
            request.author(),
            Objects.requireNonNull(request.message()),
            buildEdits(workspace, status, request.caller(), status.scan().changes()),
            request.requireUnchanged())
        .withBranch(
            request.branch() != null ? request.branch() : workspace.getState().base().branch());
  }

  static void checkChanges(Workspace workspace, WorkspaceStatus status, CommitRequest request) {
    checkNames(status.scan());
    ConflictReview.checkResolved(workspace, status, request);
    checkMessage(request);
  }

  static void checkNames(ScanResult scan) {
    if (!scan.unsupportedPaths().isEmpty()) {
      throw new WorkspaceException(
          "these names are not UTF-8 or are too long; rename or ignore them: "
              + WorkspaceException.describePaths(scan.unsupportedPaths()));
    }
  }

  static void checkMessage(CommitRequest request) {
    if (request.message() == null || request.message().isBlank()) {
      throw new WorkspaceException("the local changes need a message (-m)");
    }
  }

  /** {@code changes} are among those of {@code status}. */
  static List<FileEdit> buildEdits(
      Workspace workspace, WorkspaceStatus status, Caller caller, List<LocalChange> changes) {
    ContentReview.checkNoConversions(workspace, status, changes);
    try (LocalFiles files = workspace.openLocalFiles()) {
      ChangeBuilder builder = new ChangeBuilder(workspace.getRepository(), caller, files);
      List<FileEdit> edits = new ArrayList<>();
      for (LocalChange change : changes) {
        WorkspaceException.checkNotInterrupted();
        LocalChange source = status.renameSources().get(change.path());
        edits.add(
            change.mode() == null
                ? new FileEdit.Delete(change.path())
                : new FileEdit.Write(
                    change.path(),
                    builder.prepareContent(change, source == null ? change.base() : source.base()),
                    change.mode(),
                    source == null ? null : source.path()));
      }
      builder.uploadBatch();
      return edits;
    }
  }

  /** {@code known} is a version that the repository holds, and that the file may still have. */
  private FileEdit.Content prepareContent(LocalChange change, @Nullable FileVersion known) {
    Limits.checkLimit(change.path() + " size_bytes", change.sizeBytes(), Limits.MAX_BLOB_BYTES);
    if (change.sizeBytes() > Limits.MAX_OBJECT_BYTES) {
      BlobId id = files.computeVersion(change).blob();
      if (known == null || !known.blob().equals(id)) {
        BlobUploads.putBlob(repository, caller, id, () -> files.openFile(change));
      }
      return new FileEdit.Uploaded(id);
    }
    byte[] content = files.readContent(change);
    if (known != null
        && known.sizeBytes() == content.length
        && known.blob().digest().equals(Digest.compute(content))) {
      return new FileEdit.Uploaded(known.blob());
    }
    if (content.length <= MAX_INLINE_FILE_BYTES
        && inlineBytes + content.length <= MAX_INLINE_TOTAL_BYTES) {
      inlineBytes += content.length;
      return new FileEdit.Inline(content);
    }
    StoredObject blob = StoredObject.create(ObjectKind.BLOB, content);
    uploadBatch.add(blob);
    uploadBatchBytes += ObjectId.KEY_BYTES + blob.encoded().length;
    if (uploadBatchBytes >= UPLOAD_BATCH_BYTES) {
      uploadBatch();
    }
    return new FileEdit.Uploaded((BlobId) blob.id());
  }

  private void uploadBatch() {
    if (!uploadBatch.isEmpty()) {
      repository.putObjects(caller, List.copyOf(uploadBatch));
      uploadBatch.clear();
      uploadBatchBytes = 0;
    }
  }
}
