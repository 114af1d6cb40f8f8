package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.BundledObjects;
import dev.piton.api.JobScheduler;
import dev.piton.api.MainRequest;
import dev.piton.api.ObjectSource;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.RequestWaits;
import dev.piton.api.RestartException;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Limits;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a revision and passes its files to a {@link FileSink}.
 *
 * <p>A read of main costs a round trip to the stores. Meanwhile the files of a recent tip are
 * fetched, and their difference from the real tip arrives in its {@link TipBundle} or is fetched
 * afterwards. No failure of that speculative part affects the result. Not thread-safe.
 */
public final class Download implements AutoCloseable {
  /** Beyond this, fetching the tip from the start is simpler and bounds memory. */
  private static final int MAX_CORRECTED_FILE_COUNT = 20_000;

  /** For more files, the wait for main is negligible. */
  private static final int MAX_SPECULATIVE_FILE_COUNT = 10_000;

  /** A speculative walk that has received more files continues, whatever its size. */
  private static final int MAX_DISCARDED_FILE_COUNT = 500;

  private static final int MAX_RETAINED_BYTES = 2 << 20;

  /** Receives the progress of a download, on its thread. */
  @FunctionalInterface
  public interface Progress {
    /** {@code totalFileCount} grows as the walk reaches each selected path. */
    void reportProgress(long fileCount, long totalFileCount, long sizeBytes);

    /** The files are staged, and the directory has not changed yet. */
    default void reportPublication(ChangesetId changeset) {}

    /** A file that was written during the checkout was moved to {@code .piton/saved}. */
    default void reportSavedFile() {}
  }

  private final Repository repository;
  private final Revision revision;
  private final List<RepositoryPath> paths;
  private final @Nullable Tip knownTip;
  private final @Nullable FutureTask<TipBundle> mainTip;

  /**
   * Starts the read of main, if {@code revision} needs one. An empty {@code paths} selects
   * everything.
   */
  public Download(Repository repository, Revision revision, List<RepositoryPath> paths) {
    this.repository = repository;
    this.revision = revision;
    this.paths =
        paths.isEmpty()
            ? List.of(RepositoryPath.ROOT)
            : paths.stream().sorted().distinct().toList();
    knownTip = repository.findKnownTip();
    mainTip = revision instanceof Revision.Main ? new FutureTask<>(this::readMain) : null;
    if (mainTip != null) {
      Thread.startVirtualThread(mainTip);
    }
  }

  private TipBundle readMain() {
    return repository.readMain(
        knownTip == null
            ? MainRequest.TIP_ONLY
            : MainRequest.ofChanges(knownTip.changeset(), paths));
  }

  /** Runs a whole download. Throws NOT_FOUND if one of {@code paths} is absent. */
  public static Base downloadFiles(
      Repository repository, Revision revision, List<RepositoryPath> paths, FileSink sink) {
    try (Download download = new Download(repository, revision, paths)) {
      return download.fetchFiles(sink, (_, _, _) -> {});
    }
  }

  List<RepositoryPath> getPaths() {
    return paths;
  }

  Base fetchFiles(FileSink sink, Progress progress) {
    if (mainTip == null) {
      return fetchChangeset(revision.resolveId(repository), sink, progress);
    }
    RequestContext context = RequestContext.getCurrent();
    MemoryCharge.Scope charge = MemoryCharge.openScope();
    try (var _ = context.allowRestart()) {
      Base base = speculate(mainTip, sink, progress);
      if (base != null) {
        return base;
      }
    } catch (RuntimeException _) {
      // If the failure also concerns the real tip, it recurs below.
      WorkspaceException.checkNotInterrupted();
      sink.clear();
    }
    charge.close();
    ChangesetId tip = awaitMain().changeset();
    context.awaitCapacity();
    return fetchChangeset(tip, sink, progress);
  }

