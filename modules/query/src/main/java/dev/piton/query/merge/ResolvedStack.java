package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import dev.piton.api.Repository;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.merge.DraftMerge.DeferredState;
import dev.piton.query.merge.MergeResult.Output;
import dev.piton.query.merge.TrackedFile.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives each draft's tree from resolutions, which describe the top draft. Any prefix of a stack
 * can land, so a resolution takes effect in the first draft in which its file conflicts. The drafts
 * are resolved in order, lowest first. Not thread-safe.
 */
final class ResolvedStack {
  /** A draft's tree, and the paths of the deferred files in it. */
  record ResolvedDraft(MergedTree tree, Map<TrackedFile, List<RepositoryPath>> paths) {
    /** Returns the paths of the files that this replaces. */
    private List<RepositoryPath> putFile(TrackedFile file, RepositoryPath path, TreeValue value) {
      TreeValue oldValue = tree.getFile(path);
      List<RepositoryPath> removedPaths =
          tree.replaceFiles(Map.of(path, MergedFile.of(path, value, null)));
      addPath(file, path);
      return oldValue == null || FileMerge.isSame(oldValue, value) ? removedPaths : List.of(path);
    }

    private void addPath(TrackedFile file, RepositoryPath path) {
      paths.computeIfAbsent(file, _ -> new ArrayList<>()).add(path);
    }
  }

  private final Repository repository;
  private final MergeContent content;
  private final DraftMerge top;
  private final Map<RepositoryPath, MergedFile> resolved;

  /** The deferred file that has or had each path. */
  private final Map<RepositoryPath, TrackedFile> owners = new HashMap<>();

  /** The resolutions that are a version of each conflicting file. */
  private final Map<TrackedFile, List<Version>> versions = new HashMap<>();

  /** The new files that appear with each file's first conflict, since they may hold its lines. */
  private final Map<TrackedFile, List<Version>> additions = new HashMap<>();

  /** By our path: the files that share that path with another at the top, and its resolution. */
  private final Map<RepositoryPath, TrackedFile> displacedFiles = new HashMap<>();

  private final Set<RepositoryPath> writtenResolutionPaths = new HashSet<>();
  private final Map<TrackedFile, List<RepositoryPath>> parentPaths = new HashMap<>();

  ResolvedStack(
      Repository repository,
      MergeContent content,
      DraftMerge top,
      Map<RepositoryPath, MergedFile> resolved) {
    this.repository = repository;
    this.content = content;
    this.top = top;
    this.resolved = resolved;
    Map<RepositoryPath, MergedFile> remaining = new TreeMap<>(resolved);
    List<TrackedFile> conflictingFiles = new ArrayList<>();
    top.deferredStates()
        .forEach((file, state) -> {
          for (Output output : state.outputs()) {
            remaining.remove(output.getPath());
            if (output.hasContent() || !output.isShared()) {
              owners.put(output.getPath(), file);
            }
            MergedFile resolution = resolved.get(output.getPath());
            if (!output.isShared() && resolution != null && resolution.value() != null) {
              addVersion(versions, file, resolution);
            }
          }
          if (state.hasConflicted()) {
            conflictingFiles.add(file);
          }
          if (file.ours != null && isDisplaced(file, state.findOutput(file.ours.path()))) {
            displacedFiles.put(file.ours.path(), file);
          }
        });
    for (TrackedFile file : conflictingFiles) {
      file.theirPaths.forEach(path -> owners.putIfAbsent(path, file));
    }
    TrackedFile defaultOwner =
        conflictingFiles.stream()
            .filter(file -> !versions.containsKey(file))
            .findFirst()
            .orElse(conflictingFiles.getFirst());
    remaining.forEach((path, resolution) -> {
      TrackedFile owner = owners.get(requireNonNullElse(resolution.inputs().copyFrom(), path));
      if (owner == null || !getTopState(owner).hasConflicted()) {
        addVersion(additions, defaultOwner, resolution);
      } else {
        addVersion(
            versions.containsKey(owner) || isShared(owner) ? additions : versions,
            owner,
            resolution);
      }
    });
  }

