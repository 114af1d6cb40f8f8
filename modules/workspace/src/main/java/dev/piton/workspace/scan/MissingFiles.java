package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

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
import dev.piton.workspace.state.Inode;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.WorkspaceState;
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
 * be deleted while the commit leaves out a file that may be it. That is one with its inode, its
 * content, half of its content or its name, except an ignored file that is a build's output. The
 * result only stops a commit, and never adds a file to it. Not thread-safe.
 */
public final class MissingFiles implements AutoCloseable {
  private static final double MIN_SIMILARITY = 0.5;

  /** Bounds the time. Past it, a pair of comparable size counts as similar. */
  private static final int MAX_COMPARISON_COUNT = 1_000_000;

  /** Bounds the downloads and the memory in the same way. */
  private static final long MAX_FETCHED_BYTES = 64 << 20;

  private record DirectoryMove(RepositoryPath from, RepositoryPath to) {
    static DirectoryMove of(RepositoryPath oldPath, RepositoryPath newPath) {
      return new DirectoryMove(oldPath.getParent(), newPath.getParent());
    }
  }

  private final LockedWorkspace workspace;
  private final WorkspaceState state;
  private final Supplier<Repository> repository;
  private final LocalFiles files;
  private final NavigableMap<RepositoryPath, MissingFile> missingFiles = new TreeMap<>();
  private final Map<String, List<MissingFile>> missingByName = new HashMap<>();
  private final NavigableMap<Long, List<MissingFile>> missingBySize = new TreeMap<>();
  private final Map<Long, List<MissingFile>> missingByInode = new HashMap<>();
  private final Set<DirectoryMove> directoryMoves = new HashSet<>();
  private final Map<BlobId, ContentFingerprint> baseContents = new HashMap<>();
  private final NavigableMap<RepositoryPath, RepositoryPath> targets = new TreeMap<>();
  private int comparisonCount;
  private int weakComparisonCount;
  private long fetchedBytes;

  public MissingFiles(
      LockedWorkspace workspace, WorkspaceState state, Supplier<Repository> repository) {
    this.workspace = workspace;
    this.state = state;
    this.repository = repository;
    this.files = new LocalFiles(workspace.getRoot());
  }

  /**
   * Returns the path to which each deleted file of {@code selected} may have moved. {@code scan}
   * covers the workspace, and {@code selected} is the part of it that a commit would take.
   */
  public NavigableMap<RepositoryPath, RepositoryPath> findMoves(
      ScanResult scan, List<LocalChange> selected, Map<RepositoryPath, LocalChange> renameSources) {
    NavigableMap<RepositoryPath, RepositoryPath> moves =
        MissingSubmodules.findMoves(workspace, scan, selected);
    moves.putAll(findFileMoves(scan, selected, renameSources));
    return moves;
  }

