package dev.piton.sim.run;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.query.Queries;
import dev.piton.query.RepositoryQueries;
import java.net.URI;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One host of a trace: how its jobs reach Piton, and what they have seen. Thread-safe. */
public final class SimulatedHost {
  private final int number;
  private final @Nullable String url;
  private final @Nullable URI httpUrl;
  private final AtomicLong lastSeenSequence = new AtomicLong();
  private volatile @Nullable Repository repository;
  private volatile CountDownLatch resumed = new CountDownLatch(0);
  private volatile boolean cold = true;

  // Guarded by this.
  private @Nullable Repository queriedRepository;
  private @Nullable Queries queries;

  /**
   * Creates a host that is up.
   *
   * @param url for jobs that are processes; null if the host's cache is in this process
   */
  public SimulatedHost(int number, Repository repository, @Nullable String url) {
    this(number, repository, url, null);
  }

  /** {@code httpUrl} is the same node's loopback listener, for Git. */
  public SimulatedHost(
      int number, Repository repository, @Nullable String url, @Nullable URI httpUrl) {
    this.httpUrl = httpUrl;
    this.number = number;
    this.repository = repository;
    this.url = url;
  }

  public int getNumber() {
    return number;
  }

  /** Replaces the host's cache, as a restart does; null while the host is down. */
  public void replaceRepository(@Nullable Repository newRepository) {
    repository = newRepository;
    cold = true;
  }

  /** Makes new jobs wait until {@link #resume}. */
  public void pause() {
    resumed = new CountDownLatch(1);
  }

  public void resume() {
    resumed.countDown();
  }

  public @Nullable Repository getRepository() {
    return repository;
  }

  /** Returns the queries that {@code current} serves. A packed host's watchers share them. */
  synchronized Queries getQueries(Repository current) {
    if (current instanceof Queries remote) {
      return remote;
    }
    if (queries == null || !current.equals(queriedRepository)) {
      queriedRepository = current;
      queries = new RepositoryQueries(current, "simulator");
    }
    return queries;
  }

  void waitUntilResumed() throws InterruptedException {
    resumed.await();
  }

  /** Hosts of a trace that share a node have the same name. */
  String getMachineName() {
    return url == null ? Integer.toString(number) : url;
  }

  URI getHttpUrl() {
    return requireNonNull(httpUrl, "the host has no HTTP listener on loopback");
  }

  String getUrl() {
    return requireNonNull(url, "the host has no URL");
  }

  long getLastSeenSequence() {
    return lastSeenSequence.get();
  }

  void observeSequence(long sequence) {
    lastSeenSequence.accumulateAndGet(sequence, Math::max);
  }

  boolean isCold() {
    return cold;
  }

  void markCold() {
    cold = true;
  }

  void markWarm() {
    cold = false;
  }
}
