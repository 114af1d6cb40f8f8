package dev.piton.query.blame;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Blame;
import dev.piton.api.Blobs;
import dev.piton.api.Deadline;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.blame.BlameRecords.State;
import dev.piton.query.blame.FileHistory.Write;
import dev.piton.query.read.Interruptions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves blame from stored records, and derives those that are missing. It holds two versions of a
 * file at a time, and stores each result, so an interrupted derivation resumes. The repository
 * should be local, since each revision costs several calls. Thread-safe.
 */
public final class BlameService {
  private static final int CACHE_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 256;

  /** The versions between two checkpoints of a walk. */
  private static final int SEGMENT_VERSION_COUNT = 512;

  /** A walk through more versions off main caches only the last. */
  private static final int MAX_KEPT_VERSION_COUNT = 8;

  private static final int MAX_INTERRUPTED_WALK_COUNT = 256;
  private static final Duration CHECKPOINT_LIFETIME = Duration.ofHours(1);

  private final Repository repository;
  private final BlameStorage storage;
  private final FileHistory history;
  private final BlameRecords records;
  private final DerivationGate gate = new DerivationGate();
  private final Cache<Long, Blame.Origin> origins =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .<Long, Blame.Origin>weigher((sequence, origin) -> ENTRY_BYTES + origin.author().length())
          .executor(Runnable::run)
          .build();
  private final DraftBlames draftBlames = new DraftBlames(CACHE_BYTES);

  /** By path and sequence, the versions at which a walk that ran out of time can continue. */
  private final Cache<RepositoryPath, NavigableMap<Long, Write>> checkpoints =
      Caffeine.newBuilder()
          .expireAfterWrite(CHECKPOINT_LIFETIME)
          .maximumSize(MAX_INTERRUPTED_WALK_COUNT)
          .executor(Runnable::run)
          .build();

  public BlameService(Repository repository, BlameStorage storage) {
    this.repository = repository;
    this.storage = storage;
    history = new FileHistory(repository);
    records = new BlameRecords(storage);
  }