  private Map<RepositoryPath, RepositoryPath> findFileMoves(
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
    if (entries.values().stream().allMatch(List::isEmpty) && scan.gitParents().isEmpty()) {
      return targets;
    }
    collectMissingFiles(selected, renameSources);
    Set<RepositoryPath> selectedPaths = new HashSet<>();
    selected.forEach(change -> selectedPaths.add(change.path()));
    readRecordedMoves(workspace)
        .forEach((from, to) -> {
          MissingFile missing = missingFiles.get(from);
          if (missing != null
              && !missing.isRenamed()
              && files.hasPath(to)
              && !selectedPaths.contains(to)) {
            targets.put(from, to);
          }
        });
    if (!missingFiles.isEmpty()) {
      RecordedInodes inodes = new RecordedInodes(workspace);
      BuildOutputs outputs =
          new BuildOutputs(workspace.getRoot(), scan.skippedPaths(), missingFiles.values());
      MetadataFiles metadata =
          new MetadataFiles(workspace.getRoot(), inodes, missingByInode, missingBySize, targets);
      scan.gitParents().forEach(parent -> metadata.addDirectory(parent, ".git"));
      entries.forEach((reason, paths) ->
          SkippedFile.visitFiles(
              workspace.getRoot(),
              paths,
              reason,
              file -> new Candidate(file, inodes, outputs).matchMissingFiles(),
              metadata::addDirectory));
      metadata.matchMissingFiles();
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
    try (MissingFiles finder = new MissingFiles(workspace, state, repository)) {
      writeMoves(
          workspace,
          finder.findMoves(
              scan,
              scan.changes(),
              LocalRenames.detectRenames(scan.changes(), finder.files, repository)));
    }
  }

  /** Replaces the record. {@code moves} are those of the whole workspace. */
  public static void writeMoves(
      LockedWorkspace workspace, Map<RepositoryPath, RepositoryPath> moves) {
    List<RepositoryPath> pairs = new ArrayList<>();
    moves.forEach((from, to) -> {
      // The root stands for its .git, and would outlast the file there.
      if (!to.isRoot()) {
        pairs.addAll(List.of(from, to));
      }
    });
    if (!pairs.equals(PathMarks.POSSIBLE_MOVES.readPaths(workspace))) {
      PathMarks.POSSIBLE_MOVES.writePaths(workspace, pairs);
    }
  }

  static Map<RepositoryPath, RepositoryPath> readRecordedMoves(LockedWorkspace workspace) {
    List<RepositoryPath> pairs = PathMarks.POSSIBLE_MOVES.readPaths(workspace);
    Map<RepositoryPath, RepositoryPath> moves = new HashMap<>();
    for (int index = 0; index + 1 < pairs.size(); index += 2) {
      moves.put(pairs.get(index), pairs.get(index + 1));
    }
    return moves;
  }

  private void collectMissingFiles(
      List<LocalChange> changes, Map<RepositoryPath, LocalChange> renameSources) {
    List<LocalChange> deletions = new ArrayList<>(changes);
    deletions.removeIf(change -> change.mode() != null);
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
    deletions.removeIf(deletion -> addedBlobs.contains(requireNonNull(deletion.base()).blob()));
    if (deletions.isEmpty()) {
      return;
    }
    boolean isMount = workspace.isMount();
    try (IndexReader index = workspace.openIndex(state, repository)) {
      for (LocalChange deletion : deletions) {
        RepositoryPath path = deletion.path();
        FileVersion version = requireNonNull(deletion.base());
        IndexEntry entry = requireNonNullElse(index.findEntry(path), new IndexEntry(path, version));
        if (isMount && entry.inode().equals(Inode.UNKNOWN)) {
          long number = MountStamp.computeInode(PathHash.of(path), version.blob().digest());
          entry = new IndexEntry(path, version, entry.fingerprint(), new Inode(number, 0));
        }
        addMissingFile(entry, renamed.contains(deletion));
      }
    }
  }

  private void addMissingFile(IndexEntry entry, boolean isRenamed) {
    RepositoryPath path = entry.path();
    RepositoryPath existing = files.findDeepestDirectory(path);
    MissingFile missing =
        new MissingFile(
            entry,
            existing.equals(path.getParent())
                ? null
                : existing.resolve(path.getComponentBelow(existing)),
            files.getParentStatus(path).changedNanos(),
            isRenamed);
    missingFiles.put(path, missing);
    missingByName.computeIfAbsent(path.getName(), _ -> new ArrayList<>()).add(missing);
    missingBySize.computeIfAbsent(entry.version().sizeBytes(), _ -> new ArrayList<>()).add(missing);
    if (!entry.inode().equals(Inode.UNKNOWN)) {
      missingByInode
          .computeIfAbsent(RecordedInodes.getKey(entry.inode().number()), _ -> new ArrayList<>())
          .add(missing);
    }
  }

  /** A skipped file, whose content is read at most once for each kind of comparison. */
  private final class Candidate {
    private final SkippedFile file;
    private final RecordedInodes inodes;
    private final BuildOutputs outputs;
    private final long baseNanos;
    private final boolean isIgnored;
    private List<MissingFile> sameInodes = List.of();
    private @Nullable BlobId blob;
    private @Nullable ContentFingerprint content;

    Candidate(SkippedFile file, RecordedInodes inodes, BuildOutputs outputs) {
      this.file = file;
      this.inodes = inodes;
      this.outputs = outputs;
      this.baseNanos = inodes.getBaseNanos();
      this.isIgnored = file.reason() == Reason.IGNORED;
    }

    void matchMissingFiles() {
      FileStatus status = file.status();
      if (status.isDirectory()) {
        matchUnreadableDirectory();
        return;
      }
      if (status.getFileMode() == FileMode.SYMLINK && file.path().equals(file.entry())) {
        // The files may be behind a link that has replaced their directory.
        missingFiles.values().stream()
            .filter(missing -> file.path().equals(missing.removedDirectory()))
            .forEach(missing -> targets.putIfAbsent(missing.path(), file.path()));
      }
      sameInodes =
          missingByInode.getOrDefault(RecordedInodes.getKey(status.inode()), List.of()).stream()
              .filter(missing -> inodes.isSameInode(file, missing))
              .toList();
      for (MissingFile missing : sameInodes) {
        if (!(isIgnored && outputs.isHardLink(file, missing))
            && (!missing.isRenamed() || isEqual(missing))) {
          addMove(missing);
        }
      }
      if (targets.size() == missingFiles.size()) {
        return;
      }
      matchAny(missingByName.getOrDefault(file.path().getName(), List.of()));
      long sizeBytes = status.sizeBytes();
      if (sizeBytes > 0) {
        // The content of an unchanged file is exactly the base's, if it is a tracked file.
        boolean isUnchanged = isIgnored && file.isUnchangedSince(baseNanos);
        missingBySize
            .subMap(
                isUnchanged ? sizeBytes : sizeBytes / 2,
                true,
                isUnchanged ? sizeBytes : 2 * sizeBytes,
                true)
            .values()
            .forEach(this::matchAny);
      }
    }

    /**
     * Another user's directory that was created after the base is a build's, such as a container's.
     */
    private void matchUnreadableDirectory() {
      boolean isOwned = file.status().ownerId() == workspace.getRoot().getEffectiveUserId();
      if (isOwned || inodes.isReused(file.status())) {
        missingFiles.values().stream()
            .filter(missing -> isOwned ? !missing.isRenamed() : missing.removedDirectory() != null)
            .forEach(missing -> targets.putIfAbsent(missing.path(), file.path()));
      }
    }

    private void matchAny(List<MissingFile> sources) {
      for (MissingFile missing : sources) {
        if (!targets.containsKey(missing.path())
            && !sameInodes.contains(missing)
            && mayBe(missing)) {
          addMove(missing);
        }
      }
    }

    private void addMove(MissingFile missing) {
      targets.put(missing.path(), file.path());
      directoryMoves.add(DirectoryMove.of(missing.path(), file.path()));
    }

    /** Decides for a file that lacks the recorded inode, which an editor or a copy replaces. */
    private boolean mayBe(MissingFile missing) {
      boolean hasSameName = missing.hasNameOf(file);
      if (hasSameName
          && !missing.isRenamed()
          && (file.reason() == Reason.EXCLUDED
              || directoryMoves.contains(DirectoryMove.of(missing.path(), file.path())))) {
        return true;
      }
      if (isIgnored && inodes.hasCoexisted(file, missing)) {
        return replacesDirectory(missing);
      }
      boolean isCopy =
          isIgnored
              && (inodes.isCreatedInPlace(file, missing)
                  || outputs.isPreservingCopy(file, missing));
      boolean isSuspect =
          !isCopy
              || (!missing.isRenamed()
                  && (hasSameName || file.isCreatedAfter(baseNanos))
                  && (isInMovedDirectory(missing) || outputs.mayBeEditorsCopy(file, missing)));
      if (!isSuspect || (isIgnored && outputs.isBuiltWithSibling(file, missing))) {
        return replacesDirectory(missing);
      }
      if (missing.isRenamed()) {
        return isEqual(missing);
      }
      if (isInMovedDirectory(missing) || (hasSameName && !isCopy && isChangedSinceBase())) {
        return true;
      }
      if (isCopy) {
        return isEqual(missing) ? replacesDirectory(missing) : isSimilar(missing, hasSameName);
      }
      return isEqual(missing) || isSimilar(missing, true);
    }

    private boolean isChangedSinceBase() {
      return inodes.isReused(file.status())
          || (!file.hasPreservedTimes() && file.status().changedNanos() >= baseNanos);
    }

    /** Returns whether the file has the name, in a directory that may be the removed one. */
    private boolean isInMovedDirectory(MissingFile missing) {
      return missing.hasNameOf(file)
          && missing.removedDirectory() != null
          && !file.path().equals(file.entry())
          && inodes.isReused(file.parentStatus());
    }

    /**
     * Returns whether the skipped entry is a copy of the removed directory, with the same layout.
     */
    private boolean replacesDirectory(MissingFile missing) {
      RepositoryPath directory = missing.removedDirectory();
      return directory != null
          && !missing.isRenamed()
          && missing
              .path()
              .toString()
              .substring(directory.toString().length())
              .equals(file.path().toString().substring(file.entry().toString().length()))
          && isEqual(missing);
    }

    /** Empty files are all alike. An unreadable file counts as equal. */
    private boolean isEqual(MissingFile missing) {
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

    /** Returns {@code fallback} for a pair of comparable size that cannot be compared. */
    private boolean isSimilar(MissingFile missing, boolean fallback) {
      FileVersion version = missing.version();
      long smallerBytes = Math.min(version.sizeBytes(), file.status().sizeBytes());
      long largerBytes = Math.max(version.sizeBytes(), file.status().sizeBytes());
      if (smallerBytes == 0 || largerBytes > 2 * smallerBytes) {
        return false;
      }
      // The pairs with the weaker evidence have a budget of their own.
      int count = fallback ? ++comparisonCount : ++weakComparisonCount;
      if (largerBytes > Limits.MAX_BLAME_BYTES
          || count > MAX_COMPARISON_COUNT
          || fetchedBytes > (fallback ? MAX_FETCHED_BYTES : MAX_FETCHED_BYTES / 2)) {
        return fallback;
      }
      try {
        content =
            content != null
                ? content
                : new ContentFingerprint(files.readContent(file.toAddition()));
      } catch (SystemCallException _) {
        return fallback;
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

  @Override
  public void close() {
    files.close();
  }
}
