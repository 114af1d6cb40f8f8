package dev.piton.client.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A seeded discrete-event model of one remote region: hosts with one core, and region caches with
 * request queues. A job sends a read of main and a fetch together. Times are in milliseconds.
 */
final class FleetModel {
  /** What happens to cache 0 from {@link #ONSET_MILLIS} on. */
  enum Fault {
    NONE,
    /** Everything that it sends takes 30 to 60 ms longer. */
    DELAY,
    /** It stops and continues at random, for 30 ms on average each. */
    STALLS,
    /** It has a third of its CPU, which is less than its share of the load needs. */
    STARVED
  }

  enum RequestType {
    MAIN(0.3, 4000),
    FETCH(1.5, 60_000),
    PROBE(0.1, 200);

    /** Assumed values for one cache core, and for the response. */
    final double cpuMillis;

    final int sizeBytes;

    RequestType(double cpuMillis, int sizeBytes) {
      this.cpuMillis = cpuMillis;
      this.sizeBytes = sizeBytes;
    }
  }

  /** One host's way of choosing a cache. */
  interface Strategy {
    void sendCall(RequestType type, Runnable onResponse);
  }

  /**
   * Latencies are of the jobs from 2 s after the onset on. The shares are of one second's fetches,
   * relative to an even split among the healthy caches.
   */
  record Result(
      double p50Millis,
      double p99Millis,
      double requestsPerJob,
      double bytesPerJob,
      double cacheCpuMillisPerJob,
      double maxShare,
      double shareDeviation) {}

  private record Event(double timeMillis, long number, Runnable action) {}

  private static final int HOST_COUNT = 300;
  private static final double JOB_INTERVAL_MILLIS = 200;
  private static final double JOB_CPU_MILLIS = 30;
  private static final double CACHE_UTILIZATION = 0.35;
  private static final double ONSET_MILLIS = 10_000;
  private static final double MEASURED_MILLIS = ONSET_MILLIS + 2000;
  private static final int DURATION_SECONDS = 60;

  final int cacheCount;
  final Random random;
  double nowMillis;

