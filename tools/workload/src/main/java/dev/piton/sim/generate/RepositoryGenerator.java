package dev.piton.sim.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.sim.InvalidInputException;
import dev.piton.sim.generate.DirectoryLayout.Directory;
import dev.piton.sim.trace.ScriptedEdit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.api.errors.GitAPIException;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;
import org.jspecify.annotations.Nullable;

/**
 * Writes a seeded bare Git repository. It first plans which commit changes which file. After that
 * every file's versions are independent, and a directory's versions follow from its children's, so
 * the whole history is one parallel walk from the leaves up.
 */
public final class RepositoryGenerator {
  private static final int FILES_PER_INITIAL_COMMIT = 500;
  private static final double ASSET_COMMIT_FRACTION = 0.05;
  private static final long FIRST_COMMIT_EPOCH_SECOND = 1_700_000_000L;
  private static final int MAX_DELTA_CHAIN_LENGTH = 32;
  private static final int AUTHOR_COUNT = 200;

  /** An entry's object from {@code commit} on; a null id is a deletion. */
  private record Version(int commit, @Nullable ObjectId id) {}

  private record Entry(String name, FileMode mode, List<Version> versions) {
    String getSortKey() {
      return mode.equals(FileMode.TREE) ? name + "/" : name;
    }
  }

  private record EntryChange(int entryIndex, Version version) {}

  private final RepositoryShape shape;
  private final PackFileWriter packs;
  private final DirectoryLayout layout;
  private final int initialCommitCount;

  /** Sorted values of {@code fileIndex << 32 | commit}. */
  private final long[] changes;

  private RepositoryGenerator(RepositoryShape shape, PackFileWriter packs) {
    this.shape = shape;
    this.packs = packs;
    SplittableRandom random = new SplittableRandom(shape.seed());
    layout = new DirectoryLayout(random, shape.fileCount());
    initialCommitCount =
        Math.max(
            1, Math.min(shape.commitCount() / 10, shape.fileCount() / FILES_PER_INITIAL_COMMIT));
    changes = planChanges(random);
  }

  /** Creates {@code gitDirectory} with the branch {@code main}. Equal shapes give equal ids. */
  public static void generate(Path gitDirectory, RepositoryShape shape) throws IOException {
    if (Files.exists(gitDirectory)) {
      throw new InvalidInputException("repository=" + gitDirectory + " exists already");
    }
    try {
      Git.init()
          .setBare(true)
          .setInitialBranch("main")
          .setDirectory(gitDirectory.toFile())
          .call()
          .close();
    } catch (GitAPIException e) {
      throw new IOException("cannot create repository=" + gitDirectory, e);
    }
    ObjectId tip;
    try (PackFileWriter packs = new PackFileWriter(gitDirectory.resolve("objects/pack"))) {
      tip = new RepositoryGenerator(shape, packs).writeCommits();
    }
    Files.writeString(gitDirectory.resolve("refs/heads/main"), tip.name() + "\n");
  }

  private long[] planChanges(SplittableRandom random) {
    int sourceCount = layout.getSourceCount();
    LongStream.Builder planned = LongStream.builder();
    for (int commit = initialCommitCount; commit < shape.commitCount(); commit++) {
      int[] files =
          random.nextDouble() < ASSET_COMMIT_FRACTION
              ? new int[] {random.nextInt(sourceCount, shape.fileCount())}
              : Distributions.drawChangedFiles(random, sourceCount, shape.maxChangeFileCount());
      for (int file : files) {
        planned.add((long) file << 32 | commit);
      }
    }
    long[] sorted = planned.build().toArray();
    Arrays.parallelSort(sorted);
    return sorted;
  }

  private ObjectId writeCommits() {
    List<Version> roots = writeDirectory(layout.getRoot());
    SplittableRandom random = new SplittableRandom(shape.seed());
    ObjectId parent = ObjectId.zeroId();
    for (Version root : roots) {
      int author = Distributions.drawZipf(random, AUTHOR_COUNT);
      String identity =
          "Developer %d <developer%d@example.com> %d +0000"
              .formatted(author, author, FIRST_COMMIT_EPOCH_SECOND + 2L * root.commit());
      String text =
          ("tree " + ObjectId.toString(root.id()) + "\n")
              + (parent.equals(ObjectId.zeroId()) ? "" : "parent " + parent.name() + "\n")
              + ("author " + identity + "\ncommitter " + identity + "\n")
              + ("\nChange " + (root.commit() + 1) + "\n");
      parent = packs.writeObject(Constants.OBJ_COMMIT, text.getBytes(UTF_8), false);
    }
    return parent;
  }

