package dev.piton.sim.bench;

import dev.piton.model.PitonException;
import dev.piton.sim.GitRepositories;
import dev.piton.sim.generate.PathCatalog;
import dev.piton.sim.history.ContentDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.PathFilterGroup;

/** Disjoint directories, and the digest of their files at the tip according to Git. */
record CheckoutJob(List<String> paths, long expectedDigest, long fileCount, long sizeBytes) {
  private static final long SEED = 1;
  private static final int MIN_FILE_COUNT = 270;
  private static final int MAX_FILE_COUNT = 330;
  private static final int MAX_PATH_COUNT = 8;
  private static final int MAX_DRAW_COUNT = 50;

  /** Returns seeded jobs of about 300 files, or fewer files if the repository is too small. */
  static List<CheckoutJob> drawJobs(Path gitDirectory, int jobCount) throws IOException {
    List<String> candidates = new PathCatalog(gitDirectory).getJobDirectories();
    Map<String, CheckoutJob> directories = new HashMap<>();
    Random random = new Random(SEED);
    List<CheckoutJob> jobs = new ArrayList<>();
    try (Repository repository = GitRepositories.open(gitDirectory)) {
      while (jobs.size() < jobCount) {
        CheckoutJob job = new CheckoutJob(List.of(), 0, 0, 0);
        for (int draw = 0;
            draw < MAX_DRAW_COUNT
                && job.fileCount < MIN_FILE_COUNT
                && job.paths.size() < MAX_PATH_COUNT;
            draw++) {
          String path = candidates.get(random.nextInt(candidates.size()));
          CheckoutJob directory = directories.get(path);
          if (directory == null) {
            directory = readDirectory(repository, path);
            directories.put(path, directory);
          }
          if (directory.fileCount > 0
              && job.fileCount + directory.fileCount <= MAX_FILE_COUNT
              && !job.overlapsPath(path)) {
            job = job.addJob(directory);
          }
        }
        if (job.paths.isEmpty()) {
          throw PitonException.invalidRequest(
              "the repository has no directory of a job's size, at most file_count="
                  + MAX_FILE_COUNT);
        }
        jobs.add(job);
      }
    }
    return jobs;
  }

  /** Reads the files under the directory {@code path} at the tip. There are none under a file. */
  static CheckoutJob readDirectory(Repository repository, String path) throws IOException {
    ContentDigest digest = new ContentDigest();
    try (RevWalk commits = new RevWalk(repository);
        TreeWalk walk = new TreeWalk(repository)) {
      walk.addTree(commits.parseTree(GitRepositories.resolveTip(repository)));
      walk.setFilter(PathFilterGroup.createFromStrings(path));
      walk.setRecursive(true);
      byte[] blobId = new byte[Constants.OBJECT_ID_LENGTH];
      while (walk.next()) {
        FileMode mode = walk.getFileMode(0);
        if (mode.getObjectType() == Constants.OBJ_BLOB && !walk.getPathString().equals(path)) {
          walk.getObjectId(0).copyRawTo(blobId, 0);
          digest.addFile(
              walk.getPathString(),
              convertMode(mode.getBits()),
              ContentDigest.truncateId(blobId),
              walk.getObjectReader().getObjectSize(walk.getObjectId(0), Constants.OBJ_BLOB));
        }
      }
    }
    return new CheckoutJob(
        List.of(path), digest.getSum(), digest.getFileCount(), digest.getSizeBytes());
  }

  /** Throws unless {@code digest} is that of exactly this job's files. */
  void checkDigest(String method, long digest) throws IOException {
    if (digest != expectedDigest) {
      throw new IOException(
          "method=%s gave wrong files for paths=%s: digest=%016x, expected_digest=%016x"
              .formatted(method, paths, digest, expectedDigest));
    }
  }

  static ContentDigest.Mode convertMode(int bits) {
    if (FileMode.SYMLINK.equals(bits)) {
      return ContentDigest.Mode.SYMLINK;
    }
    return FileMode.EXECUTABLE_FILE.equals(bits)
        ? ContentDigest.Mode.EXECUTABLE
        : ContentDigest.Mode.FILE;
  }

  private boolean overlapsPath(String path) {
    return paths.stream()
        .anyMatch(other -> (other + "/").startsWith(path + "/") || path.startsWith(other + "/"));
  }

  CheckoutJob addJob(CheckoutJob other) {
    return new CheckoutJob(
        Stream.concat(paths.stream(), other.paths.stream()).toList(),
        expectedDigest + other.expectedDigest,
        fileCount + other.fileCount,
        sizeBytes + other.sizeBytes);
  }
}