  private static void addVersion(
      Map<TrackedFile, List<Version>> lists, TrackedFile file, MergedFile resolution) {
    lists
        .computeIfAbsent(file, _ -> new ArrayList<>())
        .add(new Version(resolution.inputs().path(), requireNonNull(resolution.value())));
  }

  /** {@code tree} is the top draft's merge with the resolutions. */
  ResolvedDraft resolveTopDraft(MergedTree tree) {
    ResolvedDraft draft = new ResolvedDraft(tree, new HashMap<>());
    top.deferredStates()
        .forEach((file, state) -> {
          versions
              .getOrDefault(file, List.of())
              .forEach(version -> draft.addPath(file, version.path()));
          if (!state.hasConflicted()) {
            state.outputs().forEach(output -> draft.addPath(file, output.getPath()));
          }
        });
    return draft;
  }

  ResolvedDraft resolveLowerDraft(DraftMerge merge) {
    ResolvedDraft draft = requireNonNullElseGet(resolvePaths(merge), () -> keepOurPaths(merge));
    merge
        .deferredStates()
        .forEach((file, state) -> {
          for (Version added : additions.getOrDefault(file, List.of())) {
            if (state.hasConflicted() && draft.tree.isFree(added.path())) {
              draft.tree.replaceFiles(
                  Map.of(added.path(), requireNonNull(resolved.get(added.path()))));
            }
          }
        });
    return draft;
  }

  /** Returns the draft without the files that have conflicted. */
  private ResolvedDraft createCleanDraft(DraftMerge merge) {
    ResolvedDraft draft =
        new ResolvedDraft(
            new MergedTree(repository, merge.ours(), merge.cleanFiles()), new HashMap<>());
    merge
        .deferredStates()
        .forEach((file, state) -> {
          if (!state.hasConflicted()) {
            state
                .outputs()
                .forEach(output ->
                    draft.putFile(file, output.getPath(), requireNonNull(output.merged().value())));
          }
        });
    return draft;
  }

  /**
   * Leaves each conflicting file at our path, so that a later draft moves it. Throws
   * INVALID_REQUEST if this draft has other files at every path of a file of our side.
   */
  private ResolvedDraft keepOurPaths(DraftMerge merge) {
    ResolvedDraft draft = createCleanDraft(merge);
    Map<TrackedFile, DeferredState> unplaced = new LinkedHashMap<>();
    merge
        .deferredStates()
        .forEach((file, state) -> {
          if (state.hasConflicted()
              && file.ours != null
              && !putAtFirstFreePath(file, state, draft, Stream.of(file.ours.path()))) {
            unplaced.put(file, state);
          }
        });
    unplaced.forEach((file, state) -> {
      List<RepositoryPath> paths = listCandidatePaths(file);
      if (!putAtFirstFreePath(file, state, draft, paths.stream())) {
        throw Resolutions.createError(
            paths.getFirst(), "holds another file in a lower draft; rebase that draft first");
      }
    });
    merge
        .deferredStates()
        .forEach((file, state) -> {
          if (state.hasConflicted()
              && file.ours == null
              && state.theirs() != null
              && versions.containsKey(file)) {
            putAtFirstFreePath(file, state, draft, listCandidatePaths(file).stream());
          }
        });
    return draft;
  }

  /** Returns the resolved paths of {@code file}, and then those that either side gave it. */
  private List<RepositoryPath> listCandidatePaths(TrackedFile file) {
    List<RepositoryPath> paths = new ArrayList<>();
    versions.getOrDefault(file, List.of()).forEach(version -> paths.add(version.path()));
    paths.addAll(file.theirPaths);
    Stream.ofNullable(file.ours).forEach(version -> paths.add(version.path()));
    return paths;
  }

