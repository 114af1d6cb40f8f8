package dev.piton.workspace.scan;

import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.state.Inode;
import dev.piton.workspace.state.Layout;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Tells a build's output from a moved file where the inode cannot: an editor replaces that of a
 * moved file, and a hard link shares its source's. A build reads its source before the deletion,
 * and treats the source's siblings alike. Not thread-safe.
 */
final class BuildOutputs {
  /** The timestamps of one rename can be a tick of the kernel's clock apart. */
  private static final long CLOCK_TICK_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_BUILD_STEP_NANOS = Duration.ofSeconds(2).toNanos();

  private record Listing(Map<String, FileStatus> children, Map<String, List<String>> namesByStem) {}

  /**
   * The children of a directory that derive from those which remain in another.
   *
   * @param stemsByChangeTime of the skipped ones that are named after their source
   */
  private record Outputs(
      NavigableMap<Long, Set<String>> stemsByChangeTime, boolean hasLink, boolean hasCopy) {}

  private final Directory root;
  private final PathSelection skipped;
  private final Map<RepositoryPath, Listing> listings = new HashMap<>();
  private final Map<List<RepositoryPath>, Outputs> outputsByDirectories = new HashMap<>();
  private final Map<List<RepositoryPath>, Boolean> linksByDirectories = new HashMap<>();
  private final Map<RepositoryPath, Set<Inode>> inodesByScope = new HashMap<>();
  private final Map<RepositoryPath, Long> lastEntryTimes = new HashMap<>();
  private final Map<RepositoryPath, Long> removalCounts;

  BuildOutputs(
      Directory root, List<RepositoryPath> skippedPaths, Collection<MissingFile> missingFiles) {
    this.skipped = PathSelection.of(skippedPaths);
    this.root = root;
    this.removalCounts =
        missingFiles.stream()
            .map(MissingFile::getRemovedPath)
            .distinct()
            .collect(Collectors.groupingBy(RepositoryPath::getParent, Collectors.counting()));
  }

  /**
   * {@code file} has the inode of {@code missing}. Returns whether a build linked it. A link that
   * nothing else attributes to a build may be the first half of a move.
   */
  boolean isHardLink(SkippedFile file, MissingFile missing) {
    // An unlink changes the inode and the source's directory; a rename also the destination's.
    long changedNanos = file.status().changedNanos();
    return hasLinkedRelative(file.path(), missing.path())
        || (Math.abs(changedNanos - missing.removalNanos()) <= CLOCK_TICK_NANOS
            && Math.max(file.ancestorsChangedNanos(), file.status().modifiedNanos())
                < changedNanos - CLOCK_TICK_NANOS
            && ((missing.hasNameOf(file)
                    && !findSiblingOutputs(file, missing).stemsByChangeTime().isEmpty())
                || hasLinkedSource(file, missing)));
  }

