package dev.piton.workspace.update;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.merge.MergeContent;
import dev.piton.merge.MergedFile;
import dev.piton.merge.PathValues;
import dev.piton.merge.TreeMerge;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.ManifestId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.SymlinkTargets;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.query.read.BlobPrefetcher;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.LocalRenames;
import dev.piton.workspace.scan.ScanResult;
import dev.piton.workspace.scan.WorkspaceScanner;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges a workspace's local changes into another base with {@link TreeMerge}, as a rebase merges a
 * draft. It uploads nothing: merged content waits in the staging directory. Not thread-safe.
 */
final class LocalMerge implements MergeContent, AutoCloseable {
  /**
   * @param localVersions each local change as the merge saw it; null for a deletion
   * @param excludedPaths those of them that are no local changes, such as ignored files
   */
  record Result(
      Map<RepositoryPath, MergedFile> files,
      Map<RepositoryPath, @Nullable FileVersion> localVersions,
      Set<RepositoryPath> excludedPaths) {
    static final Result EMPTY = new Result(Map.of(), Map.of(), Set.of());
  }

  private final LockedWorkspace workspace;
  private final WorkspaceState state;
  private final Repository repository;
  private final Directory staging;
  private final LocalFiles files;
  private final Map<BlobId, LocalChange> localBlobs = new HashMap<>();
  private final Set<BlobId> mergedBlobs = new HashSet<>();
  private @Nullable PathValues base;

  LocalMerge(
      LockedWorkspace workspace, WorkspaceState state, Repository repository, Directory staging) {
    this.workspace = workspace;
    this.state = state;
    this.repository = repository;
    this.staging = staging;
    files = new LocalFiles(workspace.getRoot());
  }

  PathValues getBase() {
    if (base == null) {
      base = new PathValues(repository, repository.readChangeset(state.base().changeset()).root());
    }
    return base;
  }

  /** {@code unexpectedFiles} count as changes even if they are ignored. */
  Result mergeChanges(
      ChangesetId target,
      Predicate<RepositoryPath> isCommitted,
      Map<RepositoryPath, @Nullable FileVersion> unexpectedFiles) {
    Map<RepositoryPath, LocalChange> changes = new TreeMap<>();
    scanChanges().forEach(change -> changes.put(change.path(), change));
    changes.keySet().removeIf(isCommitted);
    getBase().loadPaths(changes.keySet());
    getBase().loadPaths(unexpectedFiles.keySet());
    Set<RepositoryPath> excludedPaths = new HashSet<>(unexpectedFiles.keySet());
    excludedPaths.removeIf(changes::containsKey);
    unexpectedFiles.forEach((path, version) -> {
      if (version != null && getBase().getFile(path) == null) {
        changes.putIfAbsent(
            path, new LocalChange(path, null, version.mode(), version.sizeBytes(), 0));
      }
    });
    Map<RepositoryPath, @Nullable FileVersion> versions = new HashMap<>();
    List<Difference> differences = new ArrayList<>();
    changes.forEach((path, change) -> {
      FileVersion version = change.mode() == null ? null : files.computeVersion(change);
      versions.put(path, version);
      if (version != null) {
        localBlobs.put(version.blob(), change);
      }
      differences.add(
          new Difference(
              path,
              getBase().getFile(path),
              version == null ? null : new TreeValue.File(version.mode(), toBlobRef(version))));
    });
    return new Result(
        TreeMerge.mergeChanges(repository, this, state.base().changeset(), differences, target),
        versions,
        excludedPaths);
  }

  private List<LocalChange> scanChanges() {
    ScanResult scan = WorkspaceScanner.scanChanges(workspace, state, () -> repository);
    return new WorkspaceStatus(
            scan, LocalRenames.detectRenames(scan.changes(), files, () -> repository), List.of())
        .inheritModes(workspace.getExecutableBit())
        .scan()
        .changes();
  }

  /** The content is never read through the manifest, so a placeholder stands for that. */
  private static BlobRef toBlobRef(FileVersion version) {
    return new BlobRef(
        version.blob(),
        Math.min(version.sizeBytes(), Limits.MAX_BLOB_BYTES),
        version.sizeBytes() > Limits.MAX_OBJECT_BYTES
            ? new ManifestId(version.blob().digest())
            : null);
  }

  @Override
  public Function<BlobRef, byte[]> openReader(Stream<@Nullable TreeValue> order) {
    BlobPrefetcher blobs =
        new BlobPrefetcher(
            repository,
            order.filter(value ->
                value instanceof TreeValue.File file && !localBlobs.containsKey(file.blob().id())));
    return blob ->
        localBlobs.containsKey(blob.id())
            ? files.readContent(requireNonNull(localBlobs.get(blob.id())))
            : blobs.readBytes(blob);
  }

  @Override
  public BlobRef storeContent(byte[] content) {
    FileVersion version = FileVersion.ofContent(FileMode.FILE, content);
    if (mergedBlobs.add(version.blob())) {
      try (Directory metadata = staging.ensureDirectory(Layout.METADATA);
          OpenFile file = metadata.createFile(version.blob().toString(), false)) {
        file.writeBytes(content);
      }
    }
    return toBlobRef(version);
  }

  /** A staged file will be the only copy of a local change, so it is made durable. */
  void stageFiles(Map<RepositoryPath, TreeValue.File> values) {
    try (DirectoryCursor cursor = new DirectoryCursor(staging);
        FilePipeline pipeline = staging.openPipeline()) {
      values.forEach((path, value) -> {
        Directory parent = cursor.ensureParent(path);
        byte[] target =
            value.mode() == FileMode.SYMLINK && SymlinkTargets.isValidSize(value.sizeBytes())
                ? openReader(Stream.of()).apply(value.blob())
                : null;
        if (target != null && SymlinkTargets.isValidTarget(target)) {
          pipeline.writePiece(FilePipeline.Piece.ofSymlink(path, target), _ -> {});
          pipeline.flush();
        } else {
          try (OpenFile file =
              parent.createFile(path.getName(), value.mode() == FileMode.EXECUTABLE)) {
            copyContent(value.blob(), new FileOutput(file));
            file.sync();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
        for (RepositoryPath child = path; !child.isRoot(); child = child.getParent()) {
          cursor.ensureParent(child).sync();
        }
      });
    }
  }

  private void copyContent(BlobRef blob, OutputStream output) throws IOException {
    LocalChange local = localBlobs.get(blob.id());
    if (mergedBlobs.contains(blob.id())) {
      try (Directory metadata = staging.openDirectory(Layout.METADATA);
          OpenFile file = metadata.openFile(blob.id().toString())) {
        file.transferTo(output);
      }
    } else if (local != null && local.mode() != FileMode.SYMLINK) {
      try (OpenFile file = files.openFile(local)) {
        file.transferTo(output);
      }
    } else if (local != null) {
      output.write(files.readContent(local));
    } else {
      Blobs.copyRange(repository, blob, 0, blob.sizeBytes(), output);
    }
  }

  @Override
  public void close() {
    files.close();
  }

  /** Appends to a new file. */
  private static final class FileOutput extends OutputStream {
    private final OpenFile file;

    FileOutput(OpenFile file) {
      this.file = file;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      file.writeBytes(Arrays.copyOfRange(bytes, offset, offset + length));
    }
  }
}
