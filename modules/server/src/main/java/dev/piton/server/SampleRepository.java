package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Blame;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.MainRequest;
import dev.piton.api.ReadOnlyRepository;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeEditor;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Generated files in memory, with only the reads that the jobs of a {@link HostWarmUp} cause. One
 * thread may add modules while others read.
 */
final class SampleRepository implements ReadOnlyRepository {
  private static final int SMALL_FILE_COUNT = 24;
  private static final int LINE_COUNT = 60;

  /** The file then spans several TLS records and response buffers. */
  private static final int LARGE_LINE_COUNT = 4000;

  /** A cache prefetches only if its reads of main take at least 10 ms. */
  private static final Duration MAIN_LATENCY = Duration.ofMillis(12);

  private final Map<ObjectId, StoredObject> objects = new ConcurrentHashMap<>();
  private final Random random = new Random(0);
  private volatile TipBundle main = new TipBundle(Tip.GENESIS, List.of());

  /** A cache may read main before the first module exists, and then fetch what that tip names. */
  SampleRepository() {
    storeObject(Tree.EMPTY.toObject());
    storeObject(Changeset.GENESIS.toObject());
  }

  static String formatModulePath(int moduleIndex) {
    return "modules/m" + moduleIndex;
  }

  static String formatFilePath(int moduleIndex, int fileIndex) {
    return formatModulePath(moduleIndex) + "/src/p" + fileIndex % 8 + "/F" + fileIndex + ".java";
  }

  /** Advances main by a changeset that adds the module. */
  void addModule(int moduleIndex) {
    List<FileChange> files = new ArrayList<>();
    for (int index = 0; index <= SMALL_FILE_COUNT; index++) {
      byte[] text = generateText(index < SMALL_FILE_COUNT ? LINE_COUNT : LARGE_LINE_COUNT);
      StoredObject blob = storeObject(StoredObject.create(ObjectKind.BLOB, text));
      files.add(
          new FileChange(
              RepositoryPath.of(formatFilePath(moduleIndex, index)),
              new TreeValue.File(FileMode.FILE, BlobRef.of(blob)),
              null));
    }
    files.sort(Comparator.comparing(FileChange::path));
    Tip parent = main.tip();
    List<StoredObject> bundle = new ArrayList<>();
    TreeId root =
        TreeEditor.applyChanges(
            this, parent.root(), files.iterator(), (tree, _) -> bundle.add(storeObject(tree)));
    Changeset changeset =
        new Changeset(
            parent.changeset(),
            parent.sequence() + 1,
            root,
            Changeset.GENESIS.description(),
            FileList.EMPTY);
    ChangesetId id = (ChangesetId) storeObject(changeset.toObject()).id();
    main = new TipBundle(Tip.of(id, changeset), bundle);
  }

  private byte[] generateText(int lineCount) {
    StringBuilder text = new StringBuilder();
    for (int line = 0; line < lineCount; line++) {
      text.append("    total += ").append(random.nextLong()).append(";\n");
    }
    return text.toString().getBytes(UTF_8);
  }

  private StoredObject storeObject(StoredObject object) {
    objects.put(object.id(), object);
    return object;
  }

  @Override
  public TipBundle readMain(MainRequest request) {
    LockSupport.parkNanos(MAIN_LATENCY.toNanos());
    return main;
  }

  @Override
  public Tip readRecentTip() {
    return main.tip();
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    Walker.serveFetch(wants, this::getObject, Tree::decode, sink);
  }

  private StoredObject getObject(ObjectId id) {
    StoredObject object = objects.get(id);
    if (object == null) {
      throw PitonException.notFound("the sample repository lacks " + id.describe());
    }
    return object;
  }

  /** Attributes the lines of any small file to {@code changeset}. */
  @Override
  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    Blame.Origin origin = Blame.Origin.of(changeset, readChangeset(changeset));
    return new Blame(origin.point(), List.of(new Blame.Range(LINE_COUNT, origin)));
  }

  @Override
  public Tip awaitTip(long afterSequence, Duration timeout) {
    throw createRejection();
  }

  @Override
  public ChangesetId resolveSequence(long sequence) {
    throw createRejection();
  }

  @Override
  public ChangesetId resolveGitCommit(GitCommitId commit) {
    throw createRejection();
  }

  @Override
  public BlobRef findBlob(BlobId id) {
    throw createRejection();
  }

  @Override
  public List<HistoryEntry> readHistory(HistoryQuery query) {
    throw createRejection();
  }

  private static PitonException createRejection() {
    return PitonException.invalidRequest("the sample repository serves only files and blames");
  }
}