  /** Returns null if a resolution would replace a file that merged. */
  private @Nullable ResolvedDraft resolvePaths(DraftMerge merge) {
    ResolvedDraft draft = createCleanDraft(merge);
    Map<TrackedFile, DeferredState> unplaced = new LinkedHashMap<>();
    Set<RepositoryPath> sharedPaths = new HashSet<>();
    // The paths that a file has in this draft come before those that another only has at the top.
    merge
        .deferredStates()
        .forEach((file, state) -> {
          if (state.hasConflicted() && !resolveCollision(file, state, draft, sharedPaths)) {
            unplaced.put(file, state);
          }
        });
    // So does a file that replaces those in its way, which must then look elsewhere.
    unplaced
        .entrySet()
        .removeIf(entry ->
            entry.getValue().outputs().stream()
                    .anyMatch(output -> isBlocked(entry.getValue(), output.getPath()))
                && versions.containsKey(entry.getKey())
                && putAtResolvedPaths(entry.getKey(), entry.getValue(), draft));
    // A displaced file leaves our path in the draft in which that path takes its resolution.
    displacedFiles.forEach((path, file) -> {
      DeferredState state = merge.deferredStates().get(file);
      if (state != null
          && state.hasConflicted()
          && !sharedPaths.contains(path)
          && draft.tree.isFree(path)) {
        unplaced.remove(file);
        draft.putFile(file, path, createVersions(file, state).mergePreferringOurs());
      }
    });
    unplaced.entrySet().removeIf(entry -> putAtAgreedPath(entry.getKey(), entry.getValue(), draft));
    unplaced
        .entrySet()
        .removeIf(entry -> putAtResolvedPaths(entry.getKey(), entry.getValue(), draft));
    unplaced.entrySet().removeIf(entry -> putAtFreePath(entry.getKey(), entry.getValue(), draft));
    Deque<TrackedFile> blockedFiles = new ArrayDeque<>(unplaced.keySet());
    moveReplacedFiles(merge, draft, blockedFiles);
    return putAsInTopDraft(blockedFiles, merge, draft) ? draft : null;
  }

  /**
   * Applies the resolution of a path that {@code file} shares with another, here and at the top.
   * Returns whether that is all that remains of the file.
   */
  private boolean resolveCollision(
      TrackedFile file, DeferredState state, ResolvedDraft draft, Set<RepositoryPath> sharedPaths) {
    for (Output output : state.outputs()) {
      Output topOutput = getTopState(file).findOutput(output.getPath());
      MergedFile resolution = resolved.get(output.getPath());
      if (output.isShared() && topOutput != null && topOutput.isShared() && resolution != null) {
        // If a later draft deletes this file, the resolution is a version of the other one alone.
        if (output.hasContent() && (topOutput.hasContent() || !isVersion(output.getPath()))) {
          resolveSharedPaths(output.getPath(), draft, sharedPaths);
        }
        if (output.hasContent() || state.theirs() == null) {
          return !versions.containsKey(file);
        }
      }
    }
    return false;
  }

  /** Returns whether the resolution at {@code path} is a version of the file that has that path. */
  private boolean isVersion(RepositoryPath path) {
    return versions.getOrDefault(owners.get(path), List.of()).stream()
        .anyMatch(version -> version.path().equals(path));
  }

  /** Resolves {@code first}, then the shared path of the file that it displaces, and so on. */
  private void resolveSharedPaths(
      RepositoryPath first, ResolvedDraft draft, Set<RepositoryPath> sharedPaths) {
    Deque<RepositoryPath> paths = new ArrayDeque<>(List.of(first));
    while (!paths.isEmpty()) {
      RepositoryPath path = paths.removeFirst();
      MergedFile resolution = resolved.get(path);
      if (resolution != null && sharedPaths.add(path)) {
        draft.tree.replaceFiles(Map.of(path, resolution));
        Stream.ofNullable(displacedFiles.get(path))
            .flatMap(file -> getTopState(file).outputs().stream())
            .filter(Output::isShared)
            .forEach(output -> paths.add(output.getPath()));
      }
    }
  }

