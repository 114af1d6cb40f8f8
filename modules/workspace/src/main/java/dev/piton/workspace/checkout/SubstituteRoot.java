package dev.piton.workspace.checkout;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryAccess;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.DisplacedTree;
import dev.piton.workspace.state.EntryCursor;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.RootExchange;
import dev.piton.workspace.state.Transaction;
import dev.piton.workspace.state.TreeListing;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Applies a transaction, whose intent is prepared, behind a substitute; see {@link RootExchange}. A
 * kill can make the substitute permanent, so it has a link to every file of the result, and every
 * directory's access. The methods that publish return false, having changed nothing, if there can
 * be no such substitute. Not thread-safe.
 */
final class SubstituteRoot {
  private final LockedWorkspace workspace;
  private final Transaction transaction;

  SubstituteRoot(LockedWorkspace workspace, Transaction transaction) {
    this.workspace = workspace;
    this.transaction = transaction;
  }

  /** The workspace, which is the child {@code name} of {@code parent}, is empty. */
  boolean tryPublishAll(Directory parent, String name) {
    // Beside the metadata, one entry appears by one rename.
    if (transaction.getStaging().listNames().size() <= 2) {
      return false;
    }
    try (EntrySpool files = new EntrySpool(workspace, "linked");
        StagingArea area = StagingArea.tryOpenSubstitute(parent, name, workspace, false)) {

      boolean isPublished =
          area != null
              && tryPublish(
                  area,
                  name,
                  (substitute, metadata) -> {
                    listStagedFiles(files);
                    FileLinks.linkFiles(transaction.getStaging(), substitute, files);
                    DisplacedTree.recordEntries(
                        metadata, writer -> files.forEach(writer::appendEntry));
                    return true;
                  });
      if (isPublished) {
        // The links have outdated every fingerprint. Most jobs run no further command that needs
        // them.
        DisplacedTree.removeFiles(workspace);
      }
      return isPublished;
    }
  }

  /**
   * The caller removes a substitute that ends as a {@link DisplacedTree}. {@code area} may be a
   * spare, whose directories need no check if it {@code hasSameAccess} as the workspace. An empty
   * one gets {@code linked}, and {@code relinked} receives the kept files that any other lacked.
   */
  boolean tryPublishChanges(
      StagingArea area,
      String name,
      ReusePlan plan,
      EntrySpool linked,
      boolean hasSameAccess,
      EntrySpool relinked) {
    return tryPublish(
        area,
        name,
        (substitute, metadata) -> {
          if (!linkChanges(
              substitute,
              metadata,
              area.hasAdoptedSpare(),
              plan,
              linked,
              hasSameAccess,
              relinked)) {
            return false;
          } else if (area.keepsSpare()) {
            DisplacedTree.deferList(metadata);
          } else {
            recordEntries(metadata, plan);
          }
          return true;
        });
  }

  /** {@code linkFiles} receives the substitute and its metadata directory. */
  private boolean tryPublish(
      StagingArea area, String name, BiPredicate<Directory, Directory> linkFiles) {
    return area.trySubstitute(
        name,
        workspace,
        substitute -> {
          try (var _ = MemoryCharge.openScope();
              Directory metadata = substitute.ensureDirectory(Layout.METADATA)) {
            checkExchangeSupport(metadata);
            linkMetadata(metadata);
            return linkFiles.test(substitute, metadata);
          }
        },
        transaction::applyIntent);
  }

  /** Throws before a whole workspace is linked in vain. */
  private static void checkExchangeSupport(Directory directory) {
    List<String> names = List.of("first", "second");
    names.forEach(name -> directory.ensureDirectory(name).close());
    directory.renameChild(
        names.getFirst(), directory, names.getLast(), Directory.RenameMode.EXCHANGE);
    names.forEach(directory::discardEmptyDirectory);
  }

  private void linkMetadata(Directory metadata) {
    try (Directory intent = transaction.getStaging().openDirectory(Layout.METADATA)) {
      List<String> names =
          new ArrayList<>(List.of(Layout.CHECKED_OUT_DRAFT, Layout.INDEX, Layout.STATE));
      names.retainAll(intent.listNames());
      try (FilePipeline pipeline = metadata.openPipeline()) {
        pipeline.linkFiles(intent, RepositoryPath.ROOT, names);
        pipeline.flush();
      }
    }
  }

