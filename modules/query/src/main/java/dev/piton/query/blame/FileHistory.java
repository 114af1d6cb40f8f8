package dev.piton.query.blame;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Blobs;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileListId;
import dev.piton.model.FileListPage;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.read.BlobRanges;
import dev.piton.query.text.Lines;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Steps from a version of a file to its predecessor, through the index and without trees. */
final class FileHistory {
  /** A changeset's write of a file that has content. */
  record Write(
      ChangesetId changeset,
      @Nullable Long sequence,
      RepositoryPath path,
      BlobRef blob,
      Source source) {
    /** Valid for a landed write. */
    LandedFile getVersion() {
      return new LandedFile(path, requireNonNull(sequence));
    }
  }

  /** Where the predecessor is found: the copy source, or the same path in the parent. */
  record Source(ChangesetId changeset, RepositoryPath path) {}

  private static final long PAGE_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private final Repository repository;

  /** Many files share a large last change, and decoding one of its pages costs more than a diff. */
  private final Cache<FileListId, FileListPage> pages =
      Caffeine.newBuilder()
          .maximumWeight(PAGE_CACHE_BYTES)
          .<FileListId, FileListPage>weigher((_, page) -> page.estimateHeapBytes())
          .executor(Runnable::run)
          .build();

  FileHistory(Repository repository) {
    this.repository = repository;
  }

  /** Returns the write that produced {@code path} at {@code id}, or null if it has no content. */
  @Nullable Write findWrite(ChangesetId id, RepositoryPath path) {
    ChangesetId currentId = id;
    Changeset changeset = repository.readChangeset(id);
    while (!changeset.isOnMain()) {
      FileChange change = findChange(changeset, path);
      if (change != null) {
        return toWrite(currentId, changeset, change);
      }
      currentId = requireNonNull(changeset.parent());
      changeset = repository.readChangeset(currentId);
    }
    List<HistoryEntry> entries =
        repository.readHistory(HistoryQuery.ofLastChange(path, changeset.getLandedSequence()));
    if (entries.isEmpty()) {
      return null;
    }
    ChangesetId lastChangeId = entries.getFirst().changeset();
    Changeset lastChange =
        lastChangeId.equals(currentId) ? changeset : repository.readChangeset(lastChangeId);
    // For a directory, the last change is that of a file beneath it.
    FileChange change = findChange(lastChange, path);
    return change == null ? null : toWrite(lastChangeId, lastChange, change);
  }

  private @Nullable FileChange findChange(Changeset changeset, RepositoryPath path) {
    return changeset
        .files()
        .findFile(
            path, page -> pages.get(page, id -> FileListPage.decode(repository.readObject(id))));
  }

  /** Returns null if {@code write} created its file, or if the predecessor is past the limit. */
  @Nullable Write findPredecessor(Write write) {
    Write predecessor = findWrite(write.source.changeset, write.source.path);
    return predecessor == null || predecessor.blob.sizeBytes() > Limits.MAX_BLAME_BYTES
        ? null
        : predecessor;
  }

  /** Returns the content, or null if it is binary. */
  byte @Nullable [] readText(BlobRef blob) {
    if (blob.manifest() != null && BlobRanges.isBinary(repository, blob)) {
      return null;
    }
    byte[] content = Blobs.readBytes(repository, blob);
    return Lines.isBinary(content) ? null : content;
  }

  static @Nullable Write toWrite(ChangesetId id, Changeset changeset, FileChange change) {
    if (!(change.value() instanceof TreeValue.File file)) {
      return null;
    }
    FileChange.CopySource copy = change.copySource();
    Source source =
        new Source(
            requireNonNull(
                copy == null || copy.changeset() == null ? changeset.parent() : copy.changeset()),
            copy == null ? change.path() : copy.path());
    return new Write(id, changeset.sequence(), change.path(), file.blob(), source);
  }
}