  /** Returns null, with an empty {@code sink}, unless it has the files of main. */
  private @Nullable Base speculate(Future<TipBundle> main, FileSink sink, Progress progress) {
    Tip recent = knownTip != null || main.isDone() ? knownTip : repository.readRecentTip();
    if (recent == null || main.isDone()) {
      return null;
    }
    Walk speculative = walkFiles(recent.changeset(), sink, progress, MAX_SPECULATIVE_FILE_COUNT);
    TipBundle bundle;
    try (var _ = RequestContext.getCurrent().addBuffer(speculative::getRetainedBytes)) {
      bundle = awaitBundle();
    }
    if (correctFiles(speculative, bundle, sink)) {
      return new Base(bundle.tip().changeset(), bundle.tip().sequence());
    }
    sink.clear();
    return null;
  }

  /** A job that turns out to be large on a busy host waits for its turn without its first files. */
  private Base fetchChangeset(ChangesetId changeset, FileSink sink, Progress progress) {
    RequestContext context = RequestContext.getCurrent();
    while (true) {
      MemoryCharge.Scope charge = MemoryCharge.openScope();
      try (var _ = context.allowRestart()) {
        return walkFiles(changeset, sink, progress, Long.MAX_VALUE).requireBase();
      } catch (RestartException _) {
        sink.clear();
        charge.close();
        context.awaitCapacity();
      }
    }
  }

  /** Turns the files of {@code speculative} into those of {@code tip}, or returns false. */
  private boolean correctFiles(Walk speculative, TipBundle bundle, FileSink sink) {
    ChangesetId tip = bundle.tip().changeset();
    if (tip.equals(speculative.changeset)) {
      speculative.requireBase();
      return true;
    }
    BundledObjects objects = new BundledObjects(repository, speculative.metadata);
    bundle.objects().forEach(objects::addObject);
    Walk actual = walkPaths(objects, tip);
    actual.requireBase();
    List<TreeDiff.Difference> differences =
        Differences.compareSelections(
            repository,
            objects,
            speculative.getSelection(),
            actual.getSelection(),
            MAX_CORRECTED_FILE_COUNT);
    if (differences.size() >= MAX_CORRECTED_FILE_COUNT) {
      return false;
    }
    if (!differences.isEmpty()) {
      sink.applyDifferences(differences);
      ContentFetcher.fetchNewSides(objects, differences, sink);
    }
    return true;
  }

  /** Throws NOT_FOUND if a path is absent, without fetching content. */
  Base checkPathsExist() {
    return walkPaths(
            repository, mainTip == null ? revision.resolveId(repository) : awaitMain().changeset())
        .requireBase();
  }

  private Walk walkPaths(ObjectSource source, ChangesetId changeset) {
    Walk walk = new Walk(changeset, null, (_, _, _) -> {}, Long.MAX_VALUE);
    Walker.visitWalk(
        source, new Want.Walk(changeset, PathSelection.of(paths), Want.Depth.PATH), walk);
    return walk;
  }

  private Walk walkFiles(
      ChangesetId changeset, FileSink sink, Progress progress, long maxFileCount) {
    Walk walk = new Walk(changeset, sink, progress, maxFileCount);
    Want.Depth depth = sink.needsContent() ? Want.Depth.CONTENT : Want.Depth.TREES;
    Walker.visitWalk(repository, new Want.Walk(changeset, PathSelection.of(paths), depth), walk);
    walk.checkFileComplete();
    sink.flush();
    return walk;
  }

  private Tip awaitMain() {
    return awaitBundle().tip();
  }

