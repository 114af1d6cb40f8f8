package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.MountStamp;
import dev.piton.model.PathHash;
import dev.piton.model.RepositoryPath;
import dev.piton.query.text.ContentFingerprint;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.SkippedFile.Reason;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rule that a commit deletes only what the user deleted: a missing file is not known to
 * be deleted while the commit leaves out a file that may be it. That is one with its content, half
 * of its content or its name, except an ignored file whose times show that it is a build's copy.
 * The result only stops a commit, and never adds a file to it. Not thread-safe.
 */
public final class MissingFiles implements AutoCloseable {
  private static final double MIN_SIMILARITY = 0.5;

  /** Bounds the time. Past it, a pair of comparable size counts as similar. */
  private static final int MAX_COMPARISON_COUNT = 1_000_000;

  /** Bounds the downloads and the memory in the same way. */
  private static final long MAX_FETCHED_BYTES = 64 << 20;

  /**
   * @param removedDirectory the outermost missing directory above {@code path}
   * @param isRenamed whether the commit has a similar new file, which only an equal one overrules
   */
  private record Missing(
      RepositoryPath path,
      FileVersion version,
      @Nullable RepositoryPath removedDirectory,
      boolean isRenamed) {}

  private record DirectoryMove(RepositoryPath from, RepositoryPath to) {
    static DirectoryMove of(RepositoryPath oldPath, RepositoryPath newPath) {
      return new DirectoryMove(oldPath.getParent(), newPath.getParent());
    }
  }

  private final LockedWorkspace workspace;
  private final WorkspaceState state;
  private final Supplier<Repository> repository;
  private final LocalFiles files;
  private final CopiedDirectories copiedDirectories;

  private final FileStatus stateStatus;
  private @Nullable Boolean isOnOverlay;

  /** Every file of the base was on disk at this time. */
  private final long baseNanos;

  private final Map<RepositoryPath, Missing> missingFiles = new TreeMap<>();
  private final Map<String, List<Missing>> missingByName = new HashMap<>();
  private final NavigableMap<Long, List<Missing>> missingBySize = new TreeMap<>();
  private final Map<Long, RepositoryPath> missingByMountInode = new HashMap<>();
  private final Set<DirectoryMove> directoryMoves = new HashSet<>();
  private final Map<BlobId, ContentFingerprint> baseContents = new HashMap<>();
  private final NavigableMap<RepositoryPath, RepositoryPath> targets = new TreeMap<>();
  private @Nullable Map<RepositoryPath, Long> fingerprints;
  private int comparisonCount;
  private long fetchedBytes;

  public MissingFiles(
      LockedWorkspace workspace, WorkspaceState state, Supplier<Repository> repository) {
    this.workspace = workspace;
    this.state = state;
    this.repository = repository;
    this.files = new LocalFiles(workspace.getRoot());
    this.copiedDirectories = new CopiedDirectories(workspace.getRoot());
    this.stateStatus = workspace.getMetadata().getChildStatus(Layout.STATE);
    this.baseNanos = stateStatus.changedNanos();
  }

  /**
   * Returns the path to which each deleted file of {@code selected} may have moved. {@code scan}
   * covers the workspace, and {@code selected} is the part of it that a commit would take.
   */
  public NavigableMap<RepositoryPath, RepositoryPath> findMoves(
      ScanResult scan, List<LocalChange> selected, Map<RepositoryPath, LocalChange> renameSources) {
    Set<LocalChange> selectedChanges = new HashSet<>(selected);
    List<RepositoryPath> unselectedPaths =
        scan.changes().stream()
            .filter(change -> change.base() == null && !selectedChanges.contains(change))
            .map(LocalChange::path)
            .toList();
    Map<Reason, List<RepositoryPath>> entries = new TreeMap<>();
    entries.put(Reason.IGNORED, scan.skippedPaths());
    entries.put(Reason.UNSELECTED, unselectedPaths);
    entries.put(Reason.EXCLUDED, new ArrayList<>(scan.outsidePaths()));
    requireNonNull(entries.get(Reason.EXCLUDED)).addAll(scan.exposedPaths());
    if (entries.values().stream().allMatch(List::isEmpty)) {
      return targets;
    }
    collectMissingFiles(selected, renameSources);
    Set<RepositoryPath> selectedPaths = new HashSet<>();
    selected.forEach(change -> selectedPaths.add(change.path()));
    readRecordedMoves(workspace)
        .forEach((from, to) -> {
          Missing missing = missingFiles.get(from);
          if (missing != null
              && !missing.isRenamed()
              && files.hasPath(to)
              && !selectedPaths.contains(to)) {
            targets.put(from, to);
          }
        });
    if (!missingFiles.isEmpty()) {
      entries.forEach((reason, paths) ->
          SkippedFile.visitFiles(workspace.getRoot(), paths, reason, this::matchFile));
    }
    return targets;
  }