  /** Moves at once each file that a resolution replaced, and that a later draft keeps elsewhere. */
  private void moveReplacedFiles(
      DraftMerge merge, ResolvedDraft draft, Deque<TrackedFile> blockedFiles) {
    MergedTree clean = new MergedTree(repository, merge.ours(), merge.cleanFiles());
    for (TrackedFile file : top.deferredStates().keySet()) {
      if (file.ours != null
          && (versions.containsKey(file) || isShared(file))
          && !merge.deferredStates().containsKey(file)) {
        TreeValue value = clean.getFile(file.ours.path());
        if (value != null && !FileMerge.isSame(value, draft.tree.getFile(file.ours.path()))) {
          listCandidatePaths(file).stream()
              .filter(draft.tree::isFree)
              .findFirst()
              .ifPresentOrElse(
                  target -> draft.putFile(file, target, value), () -> blockedFiles.add(file));
        }
      }
    }
  }

  /** Keeps a file at this draft's path if that does not conflict, and a later draft moves it. */
  private boolean putAtAgreedPath(TrackedFile file, DeferredState state, ResolvedDraft draft) {
    RepositoryPath path = state.findAgreedPath();
    List<Version> resolutions = versions.getOrDefault(file, List.of());
    boolean movesLater =
        state.theirs() != null
            && file.theirs != null
            && (!state.theirs().path().equals(file.theirs.path())
                || (state.base() != null
                    && !state.base().path().equals(requireNonNull(file.base).path())));
    if (path == null || !movesLater || resolutions.isEmpty() || !draft.tree.isFree(path)) {
      return false;
    }
    draft.putFile(
        file, path, createVersions(file, state).applyResolution(resolutions.getFirst().value()));
    return true;
  }

  /** Returns false if the file must stay in this draft, and has no path yet. */
  private boolean putAtResolvedPaths(TrackedFile file, DeferredState state, ResolvedDraft draft) {
    if (file.ours == null && state.theirs() == null && file.theirs != null) {
      return true;
    }
    if (!versions.containsKey(file)) {
      boolean isDeletedLater = file.theirs == null && state.theirs() != null;
      return file.ours == null || !(isDeletedLater || isShared(file));
    }
    for (Version version : versions.get(file)) {
      if (draft.tree.isFree(version.path())
          || (isBlocked(state, version.path()) && isBlocked(getTopState(file), version.path()))) {
        draft.putFile(
            file, version.path(), createVersions(file, state).applyResolution(version.value()));
      }
    }
    return draft.paths.containsKey(file);
  }

  /** Returns false if a file of our side has no free path. */
  private boolean putAtFreePath(TrackedFile file, DeferredState state, ResolvedDraft draft) {
    Stream<RepositoryPath> paths =
        Stream.concat(
            Stream.ofNullable(state.findAgreedPath()),
            Stream.of(file.ours, state.theirs(), file.base)
                .filter(Objects::nonNull)
                .map(Version::path));
    return putAtFirstFreePath(file, state, draft, paths) || file.ours == null;
  }

  private boolean putAtFirstFreePath(
      TrackedFile file, DeferredState state, ResolvedDraft draft, Stream<RepositoryPath> paths) {
    Optional<RepositoryPath> path = paths.filter(draft.tree::isFree).findFirst();
    List<Version> resolutions = versions.get(file);
    if (path.isPresent()) {
      LowerVersions lower = createVersions(file, state);
      draft.putFile(
          file,
          path.get(),
          resolutions == null
              ? lower.mergePreferringOurs()
              : lower.applyResolution(resolutions.getFirst().value()));
    }
    return path.isPresent();
  }

