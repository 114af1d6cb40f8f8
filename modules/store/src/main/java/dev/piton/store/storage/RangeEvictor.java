package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftState;
import dev.piton.api.RefName;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectKind;
import dev.piton.model.TreeId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Drops the packs of blobs that a bucket holds, and keeps loose copies of the blobs that are in
 * use. Trees and indexes are never evicted, and no entry's effect reads a blob, so applying one
 * never reads the bucket. Only the thread that seals may use it.
 */
public final class RangeEvictor {
  /** With drafts on every base, their whole roots would keep every version of every file. */
  private static final int MAX_DRAFT_ROOT_COUNT = 256;

  private final Storage storage;
  private final RootWalk walk;

  /** The roots whose blobs are all loose, in the database of {@link #openCount}. */
  private Set<TreeId> branchRoots = Set.of();

  private @Nullable TreeId mainRoot;
  private long openCount;

  /** {@code stepListener} runs often, and may throw to end the work. */
  public RangeEvictor(Storage storage, Runnable stepListener) {
    this.storage = storage;
    this.walk = new RootWalk(storage, stepListener);
  }

  /** Returns the ranges that still have packs of blobs, and no loose copies. */
  public static List<SealedRange> listEvictableRanges(PackCatalog catalog) {
    return catalog.getRanges().stream()
        .filter(range -> range.state() == SealedRange.State.SEALED)
        .filter(range -> range.sets().stream().anyMatch(set -> set.kind() == ObjectKind.BLOB))
        .toList();
  }

  /** Evicts {@code ranges} of {@code expected}, whose files the bucket is confirmed to hold. */
  public void evictRanges(PackCatalog expected, List<SealedRange> ranges) throws IOException {
    mainRoot = null; // Sealing may have deleted the loose copies that only a branch needs.
    keepTipsLoose();
    keepOpenDraftsLoose();
    PackCatalog catalog = expected;
    for (SealedRange range : ranges) {
      catalog = storage.getSealed().writeRange(catalog, range.withState(SealedRange.State.EVICTED));
      walk.stepListener().run();
    }
    storage.getSealed().deleteUnlistedFiles();
    walk.stepListener().run();
  }

  /** Copies back what the tips of main and of the branches have gained since the last call. */
  public void keepTipsLoose() {
    PackCatalog catalog = storage.getSealed().getCatalog();
    TreeId base = mainRoot;
    if (base == null || openCount != catalog.getOpenCount()) {
      base = walk.readRoot(catalog.getSealedSequence()); // Sealing left all its objects loose.
      branchRoots = Set.of();
    }
    TreeId tip = storage.getMain().readTip().root();
    loosenBlobs(base, tip);
    Set<TreeId> roots =
        storage
            .getRefs()
            .streamRefs()
            .filter(ref -> ref.name().kind() == RefName.Kind.BRANCH)
            .map(ref -> readRoot(ref.changeset()))
            .collect(Collectors.toSet());
    roots.stream()
        .filter(root -> !branchRoots.contains(root))
        .forEach(root -> loosenBlobs(tip, root));
    branchRoots = roots;
    mainRoot = tip;
    openCount = catalog.getOpenCount();
  }

  /** Newest first, each compared with the one before it, whose base is usually near. */
  private void keepOpenDraftsLoose() {
    DraftIndex drafts = storage.getDrafts();
    TreeId previousRoot = requireNonNull(mainRoot);
    int rootCount = 0;
    long draftCount = drafts.readHead().draftCount();
    for (long blockIndex = draftCount / DraftKeys.STATE_BLOCK_SIZE; blockIndex >= 0; blockIndex--) {
      byte[] states = drafts.readStateBlock(blockIndex);
      for (int offset = states.length - 1; offset >= 0; offset--) {
        long number = blockIndex * DraftKeys.STATE_BLOCK_SIZE + offset;
        if (number < draftCount && states[offset] == DraftState.OPEN.getCode()) {
          Changeset draft = storage.getObjects().readChangeset(drafts.readRow(number).id());
          TreeId parentRoot = readRoot(requireNonNull(draft.parent()));
          loosenBlobs(parentRoot, draft.root());
          loosenBlobs(draft.root(), parentRoot); // For its diff and its rebase.
          if (rootCount++ < MAX_DRAFT_ROOT_COUNT) {
            loosenBlobs(previousRoot, draft.root());
            previousRoot = draft.root();
          }
        }
      }
    }
  }

  private TreeId readRoot(ChangesetId id) {
    return storage.getObjects().readChangeset(id).root();
  }

  private void loosenBlobs(TreeId base, TreeId target) {
    WriteBuffer buffer = storage.createBuffer();
    walk.listObjects(
        base,
        target,
        0,
        item -> {
          if (item.id() instanceof BlobId) {
            storage.getObjects().loosenObject(buffer, item.id());
          }
        });
    buffer.writeRecords();
  }
}
