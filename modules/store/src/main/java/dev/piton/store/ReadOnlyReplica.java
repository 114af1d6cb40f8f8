package dev.piton.store;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blame;
import dev.piton.api.Deadline;
import dev.piton.api.FeedEvent;
import dev.piton.api.FeedSource;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.MainRequest;
import dev.piton.api.MainUnavailableException;
import dev.piton.api.ReadOnlyRepository;
import dev.piton.api.SmallSubtrees;
import dev.piton.api.Tip;
import dev.piton.api.TipBundle;
import dev.piton.api.WalkStep;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.GitCommitId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.query.blame.BlameService;
import dev.piton.store.replication.AppliedTips;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads of the local replica, with no limits and no counting, as blame needs them. Thread-safe.
 */
final class ReadOnlyReplica implements ReadOnlyRepository, FeedSource {
  private final Storage storage;
  private final AppliedTips tips;
  private final LogClient logClient;

  private final Feed feed;
  private final BlameService blameService;
  private volatile boolean hasRecovered;

  ReadOnlyReplica(Storage storage, AppliedTips tips, LogClient logClient, StoreCounters counters) {

    this.storage = storage;
    this.tips = tips;
    this.logClient = logClient;
    this.feed = new Feed(storage, tips, logClient, counters);
    this.blameService = new BlameService(this, storage.getBlames());
  }

  BlameService getBlameService() {
    return blameService;
  }

  @Override
  public TipBundle readMain(MainRequest request) {
    try {
      logClient.awaitReadIndex();
      Long refVersion = request.needsRefVersion() ? storage.getRefs().readVersion() : null;
      return new TipBundle(tips.getTip(), List.of(), refVersion);
    } catch (PitonException e) {
      throw new MainUnavailableException(
          requireNonNull(e.getMessage()), hasRecovered() ? tips.getTip().changeset() : null, e);
    }
  }

  /**
   * Throws UNAVAILABLE until the replica has recovered once. Before that its order of main may be
   * of another history, as after a restore from another backup.
   */
  private void checkRecovered() {
    if (!hasRecovered()) {
      throw PitonException.unavailable("the store is recovering");
    }
  }

  private boolean hasRecovered() {
    if (!hasRecovered && logClient.isParticipating()) {
      hasRecovered = true;
    }
    return hasRecovered;
  }

  @Override
  public Tip readRecentTip() {
    checkRecovered();
    return tips.getTip();
  }

  @Override
  public Tip awaitTip(long afterSequence, Duration timeout) {
    checkRecovered();
    return tips.awaitTip(afterSequence, Deadline.after(timeout));
  }

  @Override
  public ChangesetId resolveSequence(long sequence) {
    requireSequence(sequence);
    return storage.getMain().readChangesetId(sequence);
  }

  @Override
  public ChangesetId resolveGitCommit(GitCommitId commit) {
    return resolveSequence(
        logClient.readConfirmingAbsence(() -> storage.getGitCommits().readSequence(commit)));
  }

  /** Returns once {@code sequence} has been applied; NOT_FOUND if main has not reached it. */
  void requireSequence(long sequence) {
    checkRecovered();
    if (sequence > tips.getTip().sequence()) {
      logClient.awaitReadIndex();
    }
    long tipSequence = tips.getTip().sequence();
    if (sequence < 0 || sequence > tipSequence) {
      throw PitonException.notFound(
          "sequence=" + sequence + " is not on main, whose tip is at sequence=" + tipSequence);
    }
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    ObjectTable objects = storage.getObjects();
    Walker walker = new Walker(wants, null, objects::parseTree);
    boolean readsInParallel = true;
    for (WalkStep.Read step = walker.getNextStep(); step != null; step = walker.getNextStep()) {
      if (readsInParallel
          && step instanceof WalkStep.Directory directory
          && SmallSubtrees.isSmall(directory)) {
        List<StoredObject> response = SmallSubtrees.readInParallel(directory, this::findExpansion);
        if (response != null) {
          walker.skipStep();
          response.forEach(sink);
          continue;
        }
        // Each directory below this one could fail again.
        readsInParallel = false;
      }
      ObjectId id = step.id();
      StoredObject object = logClient.readConfirmingAbsence(() -> objects.readObject(id));
      walker.accept(object);
      sink.accept(object);
    }
  }

  /** Returns null on any failure, which the sequential read then confirms and reports. */
  private SmallSubtrees.@Nullable Expansion findExpansion(WalkStep.Read step) {
    ObjectTable objects = storage.getObjects();
    try {
      StoredObject object = objects.readObject(step.id());
      return new SmallSubtrees.Expansion(
          object, WalkStep.expand(step, object, objects::parseTree, false));
    } catch (PitonException _) {
      return null;
    }
  }

  @Override
  public Tree readTree(TreeId id) {
    return logClient.readConfirmingAbsence(() -> storage.getObjects().readTree(id));
  }

  @Override
  public Tree readTreeOnce(TreeId id) {
    return logClient.readConfirmingAbsence(() -> storage.getObjects().peekOrReadTree(id));
  }

  @Override
  public byte[] readContent(ObjectId id) {
    return logClient.readConfirmingAbsence(() -> storage.getObjects().readContent(id));
  }

  @Override
  public BlobRef findBlob(BlobId id) {
    return logClient.readConfirmingAbsence(() -> storage.getObjects().findBlob(id));
  }

  @Override
  public List<HistoryEntry> readHistory(HistoryQuery query) {
    requireSequence(query.throughSequence());
    return storage.getHistory().readHistory(query);
  }

  @Override
  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    Blame blame = blameService.readBlame(changeset, path);
    return new Blame(blame.lastChange(), blame.ranges().mapOrigins(this::addProposer));
  }

  /** A land by a release before 0.7.0 records none. The index lists its draft, for good. */
  private Blame.Origin addProposer(Blame.Origin origin) {
    ChangesetId draft =
        origin.proposer() == null
            ? readChangeset(origin.point().changeset()).description().draft()
            : null;
    return draft == null
        ? origin
        : origin.withProposer(storage.getDrafts().readProposer(draft, storage.getObjects()));
  }

  @Override
  public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
    checkRecovered();
    feed.streamFeed(afterSequence, sink);
  }
}
