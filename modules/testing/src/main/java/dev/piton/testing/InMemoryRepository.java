package dev.piton.testing;

import dev.piton.api.Blame;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftService;
import dev.piton.api.FeedEvent;
import dev.piton.api.FeedSource;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.ImportedCommit;
import dev.piton.api.KeyLookups;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.MainRequest;
import dev.piton.api.MergeSources;
import dev.piton.api.Repository;
import dev.piton.api.Scope;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.StoredDraftKeys;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.api.git.ReplicaGitIndex;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListWriter;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.Tree;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The whole {@link Repository} contract in its most direct form, for tests: no index, no batching,
 * one lock. Tests override single methods to inject delays and faults.
 */
public class InMemoryRepository implements Repository, FeedSource {
  public static final Caller ADMIN = new Caller("test", Scope.ADMIN, "test-token");
  public static final String AUTHOR = "Test <test@example.com>";

  private final InMemoryObjects objects = new InMemoryObjects();
  private final List<Tip> tips = new ArrayList<>(List.of(Tip.GENESIS));
  private final InMemoryDrafts drafts = new InMemoryDrafts(this, this::storeDraft);
  private final InMemoryDraftBuilder draftBuilder = new InMemoryDraftBuilder(this, objects, drafts);
  private final InMemoryLands lands = new InMemoryLands(this, objects, drafts, draftBuilder, tips);
  private final InMemoryRefs refs = new InMemoryRefs();
  private final ServiceRegistry services = new ServiceRegistry();
  private final List<ChangesetId> storedDrafts = new CopyOnWriteArrayList<>();
  private final ReplicaGitIndex gitIndex =
      new ReplicaGitIndex(this, new InMemoryGitReplica(this, () -> storedDrafts));
  private final AtomicLong fetchCount = new AtomicLong();

  public InMemoryRepository() {
    objects.storeObject(Tree.EMPTY.toObject());
    objects.storeObject(Changeset.GENESIS.toObject());
    gitIndex.addHandlers(services, this);
    services.addHandler(ChangeRecord.READ, (_, ids) -> drafts.readChanges(ids));
    services.addHandler(KeyLookups.FIND_DRAFT, drafts::findDraft);
    services.addHandler(KeyLookups.FIND_LAND, this::findLand);
    services.addHandler(MergeSources.RECORD, (_, _) -> true);
    refs.addHandlers(services);
  }

  /** Lands {@code files} on the tip, which must succeed. */
  public synchronized Tip landFiles(List<FileEdit> files) {
    land(
        ADMIN,
        new LandRequest.OfChange(
            "land-" + tips.size(),
            Change.of(tips.getLast().changeset(), AUTHOR, "change " + tips.size(), files)));
    return tips.getLast();
  }

  public Tip landFiles(FileEdit... files) {
    return landFiles(List.of(files));
  }

  /** Uploads {@code content}, for {@link #importFiles}. */
  public TreeValue storeFile(FileMode mode, String content) {
    return new TreeValue.File(
        mode, BlobWriter.writeBlob(content.getBytes(StandardCharsets.UTF_8), this::uploadObject));
  }

  /** Appends a changeset without the checks of a land, as an import or an earlier release did. */
  public synchronized void importFiles(String message, List<FileChange> files) {
    ImportedCommit commit =
        new ImportedCommit(
            Description.of(
                "A <a>", "", OffsetDateTime.parse("2020-01-01T00:00Z"), new Text.Inline(message)),
            FileListWriter.writeFiles(
                files.stream().sorted(Comparator.comparing(FileChange::path)).toList(),
                this::uploadObject));
    Tip tip = readMain();
    land(
        ADMIN, new LandRequest.OfImport("key-" + tip.sequence(), tip.changeset(), List.of(commit)));
  }

  private void uploadObject(StoredObject object) {
    putObjects(ADMIN, List.of(object));
  }

  /** Returns the number of calls of {@link #fetch}, each of which would be a round trip. */
  public long getFetchCount() {
    return fetchCount.get();
  }

  /** Calls {@link #readMain()}, so that a test overrides only that. */
  @Override
  public TipBundle readMain(MainRequest request) {
    return TipBundle.of(readMain()).withRefVersion(request, refs.getVersion());
  }

  @Override
  public Tip readMain() {
    return getTip();
  }

  @Override
  public Tip readRecentTip() {
    return getTip();
  }

  @Override
  public synchronized Tip awaitTip(long afterSequence, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (tips.size() - 1 <= afterSequence && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PitonException.unavailable("interrupted while waiting for main", e);
    }
    return tips.getLast();
  }

  @Override
  public ChangesetId resolveSequence(long sequence) {
    return getTip(sequence).changeset();
  }

