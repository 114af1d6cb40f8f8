package dev.piton.query.patch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.query.read.BlobPrefetcher;
import dev.piton.query.read.TreeScanner;
import dev.piton.query.rename.TreeRenames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The renames of one diff, found in a pass over it before it is written. Immutable. */
public final class DiffRenames {
  public static final DiffRenames NONE = new DiffRenames(0);

  /** About 100,000 added and deleted files with paths of usual length. */
  private static final long MAX_HELD_BYTES = 64 << 20;

  /** The heap that a file takes here and in the detector, apart from its path. */
  private static final int FILE_BYTES = 512;

  private final Map<RepositoryPath, Difference> sourcesByTarget = new HashMap<>();
  private final Set<RepositoryPath> sourcePaths = new HashSet<>();

  private final long heldBytes;

  private DiffRenames(long heldBytes) {
    this.heldBytes = heldBytes;
  }

  /** Returns the charge of the detection, which a later charge of the request must include. */
  long getHeldBytes() {
    return heldBytes;
  }

  /** Reads all of {@code scanner}. Throws TOO_LARGE if its added and deleted files do not fit. */
  public static DiffRenames detect(Repository repository, TreeScanner scanner) {
    NavigableMap<RepositoryPath, Difference> candidates = new TreeMap<>();
    long heldBytes = 0;
    for (List<Difference> batch = scanner.readDifferences(TreeScanner.BATCH_COUNT);
        !batch.isEmpty();
        batch = scanner.readDifferences(TreeScanner.BATCH_COUNT)) {
      for (Difference file : batch) {
        if (file.oldValue() == null || file.newValue() == null) {
          candidates.put(file.path(), file);
          heldBytes += FILE_BYTES + 2L * file.path().toString().length();
        }
      }
      if (heldBytes > MAX_HELD_BYTES) {
        throw new PitonException(
            ErrorCode.TOO_LARGE,
            "renames=true exceeds the limit of %d bytes for added and deleted files, after %d files; select fewer paths"
                .formatted(MAX_HELD_BYTES, candidates.size()));
      }
      RequestContext.getCurrent().holdMemory(heldBytes);
    }
    if (candidates.values().stream().anyMatch(file -> file.newValue() == null)) {
      BlobPrefetcher.reserveBatchMemory(
          candidates.values().stream()
              .mapToLong(file -> requireNonNullElse(file.oldValue(), file.newValue()).sizeBytes())
              .summaryStatistics(),
          heldBytes);
    }
    DiffRenames renames = new DiffRenames(heldBytes);
    TreeRenames.detectRenames(
            List.copyOf(candidates.values()),
            order -> BlobPrefetcher.ofReservedMemory(repository, order)::readBytes)
        .forEach((source, target) -> {
          Difference deletion = requireNonNull(candidates.get(source));
          if (!isReplacedSymlink(deletion, candidates.higherKey(source))) {
            renames.sourcesByTarget.put(target, deletion);
            renames.sourcePaths.add(source);
          }
        });
    return renames;
  }

  /**
   * {@code git apply} accepts a path below a symlink that a patch deletes, but not one it renames.
   */
  private static boolean isReplacedSymlink(Difference deletion, @Nullable RepositoryPath nextPath) {
    return requireNonNull(deletion.oldValue()).mode() == FileMode.SYMLINK
        && nextPath != null
        && nextPath.isBelow(deletion.path());
  }

  /** Puts each rename at its new path, and drops the deletion of its old one. */
  public List<FilePair> pairFiles(List<Difference> differences) {
    List<FilePair> pairs = new ArrayList<>(differences.size());
    for (Difference file : differences) {
      if (!sourcePaths.contains(file.path())) {
        Difference source = sourcesByTarget.getOrDefault(file.path(), file);
        pairs.add(new FilePair(source.path(), source.oldValue(), file.path(), file.newValue()));
      }
    }
    return pairs;
  }
}
