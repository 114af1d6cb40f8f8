package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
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
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives each draft's tree from resolutions, which describe the top draft. Any prefix of a stack
 * can land, so a resolution takes effect in the first draft in which its file conflicts. The drafts
 * are resolved in order, lowest first. Not thread-safe.
 */
final class ResolvedStack {
  /**
   * A draft's tree, and the paths of the deferred files in it.
   *
   * @param paths without those that two files share
   * @param writtenPaths the paths at which a deferred file has been put
   */
  record ResolvedDraft(
      MergedTree tree,
      Map<TrackedFile, List<RepositoryPath>> paths,
      Set<RepositoryPath> writtenPaths) {
    private ResolvedDraft(MergedTree tree) {
      this(tree, new HashMap<>(), new HashSet<>());
    }

    /** Returns the paths of the files that this replaces. */
    private List<RepositoryPath> putFile(TrackedFile file, RepositoryPath path, TreeValue value) {
      addPath(file, path);
      return writeFile(path, value);
    }

    /** Returns the paths of the files that this replaces. */
    private List<RepositoryPath> writeFile(RepositoryPath path, TreeValue value) {
      boolean isOccupied = tree.getFile(path) != null;
      List<RepositoryPath> removedPaths =
          tree.replaceFiles(Map.of(path, MergedFile.of(path, value, null)));
      writtenPaths.add(path);
      return isOccupied ? List.of(path) : removedPaths;
    }

    private void deleteFile(RepositoryPath path) {
      tree.replaceFiles(Map.of(path, MergedFile.of(path, null, null)));
    }

    /** Returns whether {@code path} still has the file that merged there. */
    private boolean hasCleanFile(RepositoryPath path) {
      return tree.getFile(path) != null && !writtenPaths.contains(path);
    }

    private void addPath(TrackedFile file, RepositoryPath path) {
      paths.computeIfAbsent(file, _ -> new ArrayList<>()).add(path);
    }
  }

  private static final List<Function<MergedFile, @Nullable TreeValue>> SOURCE_SIDES =
      List.of(file -> file.inputs().theirs(), file -> file.inputs().ours(), MergedFile::value);

  private final Repository repository;
  private final MergeContent content;
  private final List<DraftMerge> merges;
  private final DraftMerge top;
  private final MergedTree cleanTopTree;
  private final Map<RepositoryPath, MergedFile> resolved;

  /** The deferred file that has or had each path. */
  private final Map<RepositoryPath, TrackedFile> owners = new HashMap<>();

  /** The resolutions that are a version of each conflicting file. */
  private final Map<TrackedFile, List<Version>> versions = new HashMap<>();

  /** The new files that appear with each file's first conflict, since they may hold its lines. */
  private final Map<TrackedFile, List<Version>> additions = new HashMap<>();

  /**
   * The paths at which each side has another file in the top draft, with the deferred ones among
   * the two. The resolution of such a path may hold the lines of either file, or of both.
   */
  private final Map<RepositoryPath, List<TrackedFile>> joinedFiles = new HashMap<>();

  /** The index of the first draft that defers each file. */
  private final Map<TrackedFile, Integer> firstIndexes = new LinkedHashMap<>();

  /** The files that have needed the resolution of a shared path, which later drafts then keep. */
  private final Set<TrackedFile> filesWithSharedResolution = new LinkedHashSet<>();

  private final Set<RepositoryPath> writtenResolutionPaths = new HashSet<>();
  private final Map<TrackedFile, List<RepositoryPath>> parentPaths = new HashMap<>();

