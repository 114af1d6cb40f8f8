package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.model.RepositoryPath;
import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads an index with one {@link FileVersion#ofSubtree} in place of the entries that need no look.
 *
 * @param isEntered accepts the directories that are not a single entry
 * @param isListed accepts those of them in which each child is an entry. In any other, a run of
 *     children that are neither entered nor changed is one entry, at the path of the first
 * @param changedPaths the files that are added, modified or deleted
 */
public record IndexSummary(
    Predicate<RepositoryPath> isEntered,
    Predicate<RepositoryPath> isListed,
    NavigableSet<RepositoryPath> changedPaths) {
  /** Consumes {@code index}. */
  public void visitEntries(IndexReader index, Consumer<IndexEntry> visitor) {
    RepositoryPath directory = RepositoryPath.ROOT;
    for (IndexEntry entry; (entry = index.peekEntry()) != null; ) {
      while (!entry.path().isBelow(directory)) {
        directory = directory.getParent();
      }
      RepositoryPath child = directory.resolve(entry.path().getComponentBelow(directory));
      long runLength = isListed.test(directory) ? 0 : skipRun(index, child);
      if (runLength > 0) {
        visitor.accept(new IndexEntry(child, FileVersion.ofSubtree(runLength)));
      } else if (child.equals(entry.path())) {
        visitor.accept(requireNonNull(index.readEntry()));
      } else if (isEntered.test(child)) {
        directory = child;
      } else {
        visitor.accept(new IndexEntry(child, FileVersion.ofSubtree(index.skipSubtree(child))));
      }
    }
  }

  /** Consumes the run that starts at {@code first}, and returns its number of entries. */
  private long skipRun(IndexReader index, RepositoryPath first) {
    RepositoryPath directory = first.getParent();
    byte[] directoryBytes = directory.toBytes();
    RepositoryPath change = changedPaths.ceiling(first);
    byte[] end =
        change != null && change.isBelow(directory)
            ? directory.resolve(change.getComponentBelow(directory)).toBytes()
            : null;
    long count = 0;
    for (IndexRecord record;
        (record = index.peekRecord()) != null
            && record.isBelow(directoryBytes)
            && (end == null || record.comparePath(end) < 0); ) {
      if (record.getParentLength() == directoryBytes.length) {
        index.skipRecord();
        count++;
        continue;
      }
      RepositoryPath child = directory.resolve(record.decodeComponent(directoryBytes.length + 1));
      if (isEntered.test(child)) {
        break;
      }
      count += index.skipSubtree(child);
    }
    return count;
  }
}