  /**
   * Records the possible moves among all of {@code scan}. It precedes a write of the state, after
   * which the files' times no longer show them.
   */
  public static void recordMoves(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      ScanResult scan) {
    List<RepositoryPath> pairs = new ArrayList<>();
    try (MissingFiles finder = new MissingFiles(workspace, state, repository)) {
      finder
          .findMoves(
              scan,
              scan.changes(),
              LocalRenames.detectRenames(scan.changes(), finder.files, repository))
          .forEach((from, to) -> pairs.addAll(List.of(from, to)));
    }
    if (!pairs.equals(PathMarks.POSSIBLE_MOVES.readPaths(workspace))) {
      PathMarks.POSSIBLE_MOVES.writePaths(workspace, pairs);
    }
  }

  private static Map<RepositoryPath, RepositoryPath> readRecordedMoves(LockedWorkspace workspace) {
    List<RepositoryPath> pairs = PathMarks.POSSIBLE_MOVES.readPaths(workspace);
    Map<RepositoryPath, RepositoryPath> moves = new HashMap<>();
    for (int index = 0; index + 1 < pairs.size(); index += 2) {
      moves.put(pairs.get(index), pairs.get(index + 1));
    }
    return moves;
  }

  private void collectMissingFiles(
      List<LocalChange> changes, Map<RepositoryPath, LocalChange> renameSources) {
    List<LocalChange> deletions = changes.stream().filter(file -> file.mode() == null).toList();
    Set<Long> sizes = new HashSet<>();
    deletions.forEach(deletion -> sizes.add(requireNonNull(deletion.base()).sizeBytes()));
    Set<BlobId> addedBlobs = new HashSet<>();
    for (LocalChange change : changes) {
      if (change.base() == null && change.sizeBytes() > 0 && sizes.contains(change.sizeBytes())) {
        addedBlobs.add(files.computeVersion(change).blob());
      }
    }
    Set<LocalChange> renamed = new HashSet<>(renameSources.values());
    renameSources.forEach(
        (target, source) -> directoryMoves.add(DirectoryMove.of(source.path(), target)));
    boolean isMount = workspace.isMount();
    for (LocalChange deletion : deletions) {
      FileVersion version = requireNonNull(deletion.base());
      if (!addedBlobs.contains(version.blob())) {
        RepositoryPath path = deletion.path();
        Missing missing =
            new Missing(path, version, findRemovedDirectory(path), renamed.contains(deletion));
        missingFiles.put(path, missing);
        missingByName.computeIfAbsent(path.getName(), _ -> new ArrayList<>()).add(missing);
        missingBySize.computeIfAbsent(version.sizeBytes(), _ -> new ArrayList<>()).add(missing);
        if (isMount && !missing.isRenamed()) {
          missingByMountInode.put(
              MountStamp.computeInode(PathHash.of(path), version.blob().digest()), path);
        }
      }
    }
  }

  private @Nullable RepositoryPath findRemovedDirectory(RepositoryPath path) {
    RepositoryPath existing = files.findDeepestDirectory(path);
    return existing.equals(path.getParent())
        ? null
        : existing.resolve(path.getComponentBelow(existing));
  }