  ResolvedStack(
      Repository repository,
      MergeContent content,
      List<DraftMerge> merges,
      Map<RepositoryPath, MergedFile> resolved) {
    this.repository = repository;
    this.content = content;
    this.merges = merges;
    top = merges.getLast();
    cleanTopTree = new MergedTree(repository, top.ours(), top.cleanFiles());
    this.resolved = resolved;
    for (int index = 0; index < merges.size(); index++) {
      for (TrackedFile file : merges.get(index).deferredStates().keySet()) {
        firstIndexes.putIfAbsent(file, index);
      }
    }
    Map<RepositoryPath, MergedFile> remaining = new TreeMap<>(resolved);
    List<TrackedFile> conflictingFiles = new ArrayList<>();
    top.deferredStates()
        .forEach((file, state) -> {
          for (Output output : state.outputs()) {
            remaining.remove(output.getPath());
            // The conflict of a deleted file may be reported at the path of a file of our side.
            boolean isOwn =
                !output.isShared()
                    && (output.hasContent()
                        || file.ours != null
                        || output.merged().inputs().ours() == null);
            if (output.hasContent() || isOwn) {
              owners.put(output.getPath(), file);
            } else {
              owners.putIfAbsent(output.getPath(), file);
            }
            if (output.hasContent() && output.isShared()) {
              joinedFiles.put(output.getPath(), new ArrayList<>(List.of(file)));
            }
            MergedFile resolution = resolved.get(output.getPath());
            if (isOwn && resolution != null && resolution.value() != null) {
              addVersion(versions, file, resolution);
            }
          }
          if (state.hasConflicted()) {
            conflictingFiles.add(file);
          }
        });
    for (TrackedFile file : top.deferredStates().keySet()) {
      if (isDisplaced(file)) {
        requireNonNull(joinedFiles.get(requireNonNull(file.ours).path())).add(file);
      }
    }
    for (TrackedFile file : conflictingFiles) {
      file.theirPaths.forEach(path -> owners.putIfAbsent(path, file));
    }
    TrackedFile defaultOwner =
        conflictingFiles.stream()
            .filter(file -> !versions.containsKey(file))
            .findFirst()
            .orElse(conflictingFiles.getFirst());
    Map<String, RepositoryPath> detectedSources = detectSources(remaining);
    remaining.forEach((path, resolution) -> {
      RepositoryPath source = resolution.inputs().copyFrom();
      if (source == null) {
        source =
            owners.containsKey(path)
                ? path
                : detectedSources.getOrDefault(formatId(resolution), path);
      }
      TrackedFile owner = owners.get(source);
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

  /**
   * Returns, by blob id, the conflicting path from which the resolutions moved each of {@code
   * newFiles} without a record. A shared path can be the source of two.
   */
  private Map<String, RepositoryPath> detectSources(Map<RepositoryPath, MergedFile> newFiles) {
    Map<String, Difference> targets = new LinkedHashMap<>();
    newFiles.forEach((path, file) -> {
      if (file.inputs().copyFrom() == null && !owners.containsKey(path)) {
        targets.putIfAbsent(formatId(file), new Difference(path, null, file.value()));
      }
    });
    Map<String, RepositoryPath> sources = new HashMap<>();
    for (Function<MergedFile, @Nullable TreeValue> side : SOURCE_SIDES) {
      if (!targets.isEmpty()) {
        List<Difference> deletions = listVacatedFiles(side);
        RenameFinder.detectRenames(
                content,
                Stream.concat(targets.values().stream(), deletions.stream()).toList(),
                deletions.stream().map(Difference::path).collect(Collectors.toSet()),
                Map.of())
            .paths()
            .forEach((source, target) ->
                sources.put(formatId(requireNonNull(newFiles.get(target))), source));
        targets.keySet().removeAll(sources.keySet());
      }
    }
    return sources;
  }

  /** Returns one side of each conflict whose resolution may lack a file, as a deletion. */
  private List<Difference> listVacatedFiles(Function<MergedFile, @Nullable TreeValue> side) {
    List<Difference> deletions = new ArrayList<>();
    top.deferredStates()
        .forEach((file, state) -> {
          // The two paths of a file that both sides renamed would tie.
          boolean skipsOwnPaths = versions.containsKey(file);
          for (Output output : state.outputs()) {
            TreeValue value = side.apply(output.merged());
            if (value != null
                && resolved.containsKey(output.getPath())
                && file.equals(owners.get(output.getPath()))
                && (output.isShared() || !skipsOwnPaths)) {
              deletions.add(new Difference(output.getPath(), value, null));
              skipsOwnPaths |= !output.isShared();
            }
          }
        });
    return deletions;
  }

  private static String formatId(MergedFile resolution) {
    return requireNonNull(FileMerge.formatId(resolution.value()));
  }

  private static void addVersion(
      Map<TrackedFile, List<Version>> lists, TrackedFile file, MergedFile resolution) {
    lists
        .computeIfAbsent(file, _ -> new ArrayList<>())
        .add(new Version(resolution.inputs().path(), requireNonNull(resolution.value())));
  }

  /** {@code tree} is the top draft's merge with the resolutions. */
  ResolvedDraft resolveTopDraft(MergedTree tree) {
    ResolvedDraft draft = new ResolvedDraft(tree);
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

  /** {@code source} is the draft whose merge is at {@code index}. */
  ResolvedDraft resolveLowerDraft(int index, ChangesetId source) {
    DraftMerge merge = merges.get(index);
    ResolvedDraft draft =
        requireNonNullElseGet(resolvePaths(index), () -> keepOurPaths(index, source));
    merge
        .deferredStates()
        .forEach((file, state) -> {
          for (Version added : additions.getOrDefault(file, List.of())) {
            if (state.hasConflicted()
                && listSharedPaths(file, merges.size() - 1).isEmpty()
                && draft.tree.isFree(added.path())) {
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
        new ResolvedDraft(new MergedTree(repository, merge.ours(), merge.cleanFiles()));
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
   * INVALID_REQUEST if this draft has other files at every path of a file, or needs the resolution
   * of a shared path.
   */
  private ResolvedDraft keepOurPaths(int index, ChangesetId source) {
    DraftMerge merge = merges.get(index);
    ResolvedDraft draft = createCleanDraft(merge);
    String problem =
        "holds another file in the lower draft=" + source + "; rebase that draft first";
    Map<TrackedFile, DeferredState> unplaced = new LinkedHashMap<>();
    listConflictingStates(merge)
        .forEach((file, state) -> {
          Set<RepositoryPath> sharedPaths = listSharedPaths(file, index);
          if (file.theirs != null
              && !sharedPaths.isEmpty()
              && createVersions(file, state).hasContentConflict()) {
            throw Resolutions.createError(sharedPaths.iterator().next(), problem);
          }
          if (file.ours == null
              ? versions.containsKey(file) || !listSharedVersions(file, index).isEmpty()
              : !putAtFirstFreePath(file, state, draft, Stream.of(file.ours.path()))) {
            unplaced.put(file, state);
          }
        });
    unplaced.forEach((file, state) -> {
      List<RepositoryPath> paths = listCandidatePaths(file);
      if (!putAtFirstFreePath(file, state, draft, paths.stream())) {
        throw Resolutions.createError(paths.getFirst(), problem);
      }
    });
    return draft;
  }

  /** Returns the files that have conflicted, except those that only a later draft restores. */
  private static Map<TrackedFile, DeferredState> listConflictingStates(DraftMerge merge) {
    Map<TrackedFile, DeferredState> states = new LinkedHashMap<>();
    merge
        .deferredStates()
        .forEach((file, state) -> {
          if (state.hasConflicted()
              && (file.ours != null || state.theirs() != null || file.theirs == null)) {
            states.put(file, state);
          }
        });
    return states;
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
  private @Nullable ResolvedDraft resolvePaths(int index) {
    DraftMerge merge = merges.get(index);
    ResolvedDraft draft = createCleanDraft(merge);
    Map<TrackedFile, DeferredState> unplaced = listConflictingStates(merge);
    Set<TrackedFile> finalFiles = new HashSet<>();
    Map<TrackedFile, DeferredState> sharing = new LinkedHashMap<>(unplaced);
    sharing.keySet().removeIf(file -> listSharedPaths(file, index).isEmpty());
    sharing.keySet().stream()
        .filter(file -> needsSharedResolution(file, index))
        .forEach(filesWithSharedResolution::add);
    if (!putAsInTopDraft(
        sharing.keySet().stream().filter(filesWithSharedResolution::contains).toList(),
        index,
        draft,
        finalFiles)) {
      return null;
    }
    unplaced.keySet().removeAll(sharing.keySet());
    unplaced.keySet().removeAll(finalFiles);
    // A file that replaces those in its way precedes them, since they must then look elsewhere.
    unplaced
        .entrySet()
        .removeIf(entry ->
            entry.getValue().outputs().stream()
                    .anyMatch(output -> isBlocked(entry.getValue(), output.getPath()))
                && versions.containsKey(entry.getKey())
                && putAtResolvedPaths(entry.getKey(), entry.getValue(), draft));
    sharing.keySet().removeAll(finalFiles);
    sharing.entrySet().removeIf(entry -> putAtFreePath(entry.getKey(), entry.getValue(), draft));
    unplaced.entrySet().removeIf(entry -> putAtAgreedPath(entry.getKey(), entry.getValue(), draft));
    unplaced
        .entrySet()
        .removeIf(entry -> putAtResolvedPaths(entry.getKey(), entry.getValue(), draft));
    unplaced.entrySet().removeIf(entry -> putAtFreePath(entry.getKey(), entry.getValue(), draft));
    List<TrackedFile> blockedFiles = new ArrayList<>(sharing.keySet());
    blockedFiles.addAll(unplaced.keySet());
    blockedFiles.addAll(moveReplacedFiles(index, draft, finalFiles));
    return putAsInTopDraft(blockedFiles, index, draft, finalFiles) ? draft : null;
  }

  /**
   * The resolution of a shared path cannot be divided between its two files. It waits for their
   * collision only while main's file can stay in this draft with every line of both sides.
   */
  private boolean needsSharedResolution(TrackedFile file, int index) {
    DeferredState state = requireNonNull(merges.get(index).deferredStates().get(file));
    Set<RepositoryPath> sharedPaths = listSharedPaths(file, index);
    return file.ours == null
        || state.outputs().stream()
            .anyMatch(output ->
                output.hasContent() && output.isShared() && sharedPaths.contains(output.getPath()))
        || createVersions(file, state).hasContentConflict();
  }

  /** Returns the paths whose resolution may hold lines of {@code file} and of another file. */
  private Set<RepositoryPath> listSharedPaths(TrackedFile file, int index) {
    Set<RepositoryPath> paths = new LinkedHashSet<>();
    for (Output output : getTopState(file).outputs()) {
      RepositoryPath path = output.getPath();
      // Without content, a later draft has deleted the file, and its conflict is reported at
      // another.
      if (output.isShared()
          && (output.hasContent()
              || (!hasDeferredContent(path) && path.equals(locateCleanFile(path, index))))) {
        paths.add(path);
      }
    }
    if (isDisplaced(file)) {
      paths.add(requireNonNull(file.ours).path());
    }
    return paths;
  }

  /** Returns whether the top draft's merge joins {@code file} with another at our path. */
  private boolean isDisplaced(TrackedFile file) {
    return file.ours != null && joinedFiles.containsKey(file.ours.path());
  }

  private boolean hasDeferredContent(RepositoryPath path) {
    TrackedFile owner = owners.get(path);
    Output output = owner == null ? null : getTopState(owner).findOutput(path);
    return output != null && output.hasContent();
  }

  /**
   * Returns the path in the draft at {@code index} of the top draft's file at {@code path}, if that
   * is not deferred; or null.
   */
  private @Nullable RepositoryPath locateCleanFile(RepositoryPath path, int index) {
    return cleanTopTree.getFile(path) == null ? null : findCleanPath(path, merges.size(), index);
  }

  /**
   * Returns the path in the draft at {@code index} of the file that is at {@code path} below the
   * draft at {@code upperIndex}, or null if a draft between them adds it.
   */
  private @Nullable RepositoryPath findCleanPath(RepositoryPath path, int upperIndex, int index) {
    RepositoryPath result = path;
    for (DraftMerge merge : merges.subList(index + 1, upperIndex).reversed()) {
      TrackedFile file = merge.arrivals().get(result);
      if (file != null) {
        if (file.ours == null) {
          return null;
        }
        result = file.ours.path();
      }
    }
    return result;
  }

  /** Returns, by their paths in the draft at {@code index}, the files that later drafts defer. */
  private Map<RepositoryPath, TrackedFile> locateLaterFiles(int index) {
    Map<RepositoryPath, TrackedFile> files = new LinkedHashMap<>();
    firstIndexes.forEach((file, firstIndex) -> {
      if (file.ours != null && firstIndex > index) {
        Stream.ofNullable(findCleanPath(file.ours.path(), firstIndex, index))
            .forEach(path -> files.put(path, file));
      }
    });
    return files;
  }

  /**
   * Moves at once each file that a resolution replaced, and that a later draft keeps elsewhere.
   * Returns those without a free path.
   */
  private List<TrackedFile> moveReplacedFiles(
      int index, ResolvedDraft draft, Set<TrackedFile> finalFiles) {
    DraftMerge merge = merges.get(index);
    MergedTree clean = new MergedTree(repository, merge.ours(), merge.cleanFiles());
    List<TrackedFile> blockedFiles = new ArrayList<>();
    locateLaterFiles(index)
        .forEach((path, file) -> {
          TreeValue value = clean.getFile(path);
          if ((versions.containsKey(file) || isShared(file))
              && !finalFiles.contains(file)
              && value != null
              && !FileMerge.isSame(value, draft.tree.getFile(path))) {
            listCandidatePaths(file).stream()
                .filter(draft.tree::isFree)
                .findFirst()
                .ifPresentOrElse(
                    target -> draft.putFile(file, target, value), () -> blockedFiles.add(file));
          }
        });
    return blockedFiles;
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
    if (!versions.containsKey(file)) {
      boolean isDeletedLater = file.theirs == null && state.theirs() != null;
      return file.ours == null || !isDeletedLater;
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

  /** Returns false if the file has no free path. */
  private boolean putAtFreePath(TrackedFile file, DeferredState state, ResolvedDraft draft) {
    Stream<RepositoryPath> paths =
        Stream.concat(
            Stream.ofNullable(state.findAgreedPath()),
            Stream.of(file.ours, state.theirs(), file.base)
                .filter(Objects::nonNull)
                .map(Version::path));
    return putAtFirstFreePath(file, state, draft, paths);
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
          resolutions == null || isDisplaced(file)
              ? lower.mergePreferringOurs()
              : lower.applyResolution(resolutions.getFirst().value()));
    }
    return path.isPresent();
  }

  /**
   * Gives each of {@code files} its paths of the top draft and no other. So it does with each file
   * that shares a resolution with one, or that this replaces. That moves later edits down, but
   * neither loses nor repeats a line. Returns false if it replaced a file that merged.
   *
   * @param finalFiles the files that have those paths, to which this adds
   */
  private boolean putAsInTopDraft(
      List<TrackedFile> files, int index, ResolvedDraft draft, Set<TrackedFile> finalFiles) {
    if (files.isEmpty()) {
      return true;
    }
    Map<RepositoryPath, TrackedFile> occupants = locateLaterFiles(index);
    occupants.keySet().removeIf(path -> !draft.hasCleanFile(path));
    draft.paths.forEach((file, paths) -> paths.forEach(path -> occupants.put(path, file)));
    occupants.values().removeIf(finalFiles::contains);
    List<TrackedFile> remaining = files;
    while (!remaining.isEmpty()) {
      Set<TrackedFile> group = collectJoinedFiles(remaining, index);
      group.removeAll(finalFiles);
      finalFiles.addAll(group);
      draft.paths.keySet().removeAll(group);
      occupants.forEach((path, file) -> {
        if (group.contains(file)) {
          draft.deleteFile(path);
        }
      });
      occupants.values().removeIf(group::contains);
      group.stream()
          .flatMap(file -> listSharedPaths(file, index).stream())
          .flatMap(path -> Stream.ofNullable(locateCleanFile(path, index)))
          .filter(draft::hasCleanFile)
          .forEach(draft::deleteFile);
      remaining = new ArrayList<>();
      for (RepositoryPath path : writeGroup(group, index, draft)) {
        TrackedFile occupant = occupants.remove(path);
        if (occupant != null && getTopState(occupant).hasConflicted()) {
          remaining.add(occupant);
        } else if (!path.equals(locateCleanFile(path, index))) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Writes the resolutions of {@code group}, and returns the paths of the files that they replace.
   */
  private List<RepositoryPath> writeGroup(Set<TrackedFile> group, int index, ResolvedDraft draft) {
    List<RepositoryPath> replacedPaths = new ArrayList<>();
    group.stream()
        .flatMap(file -> listSharedVersions(file, index).stream())
        .distinct()
        .forEach(version -> replacedPaths.addAll(draft.writeFile(version.path(), version.value())));
    for (TrackedFile file : group) {
      DeferredState state = merges.get(index).deferredStates().get(file);
      for (Version version : versions.getOrDefault(file, List.of())) {
        RepositoryPath path =
            Stream.concat(Stream.of(version.path()), file.theirPaths.stream())
                .filter(draft.tree::isFree)
                .findFirst()
                .orElse(version.path());
        replacedPaths.addAll(
            draft.putFile(
                file,
                path,
                state == null
                    ? version.value()
                    : createVersions(file, state).applyResolution(version.value())));
      }
    }
    return replacedPaths;
  }

  /** Returns {@code files} and those that share a resolution with one, transitively. */
  private Set<TrackedFile> collectJoinedFiles(List<TrackedFile> files, int index) {
    Set<TrackedFile> group = new LinkedHashSet<>();
    Deque<TrackedFile> queue = new ArrayDeque<>(files);
    while (!queue.isEmpty()) {
      TrackedFile file = queue.removeFirst();
      if (group.add(file)) {
        listSharedPaths(file, index)
            .forEach(path -> queue.addAll(joinedFiles.getOrDefault(path, List.of())));
      }
    }
    return group;
  }

  /** Returns the top draft's files at the paths that {@code file} shares, and those split off. */
  private List<Version> listSharedVersions(TrackedFile file, int index) {
    List<Version> result = new ArrayList<>();
    for (RepositoryPath path : listSharedPaths(file, index)) {
      MergedFile merged = resolved.get(path);
      if (merged == null) {
        // Both files have the same value.
        merged =
            requireNonNull(getTopState(requireNonNull(owners.get(path))).findOutput(path)).merged();
      }
      Stream.ofNullable(Version.ofNullable(path, merged.value())).forEach(result::add);
      result.addAll(additions.getOrDefault(file, List.of()));
    }
    return result;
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
}
