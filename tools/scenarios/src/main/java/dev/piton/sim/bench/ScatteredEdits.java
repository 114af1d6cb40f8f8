package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.client.PitonClient;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.GitRepositories;
import dev.piton.sim.generate.PathCatalog;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.run.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;

/**
 * Lands changes that each append a line to some files of the imported tip, and keeps the expected
 * digests of jobs up to date. It edits a file at most once, so no change conflicts.
 */
final class ScatteredEdits {
  private static final long SEED = 1;
  private static final int WRITER_COUNT = 8;
  private static final int MAX_FILE_BYTES = 256 << 10;
  private static final byte[] LINE = "// An edit.\n".getBytes(UTF_8);

  private final Path gitDirectory;
  private final PitonClient store;
  private final ChangesetId base;
  private final List<String> files;
  private final Random random = new Random(SEED);
  private final BitSet editedIndexes = new BitSet();
  private final NavigableMap<String, Long> digestChanges = new TreeMap<>();

  ScatteredEdits(Path gitDirectory, PitonClient store) throws IOException {
    this.gitDirectory = gitDirectory;
    this.store = store;
    base = store.readMain().changeset();
    files = new PathCatalog(gitDirectory).getFiles();
  }

  int getFileCount() {
    return files.size();
  }

  /** Draws changes of up to {@code fileCount} files, among {@code span} neighbors in tree order. */
  List<Change> drawChanges(int changeCount, int fileCount, int span) throws IOException {
    List<Change> changes = new ArrayList<>();
    try (Repository repository = GitRepositories.open(gitDirectory);
        RevWalk commits = new RevWalk(repository)) {
      ObjectId root = commits.parseTree(GitRepositories.resolveTip(repository));
      for (int count = 0; count < changeCount; count++) {
        int firstIndex = random.nextInt(files.size());
        List<FileEdit> edits = new ArrayList<>();
        for (int index : random.ints(fileCount, firstIndex, firstIndex + span).toArray()) {
          if (!editedIndexes.get(index % files.size())) {
            editedIndexes.set(index % files.size());
            addEdit(repository, root, files.get(index % files.size()), edits);
          }
        }
        if (!edits.isEmpty()) {
          changes.add(Change.of(base, "benchmark", "Edit " + edits.getFirst().path(), edits));
        }
      }
    }
    return changes;
  }

  private void addEdit(Repository repository, ObjectId root, String path, List<FileEdit> edits)
      throws IOException {
    try (TreeWalk walk = requireNonNull(TreeWalk.forPath(repository, path, root))) {
      byte[] before = repository.open(walk.getObjectId(0)).getBytes(Integer.MAX_VALUE);
      if (before.length > MAX_FILE_BYTES) {
        return;
      }
      byte[] after = Arrays.copyOf(before, before.length + LINE.length);
      System.arraycopy(LINE, 0, after, before.length, LINE.length);
      ContentDigest.Mode mode = CheckoutJob.convertMode(walk.getRawMode(0));
      digestChanges.put(
          path,
          ContentDigest.hashFile(path, mode, ContentDigest.hashContent(after))
              - ContentDigest.hashFile(path, mode, ContentDigest.hashContent(before)));
      edits.add(
          new FileEdit.Write(RepositoryPath.of(path), new FileEdit.Inline(after), null, null));
    }
  }

  void landChanges(List<Change> changes) throws InterruptedException {
    Tasks.runAll(
        changes,
        WRITER_COUNT,
        change -> {
          LandRequest request = new LandRequest.OfChange(change.message(), change);
          LandResult result = Tasks.retryTransient(() -> store.land(store.getCaller(), request));
          if (!(result instanceof LandResult.Landed)) {
            throw new IllegalStateException(
                "message=" + change.message() + " had result=" + result);
          }
        });
  }

  /** Returns {@code job}, which was drawn at the imported tip, with all edits so far. */
  CheckoutJob applyEdits(CheckoutJob job) {
    long digest = job.expectedDigest();
    for (String path : job.paths()) {
      // '0' follows '/'.
      for (long change : digestChanges.subMap(path + "/", path + "0").values()) {
        digest += change;
      }
    }
    return new CheckoutJob(job.paths(), digest, job.fileCount(), job.sizeBytes());
  }
}