  private List<Version> writeDirectory(Directory directory) {
    List<Entry> entries =
        Stream.concat(
                directory.directories().keySet().stream(), directory.files().keySet().stream())
            .toList()
            .parallelStream()
            .map(name -> writeEntry(directory, name))
            .sorted(Comparator.comparing(Entry::getSortKey))
            .toList();
    List<EntryChange> entryChanges = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      for (Version version : entries.get(index).versions()) {
        entryChanges.add(new EntryChange(index, version));
      }
    }
    entryChanges.sort(Comparator.comparingInt(change -> change.version().commit()));
    byte[][] names =
        entries.stream().map(entry -> entry.name().getBytes(UTF_8)).toArray(byte[][]::new);
    @Nullable ObjectId[] ids = new ObjectId[entries.size()];
    List<Version> versions = new ArrayList<>();
    byte[] previous = new byte[0];
    for (int next = 0; next < entryChanges.size(); ) {
      int commit = entryChanges.get(next).version().commit();
      for (;
          next < entryChanges.size() && entryChanges.get(next).version().commit() == commit;
          next++) {
        ids[entryChanges.get(next).entryIndex()] = entryChanges.get(next).version().id();
      }
      byte[] content = formatTree(entries, names, ids);
      // Without deltas, the versions of wide directories take tens of GB at a million commits.
      ObjectId baseId =
          content.length == previous.length && versions.size() % MAX_DELTA_CHAIN_LENGTH != 0
              ? versions.getLast().id()
              : null;
      ObjectId id =
          baseId != null
              ? packs.writeTreeDelta(content, baseId, previous)
              : content.length == 0 ? null : packs.writeObject(Constants.OBJ_TREE, content, false);
      versions.add(new Version(commit, id));
      previous = content;
    }
    return versions;
  }

  private static byte[] formatTree(List<Entry> entries, byte[][] names, @Nullable ObjectId[] ids) {
    TreeFormatter tree = new TreeFormatter(64 * ids.length);
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] != null) {
        tree.append(names[index], entries.get(index).mode(), ids[index]);
      }
    }
    return tree.toByteArray();
  }

  private Entry writeEntry(Directory parent, String name) {
    Integer fileIndex = parent.files().get(name);
    if (fileIndex == null) {
      return new Entry(name, FileMode.TREE, writeDirectory(parent.getOrAddChild(name)));
    }
    FileMode mode = name.endsWith(".sh") ? FileMode.EXECUTABLE_FILE : FileMode.REGULAR_FILE;
    return new Entry(name, mode, writeFile(parent.path() + name, fileIndex));
  }

  private List<Version> writeFile(String path, int fileIndex) {
    SplittableRandom random = new SplittableRandom(shape.seed() * 1_000_003 + fileIndex);
    List<Integer> commits = findCommits(fileIndex);
    // One changed file in 20 is added by its first change, and one in 200 deleted by its last.
    int lifecycle = commits.isEmpty() ? Integer.MAX_VALUE : random.nextInt(200);
    if (lifecycle >= 10) {
      commits.addFirst((int) ((long) fileIndex * initialCommitCount / shape.fileCount()));
    }
    boolean asset = fileIndex >= layout.getSourceCount();
    int size =
        shape.smallContents()
            ? random.nextInt(60, 200)
            : asset && !shape.smallAssets()
                ? Distributions.drawLogNormal(random, 480_000, 0.9, 50_000, 12_000_000)
                : Distributions.drawLogNormal(random, 3000, 1.3, 60, 400_000);
    List<Version> versions = new ArrayList<>();
    byte[] content = new byte[0];
    for (int commit : commits) {
      if (lifecycle == 10 && commit == commits.getLast()) {
        versions.add(new Version(commit, null));
        break;
      }
      int editSize =
          shape.smallContents() ? 20 : Math.min(size, Distributions.drawEditSize(random));
      ScriptedEdit edit =
          asset || versions.isEmpty()
              ? new ScriptedEdit(path, ScriptedEdit.Action.ADD, size, random.nextLong())
              : new ScriptedEdit(path, ScriptedEdit.Action.EDIT, editSize, random.nextLong());
      content = edit.applyTo(content);
      boolean compressible = !asset && !shape.smallContents();
      versions.add(
          new Version(commit, packs.writeObject(Constants.OBJ_BLOB, content, compressible)));
    }
    return versions;
  }

  private List<Integer> findCommits(int fileIndex) {
    List<Integer> commits = new ArrayList<>();
    // Commit 0 is always an initial commit, so the search key is absent.
    int index = -Arrays.binarySearch(changes, (long) fileIndex << 32) - 1;
    for (; index < changes.length && changes[index] >>> 32 == fileIndex; index++) {
      commits.add((int) changes[index]);
    }
    return commits;
  }
}
