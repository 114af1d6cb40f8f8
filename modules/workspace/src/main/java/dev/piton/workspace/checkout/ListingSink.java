package dev.piton.workspace.checkout;

import dev.piton.model.BlobRef;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.LockedWorkspace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists the files of a checkout without their content. Not thread-safe. */
final class ListingSink implements FileSink, AutoCloseable {
  private final EntrySpool entries;

  /** The values that a version does not determine: submodules and files with a manifest. */
  private final Map<FileVersion, TreeValue> values = new HashMap<>();

  /** Null unless a speculative listing, which is small, is being corrected. */
  private @Nullable List<IndexEntry> correctedEntries;

  ListingSink(LockedWorkspace workspace) {
    entries = new EntrySpool(workspace, "target");
  }

  /** Returns the files and submodules in order. */
  Iterable<IndexEntry> getEntries() {
    if (correctedEntries == null) {
      return entries;
    }
    correctedEntries.sort(Comparator.comparing(IndexEntry::path));
    return correctedEntries;
  }

  /** {@code entry} is one of {@link #getEntries}. */
  TreeValue getValue(IndexEntry entry) {
    FileVersion version = entry.version();
    TreeValue value = values.get(version);
    return value != null
        ? value
        : new TreeValue.File(
            version.mode(), new BlobRef(version.blob(), version.sizeBytes(), null));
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

  private void addEntry(IndexEntry entry) {
    if (correctedEntries == null) {
      entries.appendEntry(entry);
    } else {
      MemoryCharge.addFile(entry.path());
      correctedEntries.add(entry);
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
    Set<RepositoryPath> paths = FileSink.collectPaths(differences);
    Iterable<IndexEntry> earlierEntries = getEntries();
    correctedEntries = new ArrayList<>();
    for (IndexEntry entry : earlierEntries) {
      if (!paths.contains(entry.path())) {
        addEntry(entry);
      }
    }
  }

  @Override
  public void clear() {
    correctedEntries = null;
    entries.close();
  }

  @Override
  public void close() {
    clear();
  }
}
