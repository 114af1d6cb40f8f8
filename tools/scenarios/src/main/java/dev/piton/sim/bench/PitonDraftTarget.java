package dev.piton.sim.bench;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.client.PitonClient;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.sim.run.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Creates one draft for each edit, all on one base. Each writer has its own connection. A receipt
 * covers the draft's id, its base, the key, and the file's path and blob id.
 */
final class PitonDraftTarget implements LandTarget {
  private static final int PAGE_DRAFT_COUNT = 500;

  private final StoreClients stores;
  private final String directory;
  private final List<PitonClient> clients;
  private final ChangesetId base;

  /** No other draft has a file below {@code directory}. */
  PitonDraftTarget(StoreClients stores, String directory, int writerCount)
      throws InterruptedException {
    this.stores = stores;
    this.directory = directory;
    clients = stores.openWriters(writerCount);
    base = Tasks.retryTransient(clients.getFirst()::readMain).changeset();
  }

  @Override
  public String landEdit(Edit edit, long deadlineNanos) throws InterruptedException {
    PitonClient client = clients.get(edit.writerIndex());
    Caller caller = client.getCaller().withDraftKey(edit.key());
    Change change =
        PitonLandTarget.createChange(
            base, edit.key(), List.of(PitonLandTarget.createWrite(edit.path(), edit.content())));
    ChangesetId draft = Tasks.retryTransient(() -> client.createDraft(caller, change));
    return formatReceipt(draft, base, edit.key(), PitonLandTarget.hashFiles(change));
  }

  @Override
  public boolean movesMain() {
    return false;
  }

  @Override
  public void visitReceipts(Consumer<String> visitor) throws InterruptedException {
    List<PitonClient> readers = stores.openReaders(LandLoad.GROUP_COUNT);
    Tasks.runAll(
        IntStream.range(0, readers.size()).boxed().toList(),
        groupIndex -> {
          PitonClient reader = readers.get(groupIndex);
          List<RepositoryPath> paths =
              List.of(RepositoryPath.of(LandLoad.formatGroupPath(directory, groupIndex)));
          DraftQuery query =
              new DraftQuery(DraftState.OPEN, null, null, paths, PAGE_DRAFT_COUNT, null);
          do {
            DraftQuery pageQuery = query;
            DraftPage page = Tasks.retryTransient(() -> reader.getDrafts().listDrafts(pageQuery));
            Tasks.retryTransient(() -> readReceipts(reader, page.drafts())).forEach(visitor);
            query = query.withCursor(page.next());
          } while (query.cursor() != null);
        });
  }

  /** Reads every draft back, and the trees of the first. */
  private static List<String> readReceipts(PitonClient reader, List<DraftEntry> entries) {
    List<String> receipts = new ArrayList<>();
    if (entries.isEmpty()) {
      return receipts;
    }
    List<StoredObject> objects =
        reader.readObjects(entries.stream().map(DraftEntry::changeset).toList());
    for (DraftEntry entry : entries) {
      Changeset draft = Changeset.decode(objects.get(receipts.size()));
      List<FileChange> files = draft.files().files();
      FileChange file = files.getFirst();
      if (receipts.isEmpty()
          && !Objects.equals(reader.findValue(draft.root(), file.path()), file.value())) {
        throw new IllegalStateException(
            "the root of draft=" + entry.changeset() + " lacks its path=" + file.path());
      }
      receipts.add(
          formatReceipt(
              entry.changeset(),
              entry.parent(),
              entry.message(),
              PitonLandTarget.hashFiles(files)));
    }
    return receipts;
  }

  private static String formatReceipt(ChangesetId id, ChangesetId base, String key, long fileSum) {
    return id + " " + base + " " + key + " " + fileSum;
  }

  @Override
  public long digestDirectory(String path) {
    throw new UnsupportedOperationException("drafts do not change main");
  }

  @Override
  public void close() {
    clients.forEach(PitonClient::close);
  }
}
