package dev.piton.api;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.GitCommitId;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The primitives of a repository. A store, a cache over an upstream repository and the HTTP client
 * implement them, and everything else is written once on top.
 *
 * <p>Implementations are thread-safe. Calls block, and are cheap to block on a virtual thread. A
 * call that cannot make progress throws {@link PitonException} with UNAVAILABLE or OVERLOADED
 * within 10 seconds. NOT_FOUND is thrown only when absence is certain, which at a store means after
 * a read index.
 */
public interface Repository extends ObjectSource {
  /**
   * Returns main's tip, linearizably: it includes every land that was acknowledged before this call
   * began. A cache adds the requested objects that it holds, up to a small size.
   *
   * @throws MainUnavailableException if no quorum confirms the tip in time
   */
  TipBundle readMain(MainRequest request);

  /** As {@link #readMain(MainRequest)}, for the tip alone. */
  default Tip readMain() {
    return readMain(MainRequest.TIP_ONLY).tip();
  }

  /** Returns a tip that this instance saw lately, or null. It never waits, and may be stale. */
  default @Nullable Tip findKnownTip() {
    return null;
  }

  /**
   * Returns a recent tip without waiting for the stores. It may be stale, so it is only a hint for
   * prefetching.
   */
  Tip readRecentTip();

  /**
   * Waits until main has passed {@code afterSequence}, and returns a tip that may be stale. After
   * {@code timeout} it returns the newest known tip, whatever its sequence.
   */
  Tip awaitTip(long afterSequence, Duration timeout);

  /** Returns the id of the changeset at {@code sequence} on main. */
  ChangesetId resolveSequence(long sequence);

  /** Returns the id of the changeset that was imported from {@code commit}. */
  ChangesetId resolveGitCommit(GitCommitId commit);

  /** Returns the size and the manifest of a blob of which only the id is known. */
  BlobRef findBlob(BlobId id);

  /**
   * Returns entries of the path history index. NOT_FOUND if main has not reached the query's last
   * sequence.
   */
  List<HistoryEntry> readHistory(HistoryQuery query);

  /**
   * Returns the blame of {@code path} at a landed changeset or a draft. NOT_FOUND for an absent
   * path, INVALID_REQUEST for a directory, a submodule or a binary file, and TOO_LARGE past {@link
   * Limits#MAX_BLAME_BYTES}.
   */
  Blame readBlame(ChangesetId changeset, RepositoryPath path);

  /** Returns many blames in one round trip. Any may be left out, so absence proves nothing. */
  default BlameBatch readBlames(BlameBatch.Request request) {
    return BlameBatch.collectBlames(request.paths(), path -> readBlame(request.changeset(), path));
  }

  /**
   * Streams {@code content} to a quorum of stores. INVALID_REQUEST unless it hashes to {@code id}.
   */
  BlobRef putBlob(Caller caller, BlobId id, InputStream content);

  /**
   * Makes a batch of single-object blobs durable in one round trip; with the admin scope, file list
   * pages too. The batch's encoded size is at most {@link Limits#MAX_REQUEST_BYTES}. Stores verify
   * each object.
   */
  void putObjects(Caller caller, List<StoredObject> objects);

  /** Appends to main. An exception means that this request did not land and never will. */
  LandResult land(Caller caller, LandRequest request);

  /** Creates a durable changeset off main, whose parent is the change's base. */
  ChangesetId createDraft(Caller caller, Change change);

  /** As {@link #createDraft}, for a cache, which saves its client a round trip with the objects. */
  default DraftBundle createDraftBundle(Caller caller, Change change) {
    return DraftBundle.readBundle(this, createDraft(caller, change));
  }

  /** Returns the map to Git's objects, without a request. */
  default GitIndex getGitIndex() {
    return new GitIndexService(this);
  }

  /** Returns the draft index, without a request. */
  DraftService getDrafts();

  /** Carries a call of any {@link ServiceMethod}, and returns the encoded response. */
  byte[] callService(Caller caller, ServiceCall call);
}
