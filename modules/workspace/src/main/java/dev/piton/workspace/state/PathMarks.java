package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.MemoryCharge;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The lists of files for which the ignore rules and attributes do not decide. Each is one file. */
public enum PathMarks {
  /** The new files that count as local changes although they are ignored, until committed. */
  FORCED("forced"),

  /**
   * The new files that the user has added without force, which a new base's rules must not hide.
   */
  ADDED("added"),

  /**
   * The conflicting files that the base lacks, which an ignore rule must not hide. An entry counts
   * only while it is in {@link WorkspaceState#unresolvedPaths}, so it begins and ends with the
   * conflict.
   */
  UNTRACKED_CONFLICTS("untracked-conflicts"),

  /**
   * What was ignored before a command changed the rules, and stays out of the local changes. The
   * next full scan narrows the list to the untracked files and directories that no rule ignores.
   */
  EXPOSED("exposed"),

  /** The local changes that a command has named as masked, converted or possibly moved. */
  REPORTED("reported"),

  /** The masked or converted files that the user has added as they are, until committed. */
  CONFIRMED("confirmed"),

  /** The mount points below which a command has written, so that the files under them are stale. */
  WRITTEN_MOUNTS("written-mounts"),

  /** Each missing file that may have moved, followed by the path to which it may have. */
  POSSIBLE_MOVES("possible-moves");

  final String fileName;

  PathMarks(String fileName) {
    this.fileName = fileName;
  }

  public List<RepositoryPath> readPaths(LockedWorkspace workspace) {
    byte[] bytes = Directories.findContent(workspace.getMetadata(), fileName);
    if (bytes == null) {
      return List.of();
    }
    MemoryCharge.addBytes(LockedWorkspace.STATE_SIZE_FACTOR * bytes.length);
    try {
      return Decoder.decodeAll(bytes, decoder -> decoder.readList(Decoder::readPath));
    } catch (CorruptDataException e) {
      throw workspace.createDamageError(fileName, e);
    }
  }

  /** Returns the entries of {@link #UNTRACKED_CONFLICTS} that count in {@code state}. */
  public static List<RepositoryPath> readConflictPaths(
      LockedWorkspace workspace, WorkspaceState state) {
    Set<RepositoryPath> unresolvedPaths = new HashSet<>(state.unresolvedPaths());
    return unresolvedPaths.isEmpty()
        ? List.of()
        : UNTRACKED_CONFLICTS.readPaths(workspace).stream()
            .filter(unresolvedPaths::contains)
            .toList();
  }

  /** Returns the untracked files that are local changes whatever the ignore rules say. */
  public static List<RepositoryPath> readIncludedPaths(
      LockedWorkspace workspace, WorkspaceState state) {
    return Stream.concat(
            FORCED.readPaths(workspace).stream(), readConflictPaths(workspace, state).stream())
        .toList();
  }

  public void addPaths(LockedWorkspace workspace, Collection<RepositoryPath> paths) {
    if (!paths.isEmpty()) {
      writePaths(
          workspace,
          Stream.concat(readPaths(workspace).stream(), paths.stream()).distinct().toList());
    }
  }

  public void removePaths(LockedWorkspace workspace, Predicate<RepositoryPath> isRemoved) {
    List<RepositoryPath> paths = readPaths(workspace);
    if (paths.stream().anyMatch(isRemoved)) {
      writePaths(workspace, paths.stream().filter(isRemoved.negate()).toList());
    }
  }

  public void writePaths(LockedWorkspace workspace, List<RepositoryPath> paths) {
    writePaths(workspace.getMetadata(), paths);
  }

  /**
   * {@code metadata} may be that of a transaction, which installs {@link #EXPOSED} with its state.
   */
  public void writePaths(Directory metadata, List<RepositoryPath> paths) {
    Directories.replaceFile(
        metadata,
        fileName,
        new Encoder().writeList(paths, (path, output) -> output.writePath(path)).toByteArray());
  }

  /** Empties every list but {@link #WRITTEN_MOUNTS}, whose files no checkout can reach. */
  public static void removeAll(LockedWorkspace workspace) {
    replaceAll(workspace, List.of());
  }

  /** As {@link #removeAll}, but {@code exposedPaths} have their mark throughout. */
  public static void replaceAll(LockedWorkspace workspace, List<RepositoryPath> exposedPaths) {
    if (!exposedPaths.isEmpty()) {
      EXPOSED.writePaths(workspace, exposedPaths);
    }
    for (PathMarks marks : values()) {
      if (marks != WRITTEN_MOUNTS && (marks != EXPOSED || exposedPaths.isEmpty())) {
        workspace.getMetadata().removeFile(marks.fileName);
      }
    }
    workspace.getMetadata().removeFile(ExposedEntry.FILE_NAME);
    workspace.getMetadata().removeFile(OwnChange.FILE_NAME);
  }
}
