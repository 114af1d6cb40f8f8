package dev.piton.testing;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blame;
import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftService;
import dev.piton.api.DraftState;
import dev.piton.api.FeedEvent;
import dev.piton.api.FeedSource;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.ImportedCommit;
import dev.piton.api.KeyLookups;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Lineage;
import dev.piton.api.MainRequest;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.Scope;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.Squash;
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
import dev.piton.model.Digest;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileListWriter;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Text;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The whole {@link Repository} contract in its most direct form, for tests: no index, no batching,
 * one lock. It is also the naive model of the conflict rule. Tests override single methods to
 * inject delays and faults.
 */
public class InMemoryRepository implements Repository, FeedSource {
  public static final Caller ADMIN = new Caller("test", Scope.ADMIN, "test-token");
  public static final String AUTHOR = "Test <test@example.com>";

  private record KeyedLand(LandRequest request, LandResult.Landed result) {}

  private final Map<ObjectId, StoredObject> objects = new ConcurrentHashMap<>();
  private final Map<BlobId, BlobRef> largeBlobs = new ConcurrentHashMap<>();
  private final List<Tip> tips = new ArrayList<>(List.of(Tip.GENESIS));
  private final Map<List<String>, KeyedLand> landsByKey = new HashMap<>();
  private final InMemoryDrafts drafts = new InMemoryDrafts(this, this::storeDraft);
  private final ServiceRegistry services = new ServiceRegistry();
  private final List<ChangesetId> storedDrafts = new CopyOnWriteArrayList<>();
  private final ReplicaGitIndex gitIndex =
      new ReplicaGitIndex(this, new InMemoryGitReplica(this, () -> storedDrafts));
  private final AtomicLong fetchCount = new AtomicLong();

  public InMemoryRepository() {
    storeObject(Tree.EMPTY.toObject());
    storeObject(Changeset.GENESIS.toObject());
    gitIndex.addHandlers(services);
    services.addHandler(ChangeRecord.READ, (_, ids) -> drafts.readChanges(ids));
    services.addHandler(KeyLookups.FIND_DRAFT, drafts::findDraft);
    services.addHandler(KeyLookups.FIND_LAND, this::findLand);
    new InMemoryRefs().addHandlers(services);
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
    return TipBundle.of(readMain());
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
        .filter(id -> commit.equals(getChangeset(id).description().gitCommit()))
        .findFirst()
        .orElseThrow(() -> PitonException.notFound("rev=git:" + commit + " was not imported"));
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    fetchCount.incrementAndGet();
    Walker.serveFetch(wants, this::getObject, Tree::decode, sink);
  }

