package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.query.merge.TrackedFile.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The three-way merge of a rebase, a revert and a workspace's update: it applies their change onto
 * our tree. It reads our tree only at the paths of that change, unless one of them has disappeared.
 * Not thread-safe.
 */
public final class TreeMerge {
  static final int MAX_FILE_COUNT = 100_000;

  private final Repository repository;
  private final MergeContent content;
  private final Delta delta;
  private final RenameFinder renameFinder;
  private final DeferredFiles deferred;
  private final PathValues base;
  private final PathValues ours;

  /**
   * @param ourRoot the root of the finder's {@code onto}, or of the drafts rebased onto that so far
   * @param deferred files that lower drafts left out of {@code ourRoot}. The merge updates them
   */
  TreeMerge(
      MergeContent content,
      Delta delta,
      RenameFinder renameFinder,
      TreeId ourRoot,
      DeferredFiles deferred) {
    repository = renameFinder.onto().repository();
    this.content = content;
    this.delta = delta;
    this.renameFinder = renameFinder;
    this.deferred = deferred;
    base = new PathValues(repository, renameFinder.base().getTop().changeset().root());
    ours = new PathValues(repository, ourRoot);
  }

  /**
   * Applies {@code changes}, whose old values are those of {@code base}, onto {@code onto}. Returns
   * the result at each path where it may differ from {@code onto}, or conflicts.
   */
  public static NavigableMap<RepositoryPath, MergedFile> mergeChanges(
      Repository repository,
      MergeContent content,
      ChangesetId base,
      List<Difference> changes,
      ChangesetId onto) {
    MergeResult result =
        mergeDelta(
            content,
            Delta.of(changes, RecordedRenames.NONE),
            Ancestry.readAncestry(repository, base),
            Ancestry.readAncestry(repository, onto));
    // A change that followed a rename leaves its path to the file that is there now.
    for (Difference change : changes) {
      TreeValue value = result.getOurs().getFile(change.path());
      if (value != null) {
        result.getFiles().putIfAbsent(change.path(), MergedFile.of(change.path(), value, null));
      }
    }
    return result.getFiles();
  }

  /** Applies {@code delta}, which starts from {@code base}, onto {@code onto}. */
  static MergeResult mergeDelta(MergeContent content, Delta delta, Ancestry base, Ancestry onto) {
    return new TreeMerge(
            content,
            delta,
            RenameFinder.between(base, onto),
            onto.getTop().changeset().root(),
            new DeferredFiles())
        .mergeTrees();
  }

  MergeResult mergeTrees() {
    return mergeFiles(true, true);
  }

  /** As {@link #mergeTrees}, but a file may be new in a directory that the other side moved. */
  MergeResult mergeTreesIgnoringDirectoryRenames() {
    return mergeFiles(true, false);
  }

  /** As {@link #mergeTrees}, but ignores {@code .gitattributes}. */
  MergeResult mergeTreesByLines() {
    return mergeFiles(false, true);
  }

  private MergeResult mergeFiles(boolean readsAttributes, boolean checksDirectories) {
    MergeMemory.getCurrent()
        .beginMerge(
            MergeMemory.estimateMergeBytes(
                Stream.concat(delta.changes().keySet().stream(), deferred.listPaths().stream())
                    .distinct()));
    base.loadPaths(delta.changes().keySet());
    ours.loadPaths(
        Stream.concat(delta.changes().keySet().stream(), deferred.listPaths().stream()).toList());
    DirectoryRenames directories = new DirectoryRenames(repository, base, ours, delta, deferred);
    Set<RepositoryPath> sources = new HashSet<>(directories.listVacatedFiles());
    sources.addAll(delta.records().copySources().values());
    delta.changes().keySet().stream().filter(path -> !delta.isAdded(path)).forEach(sources::add);
    base.loadPaths(sources);
    sources.removeIf(path -> base.getFile(path) == null || deferred.findByTheirPath(path) != null);
    FileLocations ourLocations =
        renameFinder.locateFiles(sources, base, ours, deferred.getOurAdditions(), content);
    FileLocations theirRenames = findTheirRenames(ourLocations, directories);

    List<TrackedFile> files = trackFiles(ourLocations, theirRenames);
    if (checksDirectories) {
      directories.checkTheirAdditions(ourLocations, files);
      directories.checkOurAdditions(theirRenames, renameFinder, files);
    }
    FilePlanner planner = new FilePlanner(files, ours);
    Map<FileMerge, MergedFile> cache = deferred.getMergeCache();
    cache.keySet().retainAll(new HashSet<>(planner.listMerges()));
    List<FileMerge> merges =
        planner.listMerges().stream().filter(merge -> !cache.containsKey(merge)).toList();
    FileMerger merger =
        new FileMerger(
            content,
            readsAttributes ? readAttributes(merges)::findDriver : _ -> MergeAttributes.Driver.TEXT,
            merges);
    return planner.mergeFiles(merge -> cache.computeIfAbsent(merge, merger::mergeFile));
  }