  /**
   * Gives each of {@code files} its paths and values of the top draft, and then each file that this
   * replaces. That moves later edits down, but loses no line. Returns false if it replaced a file
   * that merged.
   */
  private boolean putAsInTopDraft(Deque<TrackedFile> files, DraftMerge merge, ResolvedDraft draft) {
    Map<RepositoryPath, TrackedFile> occupants = new HashMap<>();
    for (TrackedFile file : top.deferredStates().keySet()) {
      if (file.ours != null && !merge.deferredStates().containsKey(file) && !files.contains(file)) {
        occupants.put(file.ours.path(), file);
      }
    }
    draft.paths.forEach((file, paths) -> paths.forEach(path -> occupants.put(path, file)));
    MergedTree topTree = new MergedTree(repository, top.ours(), top.cleanFiles());
    while (!files.isEmpty()) {
      TrackedFile file = files.removeFirst();
      draft.paths.remove(file);
      List<Version> finalVersions = new ArrayList<>(versions.getOrDefault(file, List.of()));
      for (Output output : getTopState(file).outputs()) {
        TreeValue value = resolved.getOrDefault(output.getPath(), output.merged()).value();
        Stream.ofNullable(Version.ofNullable(output.getPath(), value)).forEach(finalVersions::add);
      }
      for (Version version : new LinkedHashSet<>(finalVersions)) {
        for (RepositoryPath path : draft.putFile(file, version.path(), version.value())) {
          TrackedFile occupant = occupants.remove(path);
          if (occupant != null) {
            files.add(occupant);
          } else if (topTree.getFile(path) == null) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /**
   * Returns the copy sources of {@code draft}, as paths of the draft below it.
   *
   * @param deferredSources the deferred file from which the original draft copied each path
   */
  Map<RepositoryPath, RepositoryPath> findCopySources(
      DraftMerge merge, Map<RepositoryPath, TrackedFile> deferredSources, ResolvedDraft draft) {
    Map<RepositoryPath, RepositoryPath> sources = MergedTree.listCopySources(merge.cleanFiles());
    draft.paths.forEach((file, paths) -> {
      List<RepositoryPath> oldPaths = getParentPaths(file);
      DeferredState state = merge.deferredStates().get(file);
      RepositoryPath recorded = state == null ? null : state.copyFrom();
      for (RepositoryPath path : paths) {
        sources.compute(
            path,
            (_, _) ->
                oldPaths.isEmpty() || oldPaths.contains(path) ? recorded : oldPaths.getFirst());
      }
    });
    deferredSources.forEach((path, file) ->
        getParentPaths(file).stream().limit(1).forEach(source -> sources.put(path, source)));
    Map<RepositoryPath, RepositoryPath> mergedSources = Map.copyOf(sources);
    resolved.forEach((path, resolution) -> {
      RepositoryPath source = resolution.inputs().copyFrom();
      if (source != null
          && FileMerge.isSame(draft.tree.getFile(path), resolution.value())
          && writtenResolutionPaths.add(path)) {
        TrackedFile owner = owners.get(source);
        List<RepositoryPath> oldPaths = owner == null ? List.of() : getParentPaths(owner);
        sources.put(
            path,
            oldPaths.isEmpty() ? mergedSources.getOrDefault(source, source) : oldPaths.getFirst());
      }
    });
    sources.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
    merge.deferredStates().keySet().forEach(file -> parentPaths.put(file, List.of()));
    parentPaths.putAll(draft.paths);
    return sources;
  }

  private List<RepositoryPath> getParentPaths(TrackedFile file) {
    return parentPaths.getOrDefault(
        file, file.ours == null ? List.of() : List.of(file.ours.path()));
  }

  private LowerVersions createVersions(TrackedFile file, DeferredState state) {
    return new LowerVersions(content, file, state);
  }

  private DeferredState getTopState(TrackedFile file) {
    return requireNonNull(top.deferredStates().get(file));
  }

  private boolean isShared(TrackedFile file) {
    return getTopState(file).outputs().stream().anyMatch(Output::isShared);
  }

  private static boolean isBlocked(DeferredState state, RepositoryPath path) {
    Output output = state.findOutput(path);
    return output != null && output.merged().conflict() == ConflictReason.FILE_DIRECTORY;
  }

  /** {@code output} is that of the file at our path. */
  private static boolean isDisplaced(TrackedFile file, @Nullable Output output) {
    if (output == null) {
      return file.hasNewPathInOurs();
    }
    return output.isShared()
        && (file.hasNewPathInOurs() || output.merged().inputs().base() == null);
  }
}
