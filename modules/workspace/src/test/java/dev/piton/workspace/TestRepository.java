package dev.piton.workspace;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftService;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import dev.piton.testing.InMemoryRepository;
import dev.piton.workspace.checkout.Download;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A repository whose main is described as in {@link TestFiles}, and whose recent tip can lag. */
class TestRepository extends InMemoryRepository {
  private final AtomicReference<Function<Supplier<LandResult>, LandResult>> landInterceptor =
      new AtomicReference<>(Supplier::get);
  private final AtomicReference<Function<Supplier<ChangesetId>, ChangesetId>> draftInterceptor =
      new AtomicReference<>(Supplier::get);
  private final AtomicReference<Consumer<Runnable>> updateInterceptor =
      new AtomicReference<>(Runnable::run);
  private Map<String, String> files = Map.of();
  private volatile @Nullable Tip recentTip;
  private volatile @Nullable ObjectId hiddenId;
  private volatile CountDownLatch speculationStarted = new CountDownLatch(0);

  /** Makes main hold exactly {@code newFiles}. */
  Tip replaceFiles(Map<String, String> newFiles) {
    List<FileEdit> edits = new ArrayList<>();
    files.keySet().stream()
        .filter(path -> !newFiles.containsKey(path))
        .forEach(path -> edits.add(FileEdit.deleteFile(path)));
    newFiles.forEach((path, value) -> {
      if (!value.equals(files.get(path))) {
        edits.add(createEdit(path, value));
      }
    });
    files = newFiles;
    return edits.isEmpty() ? super.readMain() : landFiles(edits);
  }

  private static FileEdit createEdit(String path, String value) {
    FileMode mode = FileMode.parse(value.substring(0, value.indexOf(':')));
    FileEdit.Content content =
        mode == FileMode.SUBMODULE
            ? new FileEdit.Submodule(new GitCommitId("1".repeat(40)))
            : new FileEdit.Inline(value.substring(value.indexOf(':') + 1).getBytes(UTF_8));
    return new FileEdit.Write(RepositoryPath.of(path), content, mode, null);
  }

  /** Reports {@code tip} as recent, and delays the next read of main until a fetch has begun. */
  void forceSpeculationAt(Tip tip) {
    recentTip = tip;
    speculationStarted = new CountDownLatch(1);
  }

  @Override
  public Tip readRecentTip() {
    return Objects.requireNonNullElseGet(recentTip, super::readMain);
  }

  @Override
  public Tip readMain() {
    try {
      speculationStarted.await();
    } catch (InterruptedException e) {
      throw PitonException.unavailable("interrupted", e);
    }
    return super.readMain();
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    speculationStarted.countDown();
    super.fetch(wants, sink);
  }

  /**
   * {@code interceptor} receives the real operation, and decides whether to run it and what to
   * return.
   */
  void interceptNextLand(Function<Supplier<LandResult>, LandResult> interceptor) {
    landInterceptor.set(interceptor);
  }

  @Override
  public synchronized LandResult land(Caller caller, LandRequest request) {
    return landInterceptor.getAndSet(Supplier::get).apply(() -> super.land(caller, request));
  }

  /** As {@link #interceptNextLand}. */
  void interceptNextDraft(Function<Supplier<ChangesetId>, ChangesetId> interceptor) {
    draftInterceptor.set(interceptor);
  }

  @Override
  public ChangesetId createDraft(Caller caller, Change change) {
    return draftInterceptor.getAndSet(Supplier::get).apply(() -> super.createDraft(caller, change));
  }

  /** Fails the next publication without applying it. The result applies it later. */
  Runnable delayNextPublication() {
    AtomicReference<Runnable> delayed = new AtomicReference<>();
    updateInterceptor.set(update -> {
      delayed.set(update);
      throw PitonException.unavailable("delayed");
    });
    return () -> Objects.requireNonNull(delayed.get()).run();
  }

  /** Makes {@link #readObject} miss {@code id}, as after its collection. */
  void hideObject(ObjectId id) {
    hiddenId = id;
  }

  @Override
  public StoredObject readObject(ObjectId id) {
    if (id.equals(hiddenId)) {
      throw PitonException.notFound("id=" + id + " is hidden");
    }
    return super.readObject(id);
  }

  void removeInterceptors() {
    draftInterceptor.set(Supplier::get);
    updateInterceptor.set(Runnable::run);
  }

  @Override
  public DraftService getDrafts() {
    DraftService drafts = super.getDrafts();
    return new DraftService() {
      @Override
      public DraftPage listDrafts(DraftQuery query) {
        return drafts.listDrafts(query);
      }

      @Override
      public List<DraftStatus> readStatuses(List<ChangesetId> ids) {
        return drafts.readStatuses(ids);
      }

      @Override
      public DraftEvents readEvents(DraftEvents.Query query) {
        return drafts.readEvents(query);
      }

      @Override
      public ChangesetId stageDraft(Caller caller, Change change) {
        return drafts.stageDraft(caller, change);
      }

      @Override
      public void updateDrafts(Caller caller, DraftUpdate update) {
        updateInterceptor
            .getAndSet(Runnable::run)
            .accept(() -> drafts.updateDrafts(caller, update));
      }
    };
  }

  Map<String, String> readFiles(ChangesetId changeset) {
    VerifyingSink sink = new VerifyingSink();
    Download.downloadFiles(this, new Revision.Id(changeset), List.of(), sink);
    return describeFiles(sink);
  }

  Map<String, String> describeFiles(VerifyingSink sink) {
    Map<String, String> described = new TreeMap<>();
    sink.getFiles()
        .forEach((path, value) ->
            described.put(
                path.toString(),
                value.mode().getWireName()
                    + ":"
                    + (value instanceof TreeValue.File file
                        ? new String(Blobs.readBytes(this, file.blob()), UTF_8)
                        : "")));
    return described;
  }
}
