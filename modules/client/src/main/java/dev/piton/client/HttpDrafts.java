package dev.piton.client;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftService;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.client.protocol.ContentUploader;
import dev.piton.client.protocol.Rpc;
import dev.piton.model.ChangesetId;
import java.util.List;

/** The draft index over HTTP. Thread-safe. */
record HttpDrafts(HttpRepository repository) implements DraftService {
  @Override
  public DraftPage listDrafts(DraftQuery query) {
    return repository.callRpc(Rpc.LIST_DRAFTS, null, query);
  }

  @Override
  public List<DraftStatus> readStatuses(List<ChangesetId> drafts) {
    return repository.callRpc(Rpc.READ_DRAFT_STATUSES, null, drafts);
  }

  @Override
  public DraftEvents readEvents(DraftEvents.Query query) {
    return repository.callRpc(Rpc.READ_DRAFT_EVENTS, null, query);
  }

  @Override
  public ChangesetId stageDraft(Caller caller, Change change) {
    return repository.callRpc(
        Rpc.STAGE_DRAFT, caller, ContentUploader.uploadContent(repository, caller, change));
  }

  @Override
  public void updateDrafts(Caller caller, DraftUpdate update) {
    repository.callRpc(Rpc.UPDATE_DRAFTS, caller, update);
  }
}