  private TipBundle awaitBundle() {
    if (RequestContext.CURRENT.isBound()) {
      try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.MAIN)) {
        return RequestContext.CURRENT.get().awaitWhileIdle(requireNonNull(mainTip), "main");
      }
    }
    try {
      return requireNonNull(mainTip).get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new WorkspaceException("interrupted");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    if (mainTip != null) {
      mainTip.cancel(true);
    }
  }

  /** Forwards one walk to a sink, and records what the selected paths hold. */
  private final class Walk implements Walker.Visitor {
    private final ChangesetId changeset;
    private final @Nullable FileSink sink;
    private final Progress progress;
    private final long maxFileCount;

    private final Set<RepositoryPath> selectedPaths = new HashSet<>(paths);
    private final Map<RepositoryPath, TreeValue> selectedValues = new HashMap<>();

    /** The first trees of a speculative walk, against which a bundle is a difference. */
    private final List<StoredObject> metadata = new ArrayList<>();

    private long metadataBytes;
    private @Nullable Changeset header;
    private RepositoryPath outermostSelected = RepositoryPath.ROOT;
    private long fileCount;
    private long totalFileCount;
    private long totalBytes;
    private long sizeBytes;
    private long remainingBytes;

    Walk(ChangesetId changeset, @Nullable FileSink sink, Progress progress, long maxFileCount) {
      this.maxFileCount = maxFileCount;
      this.changeset = changeset;
      this.sink = sink;
      this.progress = progress;
    }

    @Override
    public void visitMetadata(StoredObject object) {
      metadataBytes += object.encoded().length;
      if (metadataBytes <= MAX_RETAINED_BYTES && maxFileCount != Long.MAX_VALUE) {
        metadata.add(object);
      }
      if (header == null) {
        header = Changeset.decode(object);
      } else if (selectedValues.isEmpty() && selectedPaths.contains(RepositoryPath.ROOT)) {
        recordSelected(RepositoryPath.ROOT, Tree.decode(object).toDirectory(header.root()));
      }
    }

    @Override
    public void visitEntry(RepositoryPath path, TreeValue value) {
      checkFileComplete();
      if (selectedPaths.contains(path)) {
        recordSelected(path, value);
      }
      if (sink != null && !(value instanceof TreeValue.Directory)) {
        sink.beginFile(path, value);
        remainingBytes = sink.needsContent() ? value.sizeBytes() : 0;
        fileCount++;
      }
    }

    private void recordSelected(RepositoryPath path, TreeValue value) {
      if (selectedValues.isEmpty() || !path.isBelow(outermostSelected)) {
        outermostSelected = path;
        totalFileCount += value.fileCount();
        totalBytes += value.sizeBytes();
        if (fileCount <= MAX_DISCARDED_FILE_COUNT && !isConfirmedTip()) {
          Limits.checkLimit("files count", totalFileCount, maxFileCount);
        }
        if (sink != null && sink.needsContent()) {
          reportWork();
        }
      }
      selectedValues.put(path, value);
    }

    private void reportWork() {
      long knownBytes = totalBytes + JobScheduler.FILE_WEIGHT_BYTES * totalFileCount;
      long doneBytes = sizeBytes + JobScheduler.FILE_WEIGHT_BYTES * fileCount;
      // The paths that the walk has not reached count as the mean of the others.
      JobScheduler.expectWork(knownBytes / (selectedValues.size() + 1) * paths.size() - doneBytes);
      // From about 1,500 files it is a large response, which holds nothing that small jobs need.
      RequestContext.getCurrent().expectResponseBytes(knownBytes);
    }

    private boolean isConfirmedTip() {
      return mainTip != null
          && mainTip.state() == Future.State.SUCCESS
          && mainTip.resultNow().tip().changeset().equals(changeset);
    }

    @Override
    public void visitContent(StoredObject content) {
      WorkspaceException.checkNotInterrupted();
      if (mainTip != null && mainTip.state() == Future.State.FAILED) {
        awaitMain();
      }
      remainingBytes -= content.getSizeBytes();
      sizeBytes += content.getSizeBytes();
      requireNonNull(sink).appendContent(content);
      progress.reportProgress(fileCount, totalFileCount, sizeBytes);
    }

    long getRetainedBytes() {
      return Math.min(metadataBytes, MAX_RETAINED_BYTES);
    }

    void checkFileComplete() {
      Decoder.check(
          remainingBytes == 0, "a file's content does not have the size in its tree entry");
    }

    Differences.Selection getSelection() {
      return new Differences.Selection(requireNonNull(header).root(), selectedValues);
    }

    Base requireBase() {
      for (RepositoryPath path : paths) {
        if (!selectedValues.containsKey(path)) {
          throw PrefetchedTrees.createAbsentPathError(changeset, path);
        }
      }
      return Base.of(changeset, requireNonNull(header), revision);
    }
  }
}
