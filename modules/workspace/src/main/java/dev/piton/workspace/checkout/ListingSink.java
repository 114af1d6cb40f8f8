package dev.piton.workspace.checkout;

import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.LockedWorkspace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Lists the files of a checkout without their content. Not thread-safe. */
final class ListingSink implements FileSink, AutoCloseable {
  /** A submodule is an empty directory, whatever its commit. */
  private static final TreeValue ANY_SUBMODULE =
      new TreeValue.Submodule(new GitCommitId("0".repeat(40)));

  private final Repository repository;
  private final EntrySpool entries;

  /** The values that a version does not determine: submodules and files with a manifest. */
  private final Map<FileVersion, TreeValue> values = new HashMap<>();

  /** The new sides of a correction of a speculative listing, and every path that it changes. */
  private final List<IndexEntry> corrections = new ArrayList<>();

  private Set<RepositoryPath> correctedPaths = Set.of();

  ListingSink(LockedWorkspace workspace, Repository repository) {
    this.repository = repository;
    entries = new EntrySpool(workspace, "target");
  }

  /** Returns the files and submodules in order. */
  Iterable<IndexEntry> getEntries() {
    if (correctedPaths.isEmpty()) {
      return entries;
    }
    return () -> {
      Deque<IndexEntry> remaining = new ArrayDeque<>(corrections);
      Stream<IndexEntry> merged =
          StreamSupport.stream(entries.spliterator(), false)
              .filter(entry -> !correctedPaths.contains(entry.path()))
              .mapMulti((entry, output) -> {
                while (!remaining.isEmpty()
                    && remaining.getFirst().path().compareTo(entry.path()) < 0) {
                  output.accept(remaining.removeFirst());
                }
                output.accept(entry);
              });
      return Stream.concat(merged, Stream.generate(remaining::poll).takeWhile(Objects::nonNull))
          .iterator();
    };
  }

  /** {@code entry} is one of {@link #getEntries}. */
  TreeValue getValue(IndexEntry entry) {
    FileVersion version = entry.version();
    TreeValue value = values.get(version);
    if (value != null || version.mode() == FileMode.SUBMODULE) {
      return Objects.requireNonNullElse(value, ANY_SUBMODULE);
    }
    // An entry of the index lacks its manifest.
    return new TreeValue.File(
        version.mode(),
        version.sizeBytes() > Limits.MAX_OBJECT_BYTES
            ? repository.findBlob(version.blob())
            : new BlobRef(version.blob(), version.sizeBytes(), null));
  }

  /** Returns the entries as they were before {@link #applyDifferences}. */
  Iterable<IndexEntry> getUncorrectedEntries() {
    return entries;
  }

  @Override
  public boolean needsContent() {
    return false;
  }

  @Override
  public void beginFile(RepositoryPath path, TreeValue value) {
    IndexEntry entry = new IndexEntry(path, FileVersion.of(value));
    boolean isDetermined = value instanceof TreeValue.File file && file.blob().manifest() == null;
    if (!isDetermined && values.put(entry.version(), value) == null) {
      MemoryCharge.addFile(RepositoryPath.ROOT);
    }
    addEntry(entry);
  }

  void addEntry(IndexEntry entry) {
    if (correctedPaths.isEmpty()) {
      entries.appendEntry(entry);
    } else {
      MemoryCharge.addFile(entry.path());
      corrections.add(entry);
    }
  }

  @Override
  public void appendContent(StoredObject content) {
    throw new IllegalStateException("a listing received content");
  }

  @Override
  public void flush() {}

  @Override
  public void applyDifferences(List<TreeDiff.Difference> differences) {
    correctedPaths = FileSink.collectPaths(differences);
  }

  @Override
  public void clear() {
    corrections.clear();
    correctedPaths = Set.of();
    entries.close();
  }

  @Override
  public void close() {
    clear();
  }
}