  private MergeAttributes readAttributes(List<FileMerge> merges) {
    TreeId ontoRoot = renameFinder.onto().getTop().changeset().root();
    PathValues onto = ontoRoot.equals(ours.getRoot()) ? ours : new PathValues(repository, ontoRoot);
    List<RepositoryPath> paths = MergeAttributes.listRequiredPaths(merges);
    onto.loadPaths(paths);
    ours.loadPaths(paths);
    return new MergeAttributes(content, onto, this::getChangedFile);
  }

  /** Returns their version of a path that their side changed, and otherwise ours. */
  private @Nullable TreeValue getChangedFile(RepositoryPath path) {
    Difference change = delta.changes().get(path);
    if (change != null) {
      return change.newValue();
    }
    return (deferred.findByTheirPath(path) != null ? base : ours).getFile(path);
  }

  private FileLocations findTheirRenames(FileLocations ourLocations, DirectoryRenames directories) {
    RecordedRenames records = delta.records();
    // Where our side left the directory alone, a rename merges as a deletion and an addition do.
    Set<RepositoryPath> sources = new HashSet<>();
    for (RepositoryPath path : delta.changes().keySet()) {
      if (delta.isDeleted(path)
          && !records.renames().containsKey(path)
          && (!path.equals(ourLocations.paths().get(path))
              || directories.isInChangedDirectory(path))) {
        sources.add(path);
      }
    }
    FileLocations renames =
        RenameFinder.detectRenames(
            content, List.copyOf(delta.changes().values()), sources, records.copySources());
    renames.addAll(new FileLocations(records.renames(), records.ambiguousPaths()));
    return renames;
  }

  /** Returns the deferred files, and those that their change touches. */
  private List<TrackedFile> trackFiles(FileLocations ourLocations, FileLocations theirRenames) {
    Set<TrackedFile> files = new LinkedHashSet<>(deferred.getFiles());
    Set<RepositoryPath> theirTargets = new HashSet<>(theirRenames.paths().values());
    for (Difference change : delta.changes().values()) {
      RepositoryPath path = change.path();
      RepositoryPath target = theirRenames.paths().get(path);
      Version written =
          theirTargets.contains(path) ? null : Version.ofNullable(path, change.newValue());
      if (change.oldValue() != null) {
        TrackedFile file = deferred.findByTheirPath(path);
        if (file == null) {
          file =
              trackBaseFile(new Version(path, change.oldValue()), ourLocations.paths().get(path));
        }
        file.isLocationUnknown |=
            ourLocations.unknownPaths().contains(path)
                || theirRenames.unknownPaths().contains(path);
        file.setTheirs(
            target == null
                ? written
                : Version.ofNullable(
                    target, requireNonNull(delta.changes().get(target)).newValue()));
        files.add(file);
      }
      if (written != null && (change.oldValue() == null || target != null)) {
        TrackedFile file =
            requireNonNullElse(deferred.findRestored(written), new TrackedFile(null, null));
        file.setTheirs(written);
        files.add(file);
      }
    }
    for (TrackedFile file : files) {
      RepositoryPath source =
          file.theirs == null || theirTargets.contains(file.theirs.path())
              ? null
              : delta.records().copySources().get(file.theirs.path());
      file.copyFrom = source == null ? null : ourLocations.paths().get(source);
    }
    return new ArrayList<>(files);
  }

  private TrackedFile trackBaseFile(Version version, @Nullable RepositoryPath ourPath) {
    if (ourPath == null) {
      return new TrackedFile(version, null);
    }
    TrackedFile file = deferred.getOurAdditions().get(ourPath);
    if (file == null) {
      return new TrackedFile(version, Version.ofNullable(ourPath, ours.getFile(ourPath)));
    }
    file.base = version;
    file.setTheirs(version);
    return file;
  }
}