  private final Fault fault;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingDouble(Event::timeMillis).thenComparingLong(Event::number));
  private final double[] cacheIdleMillis;
  private final int[] inFlightCounts;
  private final int[][] fetchCounts;
  private final List<Double> latencies = new ArrayList<>();
  private double stallStartMillis = ONSET_MILLIS;
  private double stallEndMillis = ONSET_MILLIS;
  private long eventCount;
  private long jobCount;
  private long requestCount;
  private long byteCount;
  private double cacheCpuMillis;

  final class Host {
    /** Its fixed order of the caches. */
    final List<Integer> caches = new ArrayList<>(IntStream.range(0, cacheCount).boxed().toList());

    final FleetModel model = FleetModel.this;
    private double idleMillis;

    Host() {
      Collections.shuffle(caches, random);
    }

    void sendRequest(int cache, RequestType type, Runnable onResponse) {
      requestCount++;
      byteCount += type.sizeBytes;
      cacheCpuMillis += type.cpuMillis;
      inFlightCounts[cache]++;
      if (type == RequestType.FETCH && nowMillis < 1000 * DURATION_SECONDS) {
        fetchCounts[(int) (nowMillis / 1000)][cache]++;
      }
      schedule(
          computeResponseMillis(cache, type),
          () -> {
            inFlightCounts[cache]--;
            // A host that is writing files takes a few time slices to see the response.
            double delayMillis = nowMillis < idleMillis ? 6 * random.nextExponential() : 0;
            schedule(nowMillis + delayMillis, onResponse);
          });
    }
  }

  FleetModel(int cacheCount, Fault fault, long seed) {
    this.cacheCount = cacheCount;
    this.fault = fault;
    this.random = new Random(seed);
    this.cacheIdleMillis = new double[cacheCount];
    this.inFlightCounts = new int[cacheCount];
    this.fetchCounts = new int[DURATION_SECONDS][cacheCount];
  }

  int getInFlightCount(int cache) {
    return inFlightCounts[cache];
  }

  Result runJobs(Function<Host, Strategy> strategyFactory) {
    for (int index = 0; index < HOST_COUNT; index++) {
      Host host = new Host();
      scheduleJob(host, strategyFactory.apply(host));
    }
    for (Event event = events.poll(); event != null; event = events.poll()) {
      nowMillis = event.timeMillis();
      event.action().run();
    }
    Collections.sort(latencies);
    double[] shares = listShares();
    return new Result(
        latencies.get(latencies.size() / 2),
        latencies.get(latencies.size() * 99 / 100),
        (double) requestCount / jobCount,
        (double) byteCount / jobCount,
        cacheCpuMillis / jobCount,
        Arrays.stream(shares).max().orElseThrow(),
        computeShareDeviation());
  }

  private void scheduleJob(Host host, Strategy strategy) {
    double startMillis = nowMillis + JOB_INTERVAL_MILLIS * random.nextExponential();
    if (startMillis >= 1000 * DURATION_SECONDS) {
      return;
    }
    int[] pendingCount = {2};
    Runnable onResponse =
        () -> {
          if (--pendingCount[0] == 0) {
            host.idleMillis = Math.max(host.idleMillis, nowMillis) + JOB_CPU_MILLIS;
            if (startMillis >= MEASURED_MILLIS) {
              latencies.add(nowMillis - startMillis);
            }
          }
        };
    schedule(
        startMillis,
        () -> {
          jobCount++;
          strategy.sendCall(RequestType.MAIN, onResponse);
          strategy.sendCall(RequestType.FETCH, onResponse);
          scheduleJob(host, strategy);
        });
  }

  private double computeResponseMillis(int cache, RequestType type) {
    Fault active = cache == 0 && nowMillis >= ONSET_MILLIS ? fault : Fault.NONE;
    double jobCpuMillis = RequestType.MAIN.cpuMillis + RequestType.FETCH.cpuMillis;
    double coreCount =
        HOST_COUNT / JOB_INTERVAL_MILLIS * jobCpuMillis / cacheCount / CACHE_UTILIZATION;
    double serviceMillis = type.cpuMillis * random.nextExponential() / coreCount;
    double startMillis = Math.max(cacheIdleMillis[cache], nowMillis);
    if (active == Fault.STALLS) {
      while (stallEndMillis < startMillis) {
        stallStartMillis = stallEndMillis + 30 * random.nextExponential();
        stallEndMillis = stallStartMillis + 30 * random.nextExponential();
      }
      startMillis = startMillis >= stallStartMillis ? stallEndMillis : startMillis;
    }
    cacheIdleMillis[cache] = startMillis + serviceMillis * (active == Fault.STARVED ? 3 : 1);
    double endMillis = cacheIdleMillis[cache] + 1;
    if (type == RequestType.MAIN) {
      endMillis += 84 + 4 * random.nextExponential();
    }
    // A read of main is delayed on its way upstream too.
    for (int send = type == RequestType.MAIN ? 2 : 1; active == Fault.DELAY && send > 0; send--) {
      endMillis += random.nextDouble(30, 60);
    }
    return endMillis;
  }

  private double computeShare(int second, int cache) {
    int healthyCount = fault == Fault.NONE ? cacheCount : cacheCount - 1;
    return (double) healthyCount
        * fetchCounts[second][cache]
        / Arrays.stream(fetchCounts[second]).sum();
  }

  private IntStream listMeasuredSeconds() {
    return IntStream.range((int) (MEASURED_MILLIS / 1000), DURATION_SECONDS);
  }

  private double[] listShares() {
    return listMeasuredSeconds()
        .mapToObj(second ->
            IntStream.range(0, cacheCount).mapToDouble(cache -> computeShare(second, cache)))
        .flatMapToDouble(shares -> shares)
        .toArray();
  }

  /** Returns the highest standard deviation of one cache's share over time. */
  private double computeShareDeviation() {
    double maxVariance = 0;
    for (int index = 0; index < cacheCount; index++) {
      int cache = index;
      double[] shares =
          listMeasuredSeconds().mapToDouble(second -> computeShare(second, cache)).toArray();
      double mean = Arrays.stream(shares).average().orElseThrow();
      double variance =
          Arrays.stream(shares).map(share -> Math.pow(share - mean, 2)).average().orElseThrow();
      maxVariance = Math.max(maxVariance, variance);
    }
    return Math.sqrt(maxVariance);
  }

  private void schedule(double timeMillis, Runnable action) {
    events.add(new Event(timeMillis, eventCount++, action));
  }
}
