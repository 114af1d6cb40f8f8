package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.read.BlobPrefetcher;
import dev.piton.query.rename.RenameDetector;
import dev.piton.workspace.state.FileVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs {@link RenameDetector} on local changes. */
public final class LocalRenames {
  private LocalRenames() {}

  /** Returns the deletion from which each renamed file derives, by its new path. */
  public static Map<RepositoryPath, LocalChange> detectRenames(
      List<LocalChange> changes, LocalFiles files, Supplier<Repository> repository) {
    Map<RepositoryPath, LocalChange> changesByPath = new HashMap<>();
    List<RenameDetector.File> deleted = new ArrayList<>();
    Set<Long> deletedSizes = new HashSet<>();
    for (LocalChange change : changes) {
      FileVersion base = change.base();
      if (base != null && change.mode() == null) {
        changesByPath.put(change.path(), change);
        deletedSizes.add(base.sizeBytes());
        deleted.add(
            new RenameDetector.File(
                change.path(), base.blob(), base.sizeBytes(), base.mode() == FileMode.SYMLINK));
      }
    }
    if (deleted.isEmpty()) {
      return Map.of();
    }
    List<RenameDetector.File> added = new ArrayList<>();
    for (LocalChange change : changes) {
      if (change.base() == null) {
        changesByPath.put(change.path(), change);
        // A file whose size no deleted one has needs no hash.
        added.add(
            new RenameDetector.File(
                change.path(),
                deletedSizes.contains(change.sizeBytes())
                    ? files.computeVersion(change).blob()
                    : change.path(),
                change.sizeBytes(),
                change.mode() == FileMode.SYMLINK));
      }
    }
    Map<RepositoryPath, LocalChange> sources = new HashMap<>();
    RenameDetector.detectRenames(
            deleted, added, _ -> true, order -> openReader(order, changesByPath, files, repository))
        .forEach((target, source) -> sources.put(target, changesByPath.get(source)));
    return sources;
  }

  private static Function<RenameDetector.File, byte[]> openReader(
      List<RenameDetector.File> order,
      Map<RepositoryPath, LocalChange> changes,
      LocalFiles files,
      Supplier<Repository> repository) {
    BlobPrefetcher blobs =
        new BlobPrefetcher(
            repository.get(),
            order.stream()
                .filter(file -> requireNonNull(changes.get(file.path())).mode() == null)
                .filter(file -> file.sizeBytes() <= Limits.MAX_OBJECT_BYTES)
                .<@Nullable TreeValue>map(
                    file -> new TreeValue.File(FileMode.FILE, toBlobRef(file))));
    return file -> {
      LocalChange change = requireNonNull(changes.get(file.path()));
      if (change.mode() != null) {
        return files.readContent(change);
      }
      return file.sizeBytes() <= Limits.MAX_OBJECT_BYTES
          ? blobs.readBytes(toBlobRef(file))
          : Blobs.readBytes(repository.get(), repository.get().findBlob((BlobId) file.contentId()));
    };
  }

  private static BlobRef toBlobRef(RenameDetector.File file) {
    return new BlobRef((BlobId) file.contentId(), file.sizeBytes(), null);
  }
}
