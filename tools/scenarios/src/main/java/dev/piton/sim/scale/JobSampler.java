package dev.piton.sim.scale;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.HostCache;
import dev.piton.model.Changeset;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.generate.PathCatalog;
import dev.piton.sim.run.SimulatedHost;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.ScriptedEdit;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Times single jobs on uniformly drawn paths of one cluster. Not thread-safe. */
final class JobSampler implements AutoCloseable {
  private static final long HOST_CACHE_BYTES = 32 << 20;
  private static final int CHECKOUT_DIRECTORY_COUNT = 3;
  private static final int MIN_DIRECTORY_FILE_COUNT = 90;
  private static final int MAX_DIRECTORY_FILE_COUNT = 110;
  private static final int LOG_ENTRY_COUNT = 20;
  private static final int EDIT_SIZE_BYTES = 20;

  enum JobKind {
    CHECKOUT,
    CAT,
    BLAME,
    LOG,
    MERGE
  }

  /** Which caches a job finds. */
  enum CacheState {
    /** The host has just run the same job. */
    WARM,
    /** The host's cache is empty, and the region cache has loaded the tip. */
    COLD_HOST,
    /** The host's cache is empty, and its upstream is the stores. */
    NO_CACHE
  }

  private final MeasuredRepository cluster;
  private final List<String> files;
  private final List<String> directories;
  private final LogChecker logChecker;
  private final SimulatedHost host;

  /** Unseeded, so that a later run on the same cluster finds its paths cold too. */
  private final SplittableRandom random = new SplittableRandom();

  JobSampler(MeasuredRepository cluster) throws IOException, InterruptedException {
    this.cluster = cluster;
    PathCatalog catalog = new PathCatalog(cluster.getGitDirectory());
    files = catalog.getFiles();
    // Equal sizes on both sides leave the repository's size as the only difference.
    List<String> typicalDirectories =
        catalog.getJobDirectories().stream()
            .filter(path -> catalog.getFileCount(path) >= MIN_DIRECTORY_FILE_COUNT)
            .filter(path -> catalog.getFileCount(path) <= MAX_DIRECTORY_FILE_COUNT)
            .toList();
    directories = typicalDirectories.isEmpty() ? catalog.getJobDirectories() : typicalDirectories;
    cluster.getFigures().put("files", (double) files.size());
    host = cluster.createHost();
    logChecker = new LogChecker(cluster.getGitDirectory());
  }

  /** Returns the latency of one job, in nanoseconds. */
  long timeJob(JobKind kind, CacheState state) throws IOException {
    List<String> paths = kind == JobKind.CHECKOUT ? drawDirectories() : List.of(drawPath(files));
    Repository upstream = state == CacheState.NO_CACHE ? cluster.getStores() : cluster.getRegion();
    try (CacheRepository cache =
        HostCache.open(upstream, CacheOptions.ofMemory(HOST_CACHE_BYTES))) {
      host.replaceRepository(cache);
      if (state == CacheState.WARM) {
        runJob(cache, kind, paths);
      }
      return runJob(cache, kind, paths);
    }
  }

  /** Lands an edit of a random file through the region cache, and returns its nanoseconds. */
  long timeMerge() throws IOException {
    return timeJob(JobKind.MERGE, CacheState.COLD_HOST);
  }

  private long runJob(Repository repository, JobKind kind, List<String> paths) throws IOException {
    if (kind == JobKind.LOG) {
      return runLog(repository, paths.getFirst());
    }
    TraceEvent.Job job =
        kind == JobKind.MERGE
            ? new TraceEvent.Merge(
                0,
                0,
                0,
                List.of(
                    new ScriptedEdit(
                        paths.getFirst(),
                        ScriptedEdit.Action.EDIT,
                        EDIT_SIZE_BYTES,
                        random.nextLong())),
                null)
            : new TraceEvent.Read(0, 0, Operation.valueOf(kind.name()), paths, null, null);
    long startNanos = System.nanoTime();
    cluster.runJob(host, job);
    return System.nanoTime() - startNanos;
  }

  private long runLog(Repository repository, String path) throws IOException {
    long startNanos = System.nanoTime();
    HistoryQuery query =
        new HistoryQuery(
            List.of(RepositoryPath.of(path)),
            0,
            repository.readMain().sequence(),
            true,
            LOG_ENTRY_COUNT);
    List<Changeset> log =
        repository
            .readObjects(
                repository.readHistory(query).stream().map(HistoryEntry::changeset).toList())
            .stream()
            .map(Changeset::decode)
            .toList();
    long durationNanos = System.nanoTime() - startNanos;
    logChecker.checkLog(path, log, log.size() < LOG_ENTRY_COUNT);
    return durationNanos;
  }

  private List<String> drawDirectories() {
    return Stream.generate(() -> drawPath(directories))
        .distinct()
        .limit(Math.min(CHECKOUT_DIRECTORY_COUNT, directories.size()))
        .toList();
  }

  private String drawPath(List<String> paths) {
    return paths.get(random.nextInt(paths.size()));
  }

  @Override
  public void close() {
    logChecker.close();
  }
}