  /** Implements {@link Repository#readBlame}. */
  public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
    Write write = path.isRoot() ? null : history.findWrite(changeset, path);
    if (write == null) {
      TreeValue value =
          PrefetchedTrees.fetchPaths(repository, changeset, List.of(path))
              .requireValue(changeset, path);
      throw createNoBlameError(path, value.mode().getWireName());
    }
    BlameDerivation.checkSize(write.blob().sizeBytes());
    Blame blame = write.sequence() == null ? readDraftBlame(write) : readLandedBlame(write);
    if (blame == null) {
      throw createNoBlameError(path, "binary file");
    }
    return blame;
  }

  /** Stores the blame of each file that the landed changeset {@code id} wrote. Idempotent. */
  public void deriveChangeset(ChangesetId id) {
    Changeset changeset = repository.readChangeset(id);
    changeset
        .files()
        .iterateFiles(repository::readObject)
        .forEachRemaining(change -> {
          Write write = FileHistory.toWrite(id, changeset, change);
          if (write != null && write.blob().sizeBytes() <= Limits.MAX_BLAME_BYTES) {
            deriveIfPossible(write);
          }
        });
  }

  private void deriveIfPossible(Write write) {
    try {
      loadState(write);
    } catch (MemoryLimitException e) {
      // A request for a blame that exceeds the heap gets the same error.
      if (e.getCode().isTransient()) {
        throw e;
      }
    }
  }

  private static PitonException createNoBlameError(RepositoryPath path, String kind) {
    return PitonException.invalidRequest(
        "path="
            + PitonException.quoteValue(path.toString())
            + " is a "
            + kind
            + ", which has no blame");
  }

  private @Nullable Blame readLandedBlame(Write write) {
    State state = loadState(write);
    return state.isText()
        ? BlameDerivation.toBlame(
            new Blame.HistoryPoint(write.changeset(), write.sequence()),
            state.attribution(),
            this::readLandedOrigin)
        : null;
  }

  private Blame.Origin readLandedOrigin(long sequence) {
    Blame.Origin origin = origins.getIfPresent(sequence);
    if (origin == null) {
      origin = readOrigin(repository.resolveSequence(sequence));
      origins.put(sequence, origin);
    }
    return origin;
  }

  private Blame.Origin readOrigin(ChangesetId id) {
    return Blame.Origin.of(id, repository.readChangeset(id));
  }

  private State loadState(Write write) {
    return gate.runExclusively(
        write.path(), () -> records.readState(write.getVersion()), () -> deriveState(write));
  }

  /** Walks back to a stored version or the file's creation, then derives forward. */
  private State deriveState(Write target) {
    NavigableMap<Long, Write> versions = new TreeMap<>();
    // A saved map is never modified, since resumeDerivations reads it outside the gate.
    Optional.ofNullable(checkpoints.asMap().remove(target.path())).ifPresent(versions::putAll);
    boolean isResumed = !versions.isEmpty();
    versions.put(target.getVersion().sequence(), target);
    boolean isLong = false;
    try {
      while (true) {
        Write oldest = versions.firstEntry().getValue();
        isLong |= versions.size() > 1;
        State state =
            isLong ? deriveSegmentAsBatch(oldest, versions) : deriveSegment(oldest, versions);
        if (state != null) {
          versions.pollFirstEntry();
          if (oldest.equals(target)) {
            // A walk to a later version may have left the others.
            saveCheckpoints(target.path(), versions);
            return state;
          }
        }
      }
    } catch (PitonException e) {
      if (e.getCode().isTransient()) {
        saveCheckpoints(target.path(), versions);
      } else if (isResumed) {
        // The checkpoints may be those of an earlier file at this path.
        return deriveState(target);
      }
      throw e;
    }
  }

  /** The batch may run on another thread, which sees the request's deadline but no interrupt. */
  private @Nullable State deriveSegmentAsBatch(Write target, NavigableMap<Long, Write> versions) {
    Interruptions.yieldOrCancel("blame");
    ScopedValue.Carrier context =
        ScopedValue.where(RequestContext.CURRENT, RequestContext.getCurrent());
    return storage
        .runBatch(() -> context.call(() -> Optional.ofNullable(deriveSegment(target, versions))))
        .orElse(null);
  }

  private void saveCheckpoints(RepositoryPath path, NavigableMap<Long, Write> versions) {
    if (!versions.isEmpty()) {
      checkpoints.put(path, versions);
    }
  }

  /**
   * Continues each derivation that ran out of time, for up to one request's timeout. Returns
   * whether any has completed or has used that time.
   */
  public boolean resumeDerivations() {
    boolean hasProgress = false;
    for (NavigableMap<Long, Write> versions : List.copyOf(checkpoints.asMap().values())) {
      TimeSlice slice = new TimeSlice(Deadline.after(RequestContext.TIMEOUT));
      Write target = versions.lastEntry().getValue();
      try {
        ScopedValue.where(RequestContext.CURRENT, slice).run(() -> deriveIfPossible(target));
        checkpoints.asMap().remove(target.path(), versions);
        hasProgress = true;
      } catch (PitonException e) {
        if (!e.getCode().isTransient() || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        hasProgress |= slice.deadline.isExpired();
      }
    }
    return hasProgress;
  }

  /** Ends a background derivation's turn, so that one long history does not delay the others. */
  private record TimeSlice(Deadline deadline) implements RequestContext {
    @Override
    public Deadline getDeadline() {
      return deadline;
    }

    @Override
    public void checkDeadline() {
      if (deadline.isExpired()) {
        throw PitonException.unavailable("the derivation's time slice has expired");
      }
    }
  }

  /** Returns null after adding an earlier version to {@code versions}, if the walk is too long. */
  private @Nullable State deriveSegment(Write target, NavigableMap<Long, Write> versions) {
    Deque<Write> pending = new ArrayDeque<>();
    Write previous = target;
    State state = null;
    while (previous != null && state == null) {
      if (pending.size() == SEGMENT_VERSION_COUNT) {
        versions.put(previous.getVersion().sequence(), previous);
        return null;
      }
      RequestContext.getCurrent().checkDeadline();
      pending.push(previous);
      previous = history.findPredecessor(previous);
      state = previous == null ? null : records.readState(previous.getVersion());
    }
    Derivation derivation = new Derivation(previous, state);
    while (!pending.isEmpty()) {
      Write write = pending.pop();
      state = gate.runStep(sumSizes(previous, write), () -> derivation.deriveNext(write));
      previous = write;
      if (!pending.isEmpty()) {
        // The derivation keeps this version while it waits for the gate.
        RequestContext.getCurrent()
            .holdMemory(
                write.blob().sizeBytes()
                    + BlameRecords.RUN_BYTES * state.attribution().getRunCount());
      }
    }
    return requireNonNull(state);
  }

  private static long sumSizes(@Nullable Write previous, Write write) {
    return (previous == null ? 0 : previous.blob().sizeBytes()) + write.blob().sizeBytes();
  }

  /** A draft's blame is not stored: its origins have no sequence. Nor is that of a branch. */
  private @Nullable Blame readDraftBlame(Write target) {
    Deque<Write> pending = new ArrayDeque<>();
    Write previous = target;
    Blame blame = null;
    while (previous != null) {
      blame =
          previous.sequence() != null ? readLandedBlame(previous) : draftBlames.findBlame(previous);
      if (blame != null || previous.sequence() != null) {
        break;
      }
      pending.push(previous);
      previous = history.findPredecessor(previous);
    }
    // A long walk keeps only its newest version, so that it evicts no other walk's progress.
    boolean isLong = pending.size() > MAX_KEPT_VERSION_COUNT;
    for (Write write : pending) {
      blame = deriveDraftBlame(previous, blame, write);
      if (isLong && blame != null && previous != null) {
        draftBlames.removeBlame(previous);
      }
      previous = write;
    }
    return blame;
  }

  private @Nullable Blame deriveDraftBlame(
      @Nullable Write previous, @Nullable Blame previousBlame, Write write) {
    Optional<Blame> blame =
        gate.runStep(
            sumSizes(previous, write),
            () ->
                Optional.ofNullable(history.readText(write.blob()))
                    .map(content -> {
                      byte[] oldContent =
                          previous == null || previousBlame == null
                              ? new byte[0]
                              : Blobs.readBytes(repository, previous.blob());
                      if (previousBlame != null) {
                        BlameMemory.checkDiff(
                            oldContent, content, 2L * previousBlame.ranges().size());
                      }
                      return BlameDerivation.deriveBlame(
                          previousBlame, oldContent, content, readOrigin(write.changeset()));
                    }));
    blame.ifPresent(value -> draftBlames.addBlame(write, value));
    return blame.orElse(null);
  }

  /** Derives consecutive versions, reading each one's content once. */
  private final class Derivation {
    private final @Nullable Write start;
    private @Nullable State state;
    private byte @Nullable [] content;

    Derivation(@Nullable Write start, @Nullable State state) {
      this.start = start;
      this.state = state;
    }

    State deriveNext(Write write) {
      LandedFile version = write.getVersion();
      byte[] newContent = history.readText(write.blob());
      if (newContent == null) {
        state = records.writeSnapshot(version, false, Attribution.EMPTY);
      } else if (state == null || !state.isText()) {
        state =
            records.writeSnapshot(
                version, true, Attribution.ofNewFile(newContent, version.sequence()));
      } else {
        byte[] oldContent =
            content != null ? content : Blobs.readBytes(repository, requireNonNull(start).blob());
        BlameMemory.checkDiff(oldContent, newContent, state.attribution().getRunCount());
        state =
            records.writeSuccessor(
                state, version, Attribution.ofChange(oldContent, newContent, version.sequence()));
      }
      content = newContent;
      return state;
    }
  }
}