  /**
   * Returns whether a source that remains in a directory above {@code missing} has a link, of any
   * name, among the skipped files near {@code file}.
   */
  private boolean hasLinkedSource(SkippedFile file, MissingFile missing) {
    RepositoryPath scope =
        file.path().equals(file.entry()) ? file.path().getParent() : file.entry();
    for (RepositoryPath path = missing.getRemovedPath(); !path.isRoot(); path = path.getParent()) {
      if (linksByDirectories.computeIfAbsent(
          List.of(path.getParent(), scope), pair -> hasLinkWithin(pair.getFirst(), scope))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasLinkWithin(RepositoryPath source, RepositoryPath scope) {
    Set<Inode> inodes = inodesByScope.computeIfAbsent(scope, this::collectSkippedInodes);
    return listDirectory(source).children().entrySet().stream()
        .anyMatch(child ->
            inodes.contains(Inode.of(child.getValue()))
                && !skipped.contains(source.resolve(child.getKey())));
  }

  /** Covers the whole of {@code scope} if it is skipped, and otherwise its skipped children. */
  private Set<Inode> collectSkippedInodes(RepositoryPath scope) {
    Set<Inode> inodes = new HashSet<>();
    if (skipped.contains(scope)) {
      SkippedFile.visitFiles(
          root,
          List.of(scope),
          SkippedFile.Reason.IGNORED,
          file -> inodes.add(Inode.of(file.status())),
          (_, _) -> {});
    } else {
      listDirectory(scope)
          .children()
          .forEach((name, status) -> {
            if (skipped.contains(scope.resolve(name))) {
              inodes.add(Inode.of(status));
            }
          });
    }
    return inodes;
  }

  private boolean hasLinkedRelative(RepositoryPath target, RepositoryPath source) {
    return !source.isRoot()
        && !target.isRoot()
        && source.getName().equals(target.getName())
        && (getOutputs(source.getParent(), target.getParent()).hasLink()
            || hasLinkedRelative(target.getParent(), source.getParent()));
  }

  /** Returns whether {@code file} came from {@code cp -p} or {@code ln}, as a sibling did. */
  boolean isPreservingCopy(SkippedFile file, MissingFile missing) {
    if (!missing.hasNameOf(file)) {
      return false;
    }
    Outputs outputs = findSiblingOutputs(file, missing);
    return outputs.hasLink() || (outputs.hasCopy() && file.hasPreservedTimes());
  }

  /**
   * Returns whether {@code file} last changed together with the output of a source that remains,
   * and not together with the removal.
   */
  boolean isBuiltWithSibling(SkippedFile file, MissingFile missing) {
    long changedNanos = file.status().changedNanos();
    long distanceNanos = Math.abs(missing.removalNanos() - changedNanos);
    if (distanceNanos <= CLOCK_TICK_NANOS) {
      return false;
    }
    long windowNanos = Math.min(distanceNanos, MAX_BUILD_STEP_NANOS);
    Set<String> ownStem = Set.of(getStem(missing.getRemovedPath().getName()));
    return !findSiblingOutputs(file, missing)
        .stemsByChangeTime()
        .subMap(changedNanos - windowNanos, false, changedNanos + windowNanos, false)
        .values()
        .stream()
        .allMatch(ownStem::equals);
  }

  /**
   * {@code file} was created at its path. Returns whether an editor may have done so, to replace
   * {@code missing} after its move.
   */
  boolean mayBeEditorsCopy(SkippedFile file, MissingFile missing) {
    if (file.parentStatus().createdNanos() > missing.removalNanos() + CLOCK_TICK_NANOS) {
      return false; // Its directory did not exist at the time of a move.
    }
    RepositoryPath directory = missing.getRemovedPath().getParent();
    String stem = getStem(file.path().getName());
    return missing.hasNameOf(file)
        || (!predatesRemoval(file, missing)
            && (stem.equals(getStem(missing.path().getName()))
                || listDirectory(directory).namesByStem().getOrDefault(stem, List.of()).stream()
                    .map(directory::resolve)
                    .allMatch(file.path()::equals)));
  }

  /** The removal is the directory's last change, unless something else explains that. */
  private boolean predatesRemoval(SkippedFile file, MissingFile missing) {
    RepositoryPath directory = missing.getRemovedPath().getParent();
    FileStatus status = file.status();
    long toleranceNanos = status.changedNanos() == status.modifiedNanos() ? 0 : CLOCK_TICK_NANOS;
    return status.changedNanos() + toleranceNanos < missing.removalNanos()
        && removalCounts.getOrDefault(directory, 0L) == 1
        && lastEntryTimes.computeIfAbsent(directory, this::findLastEntryNanos)
            <= status.changedNanos();
  }

  /** Returns the last time at which a child may have been created in {@code directory}. */
  private long findLastEntryNanos(RepositoryPath directory) {
    return listDirectory(directory).children().values().stream()
        .mapToLong(child -> child.createdNanos() != 0 ? child.createdNanos() : child.changedNanos())
        .max()
        .orElse(0);
  }

  /** Compares the deepest directory that remains above {@code missing} with its counterpart. */
  private Outputs findSiblingOutputs(SkippedFile file, MissingFile missing) {
    RepositoryPath source = missing.path().getParent();
    RepositoryPath target = file.path().getParent();
    while (source.isWithin(missing.getRemovedPath()) && !target.isRoot()) {
      source = source.getParent();
      target = target.getParent();
    }
    return getOutputs(source, target);
  }

  private Outputs getOutputs(RepositoryPath source, RepositoryPath target) {
    return outputsByDirectories.computeIfAbsent(
        List.of(source, target), pair -> findOutputs(pair.getFirst(), pair.getLast()));
  }

  private Outputs findOutputs(RepositoryPath sourcePath, RepositoryPath targetPath) {
    Listing sources = listDirectory(sourcePath);
    NavigableMap<Long, Set<String>> stems = new TreeMap<>();
    boolean hasLink = false;
    boolean hasCopy = false;
    for (var child : listDirectory(targetPath).children().entrySet()) {
      String name = child.getKey();
      FileStatus output = child.getValue();
      for (String sourceName : sources.namesByStem().getOrDefault(getStem(name), List.of())) {
        FileStatus source = sources.children().get(sourceName);
        if (source == null || (sourcePath.equals(targetPath) && sourceName.equals(name))) {
          continue;
        }
        boolean isPreserved =
            sourceName.equals(name)
                && !output.isDirectory()
                && output.sizeBytes() > 0
                && output.sizeBytes() == source.sizeBytes()
                && output.modifiedNanos() == source.modifiedNanos();
        hasLink |= isPreserved && output.inode() == source.inode();
        hasCopy |= isPreserved;
        if (skipped.contains(targetPath.resolve(name))) {
          stems.computeIfAbsent(output.changedNanos(), _ -> new HashSet<>()).add(getStem(name));
        }
      }
    }
    return new Outputs(stems, hasLink, hasCopy);
  }

  private Listing listDirectory(RepositoryPath path) {
    return listings.computeIfAbsent(
        path,
        _ -> {
          Map<String, FileStatus> children = new HashMap<>();
          try (DirectoryCursor cursor = new DirectoryCursor(root)) {
            Directory directory = cursor.findDirectory(path);
            if (directory != null) {
              for (String name : directory.listNames()) {
                if (Layout.resolveIfLegal(path, name) != null) {
                  children.compute(name, (_, _) -> directory.findStatus(name));
                }
              }
            }
          }
          return new Listing(
              children,
              children.keySet().stream().collect(Collectors.groupingBy(BuildOutputs::getStem)));
        });
  }

  /** Returns {@code name} without its last extension. */
  private static String getStem(String name) {
    int index = name.lastIndexOf('.');
    return index > 0 ? name.substring(0, index) : name;
  }
}