  @Override
  public synchronized ChangesetId resolveGitCommit(GitCommitId commit) {
    return tips.reversed().stream()
        .map(Tip::changeset)
        .filter(id -> commit.equals(objects.getChangeset(id).description().gitCommit()))
        .findFirst()
        .orElseThrow(() -> PitonException.notFound("rev=git:" + commit + " was not imported"));
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    fetchCount.incrementAndGet();
    Walker.serveFetch(wants, objects::getObject, Tree::decode, sink);
  }

  @Override
  public BlobRef findBlob(BlobId id) {
    return objects.findBlob(id);
  }

  @Override
  public synchronized List<HistoryEntry> readHistory(HistoryQuery query) {
    getTip(query.throughSequence());
    List<HistoryEntry> entries = new ArrayList<>();
    for (long sequence = query.afterSequence() + 1;
        sequence <= query.throughSequence();
        sequence++) {
      Tip tip = getTip(sequence);
      if (query.paths().contains(RepositoryPath.ROOT)
          || objects.getFiles(objects.getChangeset(tip.changeset()).files()).stream()
              .anyMatch(file -> query.paths().stream().anyMatch(file.path()::isWithin))) {
        entries.add(new HistoryEntry(tip.changeset(), sequence));
      }
    }
    return (query.isNewestFirst() ? entries.reversed() : entries)
        .stream().limit(query.limit()).toList();
  }

  /** Blame lives in a module above this one; a test that needs it overrides this method. */
  @Override
  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    throw new UnsupportedOperationException("override readBlame to serve path=" + path);
  }

  @Override
  public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
    long sequence = afterSequence;
    while (true) {
      if (awaitTip(sequence, Duration.ofSeconds(1)).sequence() <= sequence) {
        sink.accept(FeedEvent.HEARTBEAT);
        continue;
      }
      sequence++;
      Tip tip = getTip(sequence);
      FileList files = objects.getChangeset(tip.changeset()).files();
      List<StoredObject> newObjects = new ArrayList<>();
      files
          .iterateFiles(id -> {
            newObjects.add(objects.getObject(id));
            return objects.getObject(id);
          })
          .forEachRemaining(_ -> {});
      PathSelection paths =
          PathSelection.of(objects.getFiles(files).stream().map(FileChange::path).toList());
      Walker.serveFetch(
          List.of(new Want.Walk(tip.root(), paths, Want.Depth.CONTENT)),
          objects::getObject,
          Tree::decode,
          newObjects::add);
      sink.accept(new FeedEvent(List.of(objects.getObject(tip.changeset())), newObjects));
    }
  }

  @Override
  public BlobRef putBlob(Caller caller, BlobId id, InputStream content) {
    caller.checkCanWrite();
    try {
      BlobRef blob = objects.storeBlob(content.readAllBytes());
      if (!blob.id().equals(id)) {
        throw PitonException.invalidRequest(
            "the content hashes to " + blob.id() + ", not to id=" + id);
      }
      return blob;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void putObjects(Caller caller, List<StoredObject> batch) {
    caller.checkCanWrite();
    batch.forEach(StoredObject::decode);
    batch.forEach(objects::storeObject);
  }

  @Override
  public synchronized LandResult land(Caller caller, LandRequest request) {
    try {
      return lands.land(caller, request);
    } finally {
      notifyAll(); // A land that fails may already have appended tips.
    }
  }

  private synchronized Optional<LandResult.Landed> findLand(Caller caller, String key) {
    return lands.findLand(caller, key);
  }

  @Override
  public ChangesetId createDraft(Caller caller, Change change) {
    ChangesetId id = drafts.stageDraft(caller, change);
    drafts.addDraft(id, id);
    return id;
  }

  @Override
  public DraftService getDrafts() {
    return drafts;
  }

  /** Returns the registry, to which a test adds the handlers that it needs. */
  public ServiceRegistry getServices() {
    return services;
  }

  @Override
  public byte[] callService(Caller caller, ServiceCall call) {
    return services.handleCall(caller, call);
  }

  private ChangesetId storeDraft(Caller caller, Change change) {
    ChangesetId id =
        (ChangesetId)
            objects.storeObject(
                StoredDraftKeys.addKey(draftBuilder.buildDraft(caller, change), caller.draftKey())
                    .toObject());
    storedDrafts.add(id);
    return id;
  }

  private synchronized Tip getTip() {
    return tips.getLast();
  }

  private synchronized Tip getTip(long sequence) {
    if (sequence >= tips.size()) {
      throw PitonException.notFound("sequence=" + sequence + " is past main's tip");
    }
    return tips.get((int) sequence);
  }
}