  private void listStagedFiles(EntrySpool files) {
    try (Directory intent = transaction.getStaging().openDirectory(Layout.METADATA);
        IndexReader index = IndexReader.openCurrent(intent)) {
      scanAndReserveMemory(
          workspace,
          transaction.getStaging(),
          index.iterateEntries(),
          file -> {
            FileStatus status = file.getStatus();
            files.appendEntry(
                status != null && file.isUnchanged()
                    ? file.getEntry().withContentStatus(status)
                    : file.getEntry());
          });
    }
  }

  /** A host must fail before the publication, after which it lists the same directories. */
  static void scanAndReserveMemory(
      LockedWorkspace workspace,
      Directory root,
      Iterator<IndexEntry> entries,
      Consumer<TreeListing.Tracked> listener) {
    try (var _ = MemoryCharge.openScope()) {
      MemoryCharge.holdTransientBytes(
          2
              * TreeListing.scanFiles(
                      root,
                      workspace.getExecutableBit(),
                      entries,
                      _ -> true,
                      listener,
                      (_, _) -> {})
                  .getPeakBytes());
    }
  }

  private boolean linkChanges(
      Directory substitute,
      Directory metadata,
      boolean isAdopted,
      ReusePlan plan,
      EntrySpool linked,
      boolean hasSameAccess,
      EntrySpool relinked) {
    Directory root = workspace.getRoot();
    if (!hasSameAccess
        && !matchesEveryAccess(
            root, plan.directories, metadata.readAccess()::equalsExceptPermissions)) {
      return false;
    }
    if (!isAdopted) {
      FileLinks.linkFiles(root, substitute, linked);
    } else if (SpareRoot.tryRemoveStaleFiles(substitute, workspace, plan, relinked)) {
      FileLinks.linkFiles(root, substitute, relinked);
    } else {
      return false;
    }

    FileLinks.linkFiles(transaction.getStaging(), substitute, plan.incoming);
    return hasSameAccess || tryCopyPermissions(substitute, plan.directories);
  }

  /** {@code plan} lists every file. */
  private static void recordEntries(Directory metadata, ReusePlan plan) {
    DisplacedTree.recordEntries(
        metadata,
        writer -> {
          EntryCursor linked = new EntryCursor(plan.linked);
          for (IndexEntry entry : plan.incoming) {
            linked.advanceTo(entry.path(), writer::appendEntry);
            writer.appendEntry(entry);
          }
          linked.forEachRemaining(writer::appendEntry);
        });
  }

  /**
   * Returns whether each of {@code directories} that exists below {@code root} has an expected
   * access.
   */
  static boolean matchesEveryAccess(
      Directory root, Iterable<IndexEntry> directories, Predicate<DirectoryAccess> isExpected) {
    return matchesEveryBatch(
        directories,
        paths -> DirectoryAccess.readAll(root, paths).values().stream().allMatch(isExpected));
  }

  private static boolean matchesEveryBatch(
      Iterable<IndexEntry> entries, Predicate<List<RepositoryPath>> predicate) {
    AtomicBoolean isMatch = new AtomicBoolean(true);
    EntrySpool.forEachBatch(
        entries,
        batch -> {
          try (var _ = MemoryCharge.openScope()) {
            isMatch.set(
                isMatch.get() && predicate.test(batch.stream().map(IndexEntry::path).toList()));
          }
        });
    return isMatch.get();
  }

  private boolean tryCopyPermissions(Directory substitute, Iterable<IndexEntry> directories) {
    return matchesEveryBatch(
        directories,
        paths -> {
          Map<RepositoryPath, DirectoryAccess> originals =
              DirectoryAccess.readAll(workspace.getRoot(), paths);
          try (DirectoryCursor cursor = new DirectoryCursor(substitute)) {
            for (var copy : new TreeMap<>(DirectoryAccess.readAll(substitute, paths)).entrySet()) {
              DirectoryAccess expected = originals.getOrDefault(copy.getKey(), copy.getValue());
              Directory directory =
                  expected.equals(copy.getValue()) ? null : cursor.findDirectory(copy.getKey());
              if (directory != null) {
                directory.setPermissions(expected.permissions());
                if (!directory.readAccess().equals(expected)) {
                  return false;
                }
              }
            }
          }
          return true;
        });
  }
}