  @Override
  public BlobRef findBlob(BlobId id) {
    BlobRef large = largeBlobs.get(id);
    return large != null ? large : BlobRef.of(getObject(id));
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
          || getFiles(getChangeset(tip.changeset()).files()).stream()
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
      FileList files = getChangeset(tip.changeset()).files();
      List<StoredObject> newObjects = new ArrayList<>();
      files
          .iterateFiles(id -> {
            newObjects.add(getObject(id));
            return getObject(id);
          })
          .forEachRemaining(_ -> {});
      PathSelection paths =
          PathSelection.of(getFiles(files).stream().map(FileChange::path).toList());
      Walker.serveFetch(
          List.of(new Want.Walk(tip.root(), paths, Want.Depth.CONTENT)),
          this::getObject,
          Tree::decode,
          newObjects::add);
      sink.accept(new FeedEvent(List.of(getObject(tip.changeset())), newObjects));
    }
  }

  @Override
  public BlobRef putBlob(Caller caller, BlobId id, InputStream content) {
    caller.checkCanWrite();
    try {
      BlobRef blob = storeBlob(content.readAllBytes());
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
    batch.forEach(this::storeObject);
  }

  @Override
  public synchronized LandResult land(Caller caller, LandRequest request) {
    caller.checkCanLand();
    List<String> key = List.of(caller.subject(), request.idempotencyKey());
    KeyedLand previous = landsByKey.get(key);
    if (previous != null) {
      if (!describeRequest(previous.request()).equals(describeRequest(request))) {
        throw PitonException.invalidRequest(
            "idempotency_key=" + request.idempotencyKey() + " was used for another change");
      }
      return previous.result().toReplay();
    }
    LandResult result =
        switch (request) {
          case LandRequest.OfChange land ->
              landStack(caller, List.of(buildDraft(caller, land.change())), List.of(), List.of());
          case LandRequest.OfDraft land ->
              drafts.readStatuses(land.requireOpen()).stream()
                      .allMatch(status -> status.state() == DraftState.OPEN)
                  ? landDraft(caller, land)
                  : new LandResult.Conflict(List.of());
          case LandRequest.OnBranch land ->
              throw RefService.createAbsenceError(RefName.ofBranch(land.branch()));
          case LandRequest.OfImport land ->
              land.expectedTip().equals(getTip().changeset())
                  ? appendCommits(land.commits())
                  : new LandResult.Conflict(List.of());
        };
    if (result instanceof LandResult.Landed landed) {
      landsByKey.put(key, new KeyedLand(request, landed));
    }
    return result;
  }

  private synchronized Optional<LandResult.Landed> findLand(Caller caller, String key) {
    return Optional.ofNullable(landsByKey.get(List.of(caller.subject(), key)))
        .map(land -> land.result().toReplay());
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
            storeObject(
                StoredDraftKeys.addKey(buildDraft(caller, change), caller.draftKey()).toObject());
    storedDrafts.add(id);
    return id;
  }

  private LandResult landDraft(Caller caller, LandRequest.OfDraft request) {
    ChangesetId top = request.draft();
    List<Changeset> stack = new ArrayList<>();
    List<ChangesetId> ids = new ArrayList<>();
    for (ChangesetId id = top;
        getChangeset(id).isDraft();
        id = requireNonNull(getChangeset(id).parent())) {
      stack.addFirst(getChangeset(id));
      ids.addFirst(id);
    }
    if (stack.isEmpty()) {
      throw PitonException.invalidRequest("draft=" + top + " is not a draft");
    }
    ids.forEach(drafts::checkNotAbandoned);
    String message = request.squashMessage();
    LandResult result =
        message == null
            ? landStack(caller, stack, ids, request.requireUnchanged())
            : landSquash(caller, stack, request, message);
    for (int index = 0; result instanceof LandResult.Landed && index < ids.size(); index++) {
      drafts.setState(
          ids.get(index),
          DraftState.LANDED,
          tips.get(tips.size() - (message == null ? ids.size() - index : 1)).changeset());
    }
    if (result instanceof LandResult.Landed) {
      ids.forEach(id -> drafts.supersedeOpenDrafts(id, _ -> true));
    }
    return result;
  }

  private LandResult landSquash(
      Caller caller, List<Changeset> stack, LandRequest.OfDraft request, String message) {
    ChangesetId base = requireNonNull(stack.getFirst().parent());
    TreeSource trees = this::getTree;
    Squash squash = new Squash(path -> trees.findValue(getChangeset(base).root(), path));
    List<RepositoryPath> paths = new ArrayList<>(request.requireUnchanged());
    for (Changeset draft : stack) {
      squash.addDraft(draft, this::readObject);
      getFiles(draft.files()).forEach(file -> paths.add(file.path()));
      paths.addAll(Text.parsePaths(Blobs.readText(this, draft.description().requireUnchanged())));
    }
    String author = stack.getLast().description().author();
    Changeset draft = buildDraft(caller, Change.of(base, author, message, squash.listEdits()));
    return landStack(caller, List.of(draft), List.of(request.draft()), paths);
  }

  private LandResult landStack(
      Caller caller,
      List<Changeset> stack,
      List<ChangesetId> draftIds,
      List<RepositoryPath> requiredPaths) {
    Changeset base = getChangeset(requireNonNull(stack.getFirst().parent()));
    if (base.isDraft()) {
      throw PitonException.invalidRequest("base=" + stack.getFirst().parent() + " is a draft");
    }
    Set<RepositoryPath> paths = new TreeSet<>(requiredPaths);
    List<ImportedCommit> commits = new ArrayList<>();
    for (Changeset draft : stack) {
      Description source = draft.description();
      getFiles(draft.files()).forEach(file -> caller.checkCanLand(file.path()));
      getFiles(draft.files()).forEach(file -> paths.add(file.path()));
      paths.addAll(Text.parsePaths(Blobs.readText(this, source.requireUnchanged())));
      ChangesetId draftId = draftIds.isEmpty() ? null : draftIds.get(commits.size());
      commits.add(
          new ImportedCommit(
              new Description(
                  source.author(),
                  caller.subject(),
                  OffsetDateTime.now(ZoneOffset.UTC),
                  source.message(),
                  null,
                  draftId,
                  Text.empty(),
                  draftId == null ? Map.of() : createLandExtensions(draftId, draft)),
              draft.files()));
    }
    List<RepositoryPath> touchedPaths =
        tips.stream()
            .skip(base.getLandedSequence() + 1)
            .flatMap(tip -> getFiles(getChangeset(tip.changeset()).files()).stream())
            .map(FileChange::path)
            .toList();
    List<RepositoryPath> conflicts =
        paths.stream()
            .filter(path ->
                touchedPaths.stream()
                    .anyMatch(touched -> touched.isWithin(path) || path.isWithin(touched)))
            .toList();
    return conflicts.isEmpty() ? appendCommits(commits) : new LandResult.Conflict(conflicts);
  }

  private synchronized LandResult appendCommits(List<ImportedCommit> commits) {
    for (ImportedCommit commit : commits) {
      Tip parent = tips.getLast();
      Changeset changeset =
          new Changeset(
              parent.changeset(),
              parent.sequence() + 1,
              editTree(parent.root(), getFiles(commit.files())),
              commit.description(),
              commit.files());
      tips.add(Tip.of((ChangesetId) storeObject(changeset.toObject()), changeset));
    }
    notifyAll();
    return new LandResult.Landed(tips.getLast().changeset(), tips.getLast().sequence());
  }

  private Map<String, String> createLandExtensions(ChangesetId id, Changeset draft) {
    List<Changeset> stack = new ArrayList<>(List.of(getChangeset(id)));
    while (!Objects.equals(stack.getFirst().parent(), draft.parent())) {
      stack.addFirst(getChangeset(requireNonNull(stack.getFirst().parent())));
    }
    TreeSource trees = this::getTree;
    TreeId root = getChangeset(requireNonNull(draft.parent())).root();
    Squash squash = new Squash(path -> trees.findValue(root, path));
    stack.forEach(each -> squash.addDraft(each, this::readObject));
    return Lineage.createLandExtensions(readProposer(id), stack, squash.hasCollision());
  }

  private String readProposer(ChangesetId draft) {
    return drafts.readStatuses(List.of(draft)).getFirst().owner();
  }

  private Changeset buildDraft(Caller caller, Change change) {
    change.files().forEach(edit -> caller.checkCanDraft(edit.path()));
    TreeId baseRoot = getChangeset(change.base()).root();
    TreeSource trees = this::getTree;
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
            Text.create(change.message(), this::storeObject),
            null,
            null,
            Text.fromPaths(change.listRequiredPaths(files), this::storeObject),
            lineage == null
                ? Map.of()
                : lineage.toExtensions(
                    lineage.predecessor() == null
                        ? caller.subject()
                        : readProposer(lineage.predecessor()),
                    caller.subject(),
                    this::readChangeset));
    return new Changeset(
        change.base(),
        null,
        editTree(baseRoot, files),
        description,
        FileListWriter.writeFiles(files, this::storeObject));
  }

  private TreeValue createValue(FileEdit.Write write, @Nullable TreeValue oldValue) {
    FileMode mode =
        write.mode() != null
            ? write.mode()
            : oldValue instanceof TreeValue.File file ? file.mode() : FileMode.FILE;
    return switch (write.content()) {
      case FileEdit.Inline inline -> new TreeValue.File(mode, storeBlob(inline.bytes()));
      case FileEdit.Uploaded uploaded -> new TreeValue.File(mode, findBlob(uploaded.id()));
      case FileEdit.Submodule submodule -> new TreeValue.Submodule(submodule.commit());
    };
  }

  /**
   * Returns a value that is equal for equal requests; inline content is an array, which compares by
   * reference.
   */
  private static Object describeRequest(LandRequest request) {
    if (!(request instanceof LandRequest.OfChange land)) {
      return request;
    }
    Change change = land.change();
    List<Object> files =
        change.files().stream()
            .<Object>map(edit ->
                edit instanceof FileEdit.Write write
                        && write.content() instanceof FileEdit.Inline inline
                    ? new FileEdit.Write(
                        write.path(),
                        new FileEdit.Uploaded(new BlobId(Digest.compute(inline.bytes()))),
                        write.mode(),
                        write.copyFrom())
                    : edit)
            .toList();
    return List.of(
        change.base(), change.author(), change.message(), files, change.requireUnchanged());
  }

  private TreeId editTree(TreeId root, List<FileChange> files) {
    return TreeEditor.applyChanges(
        this::getTree, root, files.iterator(), (object, _) -> storeObject(object));
  }

  private BlobRef storeBlob(byte[] content) {
    BlobRef blob = BlobWriter.writeBlob(content, this::storeObject);
    if (blob.manifest() != null) {
      largeBlobs.put(blob.id(), blob);
    }
    return blob;
  }

  private List<FileChange> getFiles(FileList files) {
    List<FileChange> list = new ArrayList<>();
    files.iterateFiles(this::getObject).forEachRemaining(list::add);
    return list;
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

  private Tree getTree(TreeId id) {
    return Tree.decode(getObject(id));
  }

  private Changeset getChangeset(ChangesetId id) {
    return Changeset.decode(getObject(id));
  }

  private StoredObject getObject(ObjectId id) {
    StoredObject object = objects.get(id);
    if (object == null) {
      throw PitonException.notFound(id.describe() + " does not exist");
    }
    return object;
  }

  private ObjectId storeObject(StoredObject object) {
    objects.put(object.id(), object);
    return object.id();
  }
}