  private void matchFile(SkippedFile skipped) {
    if (targets.size() == missingFiles.size()) {
      return;
    }
    if (skipped.status().isDirectory()) {
      matchUnreadableDirectory(skipped);
      return;
    }
    if (skipped.status().getFileMode() == FileMode.SYMLINK
        && skipped.path().equals(skipped.entry())) {
      // The files may be behind a link that has replaced their directory.
      missingFiles.values().stream()
          .filter(missing -> skipped.path().equals(missing.removedDirectory()))
          .forEach(missing -> targets.putIfAbsent(missing.path(), skipped.path()));
    }
    // A rename in a mount resets the birth time, but keeps the inode number.
    RepositoryPath source =
        missingByMountInode.get(MountStamp.removeLayerBits(skipped.status().inode()));
    if (source != null) {
      targets.putIfAbsent(source, skipped.path());
    }
    Candidate candidate = new Candidate(skipped);
    candidate.matchAny(missingByName.getOrDefault(skipped.path().getName(), List.of()));
    long sizeBytes = skipped.status().sizeBytes();
    if (sizeBytes > 0
        && (skipped.reason() != Reason.IGNORED
            || !skipped.isCreatedAfter(baseNanos)
            || mayBeCopiedByMove(skipped))) {
      // The content of an unchanged file is exactly the base's, if it is a tracked file.
      boolean isUnchanged =
          skipped.reason() == Reason.IGNORED && skipped.isUnchangedSince(baseNanos);
      missingBySize
          .subMap(
              isUnchanged ? sizeBytes : sizeBytes / 2,
              true,
              isUnchanged ? sizeBytes : 2 * sizeBytes,
              true)
          .values()
          .forEach(candidate::matchAny);
    }
  }

  /**
   * Returns whether a move may have given {@code file} its new inode: on overlayfs, across file
   * systems, or in a workspace that was itself copied. Each of those keeps the modification time.
   */
  private boolean mayBeCopiedByMove(SkippedFile file) {
    return file.hasPreservedTimes()
        && (file.status().device() != stateStatus.device()
            || stateStatus.modifiedNanos() < stateStatus.createdNanos()
            || isOnOverlay());
  }

  private boolean isOnOverlay() {
    if (isOnOverlay == null) {
      try {
        Path root = Path.of(workspace.getRoot().describeChild(""));
        isOnOverlay = Files.getFileStore(root).type().contains("overlay");
      } catch (IOException _) {
        isOnOverlay = true; // Without /proc, the answer that cannot lose a file.
      }
    }
    return isOnOverlay;
  }

  /**
   * Another user's directory that was created after the base is a build's, such as a container's.
   */
  private void matchUnreadableDirectory(SkippedFile directory) {
    boolean isOwned = directory.status().ownerId() == workspace.getRoot().getEffectiveUserId();
    if (isOwned || SkippedFile.isReused(directory.status(), baseNanos)) {
      missingFiles.values().stream()
          .filter(missing -> isOwned ? !missing.isRenamed() : missing.removedDirectory() != null)
          .forEach(missing -> targets.putIfAbsent(missing.path(), directory.path()));
    }
  }

  /** A skipped file, whose content is read at most once for each kind of comparison. */
  private final class Candidate {
    private final SkippedFile file;
    private @Nullable BlobId blob;
    private @Nullable ContentFingerprint content;

    Candidate(SkippedFile file) {
      this.file = file;
    }

    void matchAny(List<Missing> sources) {
      for (Missing missing : sources) {
        if (!targets.containsKey(missing.path()) && mayBe(missing)) {
          targets.put(missing.path(), file.path());
          directoryMoves.add(DirectoryMove.of(missing.path(), file.path()));
        }
      }
    }

