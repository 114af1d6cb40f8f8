package dev.piton.merge;

import dev.piton.api.Repository;
import dev.piton.merge.TrackedFile.Version;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.query.rename.FileLocations;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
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
  private final FileLocator locator;
  private final PathValues base;
  private final PathValues ours;

  /** Prepares to apply {@code delta}, which starts from {@code base}, onto {@code onto}. */
  TreeMerge(MergeContent content, Delta delta, Ancestry base, Ancestry onto) {
    repository = onto.repository();
    this.content = content;
    this.delta = delta;
    locator = new FileLocator(base, onto, content);
    this.base = new PathValues(repository, base.getTop().changeset().root());
    ours = new PathValues(repository, onto.getTop().changeset().root());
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
        new TreeMerge(
                content,
                Delta.of(changes, RecordedRenames.NONE),
                Ancestry.readAncestry(repository, base),
                Ancestry.readAncestry(repository, onto))
            .mergeTrees();
    // A change that followed a rename leaves its path to the file that is there now.
    for (Difference change : changes) {
      TreeValue value = result.getOurs().getFile(change.path());
      if (value != null) {
        result.getFiles().putIfAbsent(change.path(), MergedFile.of(change.path(), value, null));
      }
    }
    return result.getFiles();
  }

  MergeResult mergeTrees() {
    return mergeTrees(ours.getRoot(), true);
  }

  /**
   * @param attributesRoot the tree whose {@code .gitattributes} select the merge drivers
   * @param checksDirectories whether a new file conflicts in a directory that the other side moved
   */
  MergeResult mergeTrees(TreeId attributesRoot, boolean checksDirectories) {
    MergeMemory.getCurrent()
        .beginMerge(MergeMemory.estimateMergeBytes(delta.changes().keySet().stream()));
    base.loadPaths(delta.changes().keySet());
    ours.loadPaths(delta.changes().keySet());
    DirectoryRenames directories = new DirectoryRenames(repository, base, ours, delta);
    Set<RepositoryPath> sources = new HashSet<>(directories.listVacatedFiles());
    sources.addAll(delta.records().copySources().values());
    delta.changes().keySet().stream().filter(path -> !delta.isAdded(path)).forEach(sources::add);
    base.loadPaths(sources);
    sources.removeIf(path -> base.getFile(path) == null);
    FileLocations ourLocations = locator.locateFiles(sources, base, ours);
    FileLocations theirRenames = findTheirRenames(ourLocations, directories);
    List<TrackedFile> files = trackFiles(ourLocations, theirRenames);
    if (checksDirectories) {
      directories.checkTheirAdditions(ourLocations, files);
      directories.checkOurAdditions(theirRenames, locator, files);
    }
    FilePlanner planner = new FilePlanner(files, ours);
    List<FileMerge> merges = planner.listMerges();
    return planner.mergeFiles(
        new FileMerger(content, readAttributes(attributesRoot, merges)::findDriver, merges));
  }

  private MergeAttributes readAttributes(TreeId ontoRoot, List<FileMerge> merges) {
    PathValues onto = ontoRoot.equals(ours.getRoot()) ? ours : new PathValues(repository, ontoRoot);
    List<RepositoryPath> paths = MergeAttributes.listRequiredPaths(merges);
    onto.loadPaths(paths);
    ours.loadPaths(paths);
    return new MergeAttributes(content, onto, this::getChangedFile);
  }

  /** Returns their version of a path that their side changed, and otherwise ours. */
  private @Nullable TreeValue getChangedFile(RepositoryPath path) {
    Difference change = delta.changes().get(path);
    return change != null ? change.newValue() : ours.getFile(path);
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
        FileLocator.detectRenames(
            content, List.copyOf(delta.changes().values()), sources, records.copySources());
    renames.addAll(new FileLocations(records.renames(), records.ambiguousPaths()));
    return renames;
  }

  /** Returns the files that their change touches. */
  private List<TrackedFile> trackFiles(FileLocations ourLocations, FileLocations theirRenames) {
    List<TrackedFile> files = new ArrayList<>();
    Set<RepositoryPath> theirTargets = new HashSet<>(theirRenames.paths().values());
    for (Difference change : delta.changes().values()) {
      RepositoryPath path = change.path();
      RepositoryPath target = theirRenames.paths().get(path);
      Version written =
          theirTargets.contains(path) ? null : Version.ofNullable(path, change.newValue());
      // Such a file merges as a deletion and an addition, so any change of ours to it conflicts.
      boolean isContested = delta.contestedPaths().contains(path);
      if (change.oldValue() != null) {
        RepositoryPath ourPath = ourLocations.paths().get(path);
        TrackedFile file =
            new TrackedFile(
                new Version(path, change.oldValue()),
                ourPath == null ? null : Version.ofNullable(ourPath, ours.getFile(ourPath)),
                target != null
                    ? Version.ofNullable(target, getChangedFile(target))
                    : isContested ? null : written);
        file.isLocationUnknown =
            isContested
                || ourLocations.unknownPaths().contains(path)
                || theirRenames.unknownPaths().contains(path);
        files.add(file);
      }
      if (written != null && (change.oldValue() == null || target != null || isContested)) {
        files.add(new TrackedFile(null, null, written));
      }
    }
    for (TrackedFile file : files) {
      RepositoryPath source =
          file.theirs == null || theirTargets.contains(file.theirs.path())
              ? null
              : delta.records().copySources().get(file.theirs.path());
      file.copyFrom = source == null ? null : ourLocations.paths().get(source);
    }
    return files;
  }
}
