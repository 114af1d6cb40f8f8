package dev.piton.api;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import java.io.InputStream;
import java.util.List;

/** A repository that rejects every write, and has no draft index and no services. */
public interface ReadOnlyRepository extends Repository {
  @Override
  default BlobRef putBlob(Caller caller, BlobId id, InputStream content) {
    throw createReadOnlyError();
  }

  @Override
  default void putObjects(Caller caller, List<StoredObject> objects) {
    throw createReadOnlyError();
  }

  @Override
  default LandResult land(Caller caller, LandRequest request) {
    throw createReadOnlyError();
  }

  @Override
  default ChangesetId createDraft(Caller caller, Change change) {
    throw createReadOnlyError();
  }

  @Override
  default DraftService getDrafts() {
    throw createReadOnlyError();
  }

  @Override
  default byte[] callService(Caller caller, ServiceCall call) {
    throw createReadOnlyError();
  }

  private static PitonException createReadOnlyError() {
    return new PitonException(ErrorCode.FORBIDDEN, "this view of the repository is read-only");
  }
}