    private boolean mayBe(Missing missing) {
      boolean hasSameName = missing.path().getName().equals(file.path().getName());
      boolean isCopy =
          file.reason() == Reason.IGNORED
              && (isOtherInode(missing)
                  || (hasSameName && copiedDirectories.isCopyOf(file, missing.path())));
      if (missing.isRenamed()) {
        return !isCopy && isEqual(missing);
      }
      if (hasSameName && showsMove(missing, isCopy)) {
        return true;
      }
      if (isCopy) {
        // An editor replaces the inode of a moved file too.
        return hasSameName && (isEqual(missing) ? replacesDirectory(missing) : isSimilar(missing));
      }
      return isEqual(missing) || isSimilar(missing);
    }

    private boolean isOtherInode(Missing missing) {
      if (mayBeCopiedByMove(file)) {
        return false;
      }
      if (!file.isUnchangedSince(baseNanos)) {
        return file.isCreatedAfter(baseNanos);
      }
      long fingerprint = readFingerprints().getOrDefault(missing.path(), 0L);
      return fingerprint == IndexEntry.NO_FINGERPRINT
          ? missing.removedDirectory() == null
          : !file.hasFingerprint(fingerprint);
    }

    /** Decides for a file with the same name, whatever its content. */
    private boolean showsMove(Missing missing, boolean isCopy) {
      return file.reason() == Reason.EXCLUDED
          || directoryMoves.contains(DirectoryMove.of(missing.path(), file.path()))
          || (!isCopy && SkippedFile.isReused(file.status(), baseNanos))
          || (!isCopy && !file.hasPreservedTimes() && file.status().changedNanos() >= baseNanos)
          || (missing.removedDirectory() != null
              && !file.path().equals(file.entry())
              && SkippedFile.isReused(file.parentStatus(), baseNanos));
    }

    /**
     * Returns whether the skipped entry has the layout of the removed directory, as after a copy.
     */
    private boolean replacesDirectory(Missing missing) {
      RepositoryPath directory = missing.removedDirectory();
      return directory != null
          && missing
              .path()
              .toString()
              .substring(directory.toString().length())
              .equals(file.path().toString().substring(file.entry().toString().length()));
    }

    /** Empty files are all alike. An unreadable file counts as equal. */
    private boolean isEqual(Missing missing) {
      FileStatus status = file.status();
      if (status.sizeBytes() == 0 || status.sizeBytes() != missing.version().sizeBytes()) {
        return false;
      }
      try {
        blob = blob != null ? blob : files.computeVersion(file.toAddition()).blob();
      } catch (SystemCallException _) {
        return true;
      }
      return blob.equals(missing.version().blob());
    }

    private boolean isSimilar(Missing missing) {
      FileVersion version = missing.version();
      long smallerBytes = Math.min(version.sizeBytes(), file.status().sizeBytes());
      long largerBytes = Math.max(version.sizeBytes(), file.status().sizeBytes());
      if (smallerBytes == 0 || largerBytes > 2 * smallerBytes) {
        return false;
      }
      if (largerBytes > Limits.MAX_BLAME_BYTES
          || ++comparisonCount > MAX_COMPARISON_COUNT
          || fetchedBytes > MAX_FETCHED_BYTES) {
        return true;
      }
      try {
        content =
            content != null
                ? content
                : new ContentFingerprint(files.readContent(file.toAddition()));
      } catch (SystemCallException _) {
        return true;
      }
      return content.measureSimilarity(fetchContent(version)) >= MIN_SIMILARITY;
    }
  }

  private ContentFingerprint fetchContent(FileVersion version) {
    return baseContents.computeIfAbsent(
        version.blob(),
        blob -> {
          fetchedBytes += version.sizeBytes();
          Repository server = repository.get();
          return new ContentFingerprint(Blobs.readBytes(server, server.findBlob(blob)));
        });
  }

  private Map<RepositoryPath, Long> readFingerprints() {
    if (fingerprints == null) {
      fingerprints = new HashMap<>();
      try (IndexReader index = workspace.openIndex(state, repository)) {
        for (IndexEntry entry; (entry = index.readEntry()) != null; ) {
          if (missingFiles.containsKey(entry.path())) {
            fingerprints.put(entry.path(), entry.fingerprint());
          }
        }
      }
    }
    return fingerprints;
  }

  @Override
  public void close() {
    files.close();
  }
}
