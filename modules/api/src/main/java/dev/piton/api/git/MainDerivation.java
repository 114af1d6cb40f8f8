package dev.piton.api.git;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.GitObject;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.model.git.GitId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Derives main in order, and moves its two watermarks. The records of a changeset's trees cost more
 * than its land, so with a backlog only commits, root ids and blobs are recorded, and {@link
 * #indexNextTrees} follows later. The caller flushes the records. Not thread-safe.
 */
public final class MainDerivation {
  /** Up to this backlog, each changeset's trees are recorded with its commit. */
  public static final int MAX_SHORT_BACKLOG = 32;

  private static final int GROUP_FILE_COUNT = 256;
  private static final int MAX_PENDING_GROUP_COUNT = 16;
  private static final int GROUP_CHANGESET_COUNT = 32;

  /** Of a changeset's paths together. The pending steps hold those of 512 changesets. */
  private static final int MAX_STEP_PATH_LENGTH = 32 << 10;

  /** A changeset whose blobs are derived. A large one has no {@code edits}, and no file list. */
  private record Step(
      ChangesetId id, Changeset changeset, @Nullable List<GitTreeEditor.Edit> edits) {
    static Step ofLarge(ChangesetId id, Changeset changeset) {
      return new Step(
          id,
          new Changeset(
              changeset.parent(),
              changeset.sequence(),
              changeset.root(),
              changeset.description(),
              FileList.EMPTY),
          null);
    }

    /** An importer waits for the records of its trees, so the editor would gain nothing. */
    boolean isSmallImport() {
      return edits != null && changeset.description().gitCommit() != null;
    }
  }

  private final Repository repository;
  private final GitRecords records;
  private final CommitDerivation commits;
  private final TreeDerivation trees;
  private final GitTreeEditor editor;
  private final Executor executor;

  /**
   * @param repository as for {@link CommitDerivation}
   * @param editor keeps its trees for the next instance
   * @param executor reads changesets, and hashes files and imported trees
   */
  public MainDerivation(
      Repository repository, GitRecords records, GitTreeEditor editor, Executor executor) {
    this.repository = repository;
    this.records = records;
    this.commits = new CommitDerivation(repository, records);
    this.trees = new TreeDerivation(repository, records);
    this.editor = editor;
    this.executor = executor;
  }

  /** Derives at least one more commit, and none after {@code lastSequence}. */
  public void deriveNextCommits(long lastSequence) {
    long sequence = records.readMainWatermark();
    if (lastSequence - sequence <= MAX_SHORT_BACKLOG && records.readTreeWatermark() == sequence) {
      editor.clear();
      ChangesetId id = repository.resolveSequence(sequence + 1);
      deriveWithTrees(id, repository.readChangeset(id));
      return;
    }
    List<CompletableFuture<List<Step>>> groups = new ArrayList<>();
    for (long start = sequence;
        start < lastSequence && groups.size() < MAX_PENDING_GROUP_COUNT;
        start += GROUP_CHANGESET_COUNT) {
      long first = start + 1;
      long last = Math.min(lastSequence, start + GROUP_CHANGESET_COUNT);
      groups.add(CompletableFuture.supplyAsync(() -> prepareSteps(first, last), executor));
    }
    TreeId root = repository.readChangeset(repository.resolveSequence(sequence)).root();
    List<Step> imports = new ArrayList<>();
    for (CompletableFuture<List<Step>> group : groups) {
      for (Step step : awaitGroup(group)) {
        Changeset changeset = step.changeset();
        if (step.isSmallImport()) {
          imports.add(step);
          continue;
        }
        root = deriveImports(root, imports);
        imports.clear();
        GitId tree =
            step.edits() == null
                ? null
                : editor.applyEdits(trees, root, step.edits(), changeset.root());
        if (tree == null) {
          deriveWithTrees(step.id(), repository.readChangeset(step.id()));
        } else {
          // A clone without trees asks any store for the root by this id.
          records.addObject(new GitObject.Directory(tree, changeset.root()));
          commits.addCommit(step.id(), changeset, tree);
          records.setMainWatermark(changeset.getLandedSequence());
        }
        root = changeset.root();
      }
    }
    deriveImports(root, imports);
  }

  /**
   * Derives consecutive {@code steps}, and returns the last root. A tree's id depends on its
   * content alone, so each group starts from {@code base}, the root before them, beside the others.
   */
  private TreeId deriveImports(TreeId base, List<Step> steps) {
    if (steps.isEmpty()) {
      return base;
    }
    records.flush();
    List<CompletableFuture<List<GitId>>> groups =
        steps.stream()
            .map(step -> step.changeset().root())
            .gather(Gatherers.windowFixed(GROUP_CHANGESET_COUNT))
            .map(roots -> CompletableFuture.supplyAsync(() -> deriveRoots(base, roots), executor))
            .toList();
    Iterator<Step> pending = steps.iterator();
    for (CompletableFuture<List<GitId>> group : groups) {
      for (GitId tree : awaitGroup(group)) {
        Step step = pending.next();
        addCommitWithTrees(step.id(), step.changeset(), tree);
      }
    }
    return steps.getLast().changeset().root();
  }

  private List<GitId> deriveRoots(TreeId base, List<TreeId> roots) {
    GitRecords buffer = records.createBuffer();
    TreeDerivation derivation = new TreeDerivation(repository, buffer);
    List<GitId> ids = new ArrayList<>();
    TreeId previous = base;
    for (TreeId root : roots) {
      ids.add(derivation.deriveDirectory(root, previous));
      previous = root;
    }
    buffer.flush();
    return ids;
  }

  static <T> T awaitGroup(CompletableFuture<T> group) {
    return Deadline.after(Duration.ofHours(1)).awaitResult(group, "Git ids");
  }

  /**
   * Records the trees of the sequence after their watermark, whose commit must be derived. Returns
   * false, and leaves the watermark, if that commit has another root id.
   */
  public boolean indexNextTrees() {
    long sequence = records.readTreeWatermark() + 1;
    ChangesetId id = repository.resolveSequence(sequence);
    GitId tree = trees.deriveRoot(repository.readChangeset(id));
    if (!tree.equals(requireNonNull(records.findCommit(id)).tree())) {
      return false;
    }
    records.setTreeWatermark(sequence);
    return true;
  }

  private void deriveWithTrees(ChangesetId id, Changeset changeset) {
    if (changeset.files().getFileCount() > GROUP_FILE_COUNT
        && records.findTreeId(changeset.root()) == null) {
      deriveBlobs(changeset);
    }
    addCommitWithTrees(id, changeset, trees.deriveRoot(changeset));
  }

  private void addCommitWithTrees(ChangesetId id, Changeset changeset, GitId tree) {
    commits.addCommit(id, changeset, tree);
    long sequence = changeset.getLandedSequence();
    records.setMainWatermark(sequence);
    if (records.readTreeWatermark() == sequence - 1) {
      records.setTreeWatermark(sequence);
    }
  }

  private List<Step> prepareSteps(long firstSequence, long lastSequence) {
    GitRecords buffer = records.createBuffer();
    TreeDerivation blobs = new TreeDerivation(repository, buffer);
    List<Step> steps = new ArrayList<>();
    for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
      ChangesetId id = repository.resolveSequence(sequence);
      Changeset changeset = repository.readChangeset(id);
      if (changeset.files().getFileCount() > GROUP_FILE_COUNT) {
        steps.add(Step.ofLarge(id, changeset));
        continue;
      }
      List<GitTreeEditor.Edit> edits = new ArrayList<>();
      changeset
          .files()
          .iterateFiles(repository::readObject)
          .forEachRemaining(file -> edits.add(createEdit(blobs, file)));
      long pathLength = edits.stream().mapToLong(edit -> edit.path().toString().length()).sum();
      steps.add(
          pathLength > MAX_STEP_PATH_LENGTH
              ? Step.ofLarge(id, changeset)
              : new Step(id, changeset, edits));
    }
    buffer.flush();
    return steps;
  }

  private static GitTreeEditor.Edit createEdit(TreeDerivation blobs, FileChange file) {
    TreeValue value = file.value();
    return new GitTreeEditor.Edit(
        file.path(), value == null ? null : blobs.deriveFile(file.path().getName(), value));
  }

  /** Only saves time: the walk of the trees derives whatever this leaves out, and reports why. */
  private void deriveBlobs(Changeset changeset) {
    Deque<CompletableFuture<?>> groups = new ArrayDeque<>();
    Iterator<FileChange> files = changeset.files().iterateFiles(repository::readObject);
    while (files.hasNext() && !Thread.currentThread().isInterrupted()) {
      List<BlobRef> blobs = new ArrayList<>();
      while (files.hasNext() && blobs.size() < GROUP_FILE_COUNT) {
        if (files.next().value() instanceof TreeValue.File file) {
          blobs.add(file.blob());
        }
      }
      GitRecords buffer = records.createBuffer();
      Runnable task =
          () -> {
            blobs.forEach(new TreeDerivation(repository, buffer)::deriveBlob);
            buffer.flush();
          };
      groups.add(CompletableFuture.runAsync(task, executor).handle((_, _) -> true));
      if (groups.size() > MAX_PENDING_GROUP_COUNT) {
        groups.removeFirst().join();
      }
    }
    groups.forEach(CompletableFuture::join);
  }
}
