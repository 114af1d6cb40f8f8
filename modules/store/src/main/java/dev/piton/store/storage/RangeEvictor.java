package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftState;
import dev.piton.api.RefName;
import dev.piton.api.Tip;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectKind;
import dev.piton.model.TreeId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Drops the packs of blobs that a bucket holds, and keeps loose copies of the blobs that are in
 * use, as far as the disk has space for them. Trees and indexes are never evicted, and no entry's
 * effect reads a blob, so applying one never reads the bucket. Only the thread that seals may use
 * it.
 */
public final class RangeEvictor {
  /** With drafts on every base, their whole roots would keep every version of every file. */
  private static final int MAX_DRAFT_ROOT_COUNT = 256;

  private final Storage storage;
  private final RootWalk walk;
  private final Supplier<Budget> budgetSource;

  /** The roots whose blobs are all loose, in the database of {@link #openCount}. */
  private Set<TreeId> branchRoots = Set.of();

  private @Nullable TreeId mainRoot;
  private long openCount;

  /** The bytes that copies may take: those of main's tip, and those of branches and drafts. */
  public record Budget(long mainBytes, long otherBytes) {}

  /** {@code stepListener} runs often, and may throw to end the work. */
  public RangeEvictor(Storage storage, Runnable stepListener, Supplier<Budget> budgetSource) {
    this.storage = storage;
    this.walk = new RootWalk(storage, stepListener);
    this.budgetSource = budgetSource;
  }

  /** Returns the ranges that still have packs of blobs, and no loose copies. */
  public static List<SealedRange> listEvictableRanges(PackCatalog catalog) {
    return catalog.getRanges().stream()
        .filter(range -> range.state() == SealedRange.State.SEALED)
        .filter(range -> range.sets().stream().anyMatch(set -> set.kind() == ObjectKind.BLOB))
        .toList();
  }

  /**
   * Evicts {@code ranges} of {@code expected}, whose files the bucket is confirmed to hold. Returns
   * whether it has also deleted the copies of closed drafts or of earlier tips of branches.
   */
  public boolean evictRanges(PackCatalog expected, List<SealedRange> ranges) throws IOException {
    mainRoot = null; // Sealing may have deleted the loose copies that only a branch needs.
    Budget budget = budgetSource.get();
    LooseCopies copies = new LooseCopies(storage, walk);
    Tip tip = storage.getMain().readTip();
    keepMainLoose(copies, tip.root(), budget.mainBytes());
    keepBranchesLoose(copies, tip.root(), budget.otherBytes());
    keepOpenDraftsLoose(copies, tip.root(), budget.otherBytes());
    flushCopies(copies);
    PackCatalog catalog = expected;
    for (SealedRange range : ranges) {
      catalog = storage.getSealed().writeRange(catalog, range.withState(SealedRange.State.EVICTED));
      walk.stepListener().run();
    }
    storage.getSealed().deleteUnlistedFiles();
    walk.stepListener().run();
    return copies.deleteUnusedCopies(tip.sequence());
  }

  /** Deletes the copies that only branches and drafts need, and returns whether there were any. */
  public boolean deleteOptionalCopies() {
    LooseCopies copies = new LooseCopies(storage, walk);
    Tip tip = storage.getMain().readTip();
    keepMainLoose(copies, tip.root(), budgetSource.get().mainBytes());
    branchRoots = Set.of();
    return copies.deleteUnusedCopies(tip.sequence());
  }

  /**
   * Copies back what the tips of main and of the branches have gained since the last call. Returns
   * false if some of that stays in the bucket.
   */
  public boolean keepTipsLoose() {
    Budget budget = budgetSource.get();
    LooseCopies copies = new LooseCopies(storage, walk);
    TreeId tip = storage.getMain().readTip().root();
    boolean isComplete = keepMainLoose(copies, tip, budget.mainBytes());
    isComplete &= budget.otherBytes() <= 0 || keepBranchesLoose(copies, tip, budget.otherBytes());
    flushCopies(copies);
    return isComplete;
  }

  /** The free space, from which the next budget derives, omits what is only in memory. */
  private void flushCopies(LooseCopies copies) {
    if (copies.getCopiedBytes() >= PeriodicFlush.MIN_FLUSH_BYTES) {
      storage.flushWrites();
    }
  }

  private boolean keepMainLoose(LooseCopies copies, TreeId tip, long maxBytes) {
    PackCatalog catalog = storage.getSealed().getCatalog();
    TreeId base = mainRoot;
    if (base == null || openCount != catalog.getOpenCount()) {
      base = walk.readRoot(catalog.getSealedSequence()); // Sealing left all its objects loose.
      branchRoots = Set.of();
    }
    boolean isComplete = copies.copyBlobs(base, tip, maxBytes, true);
    mainRoot = isComplete ? tip : base;
    openCount = catalog.getOpenCount();
    return isComplete;
  }

  private boolean keepBranchesLoose(LooseCopies copies, TreeId tip, long maxBytes) {
    Set<TreeId> roots =
        storage
            .getRefs()
            .streamRefs()
            .filter(ref -> ref.name().kind() == RefName.Kind.BRANCH)
            .map(ref -> readRoot(ref.changeset()))
            .collect(Collectors.toSet());
    branchRoots =
        roots.stream()
            .filter(
                root -> branchRoots.contains(root) || copies.copyBlobs(tip, root, maxBytes, false))
            .collect(Collectors.toSet());
    return branchRoots.size() == roots.size();
  }

  /**
   * Newest first. Their own changes come before their roots, each of which is compared with the one
   * before it, whose base is usually near.
   */
  private void keepOpenDraftsLoose(LooseCopies copies, TreeId tip, long maxBytes) {
    DraftIndex drafts = storage.getDrafts();
    List<TreeId> roots = new ArrayList<>(List.of(tip));
    long draftCount = drafts.readHead().draftCount();
    for (long blockIndex = draftCount / DraftKeys.STATE_BLOCK_SIZE; blockIndex >= 0; blockIndex--) {
      byte[] states = drafts.readStateBlock(blockIndex);
      for (int offset = states.length - 1; offset >= 0; offset--) {
        long number = blockIndex * DraftKeys.STATE_BLOCK_SIZE + offset;
        if (number < draftCount && states[offset] == DraftState.OPEN.getCode()) {
          Changeset draft = storage.getObjects().readChangeset(drafts.readRow(number).id());
          TreeId parentRoot = readRoot(requireNonNull(draft.parent()));
          copies.copyBlobs(parentRoot, draft.root(), maxBytes, false);
          copies.copyBlobs(draft.root(), parentRoot, maxBytes, false); // For its diff and rebase.
          if (roots.size() <= MAX_DRAFT_ROOT_COUNT) {
            roots.add(draft.root());
          }
        }
      }
    }
    for (int index = 1; index < roots.size(); index++) {
      copies.copyBlobs(roots.get(index - 1), roots.get(index), maxBytes, false);
    }
  }

  private TreeId readRoot(ChangesetId id) {
    return storage.getObjects().readChangeset(id).root();
  }
}
