package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;

import dev.piton.api.VisibilityPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The constants of one simulation. Region 0 has the stores and the central caches.
 *
 * @param paths by region, its minimum delays to and from region 0
 * @param hopJitterNanos the most that any message takes beyond its minimum
 * @param pathJitterNanos the most that a link between regions adds, and again each message on it
 * @param declarationErrorNanos by how much each declared round trip exceeds the true one
 * @param canPathsShorten whether the minimum delays may disappear for a time
 */
record Scenario(
    List<Path> paths,
    long hopJitterNanos,
    long pathJitterNanos,
    long declarationErrorNanos,
    boolean canPathsShorten,
    double lossProbability,
    long landIntervalNanos) {
  record Path(long upNanos, long downNanos) {}

  private static final Path LOCAL_PATH = new Path(0, 0);

  /** Two regions 80 ms from the stores, with 50 lands a second. */
  static Scenario createNominal() {
    Path path = new Path(convertMillis(40), convertMillis(40));
    return new Scenario(
        List.of(LOCAL_PATH, path, path),
        convertMillis(3),
        convertMillis(2),
        0,
        false,
        0,
        convertMillis(20));
  }

  static Scenario drawScenario(EventLoop loop) {
    boolean isSymmetric = loop.drawChance(0.5);
    List<Path> paths = new ArrayList<>(List.of(LOCAL_PATH));
    for (int region = 1; region <= 2; region++) {
      long roundTripNanos = convertMillis(loop.drawElement(List.of(4, 30, 80, 80, 200)));
      long upNanos = isSymmetric ? roundTripNanos / 2 : loop.drawUpTo(roundTripNanos);
      paths.add(new Path(upNanos, roundTripNanos - upNanos));
    }
    return new Scenario(
        paths,
        loop.drawElement(List.of(1_000L, 200_000L, convertMillis(3))),
        convertMillis(loop.drawElement(List.of(0, 0, 5, 30))),
        loop.drawChance(0.15) ? loop.drawUpTo(convertMillis(30)) : 0,
        loop.drawChance(0.25),
        loop.drawElement(List.of(0.0, 0.0, 0.02)),
        convertMillis(loop.drawElement(List.of(5, 20, 20, 200))));
  }

  boolean isDeclarationTrue() {
    return declarationErrorNanos == 0 && !canPathsShorten;
  }

  boolean isSymmetric() {
    return paths.stream().allMatch(path -> path.upNanos() == path.downNanos());
  }

  long getMinDelayNanos(int sourceRegion, int targetRegion) {
    return sourceRegion == targetRegion
        ? 0
        : paths.get(sourceRegion).upNanos() + paths.get(targetRegion).downNanos();
  }

  /** Returns the policy that an operator would configure for every remote region. */
  VisibilityPolicy createFullPolicy() {
    Map<Integer, Duration> roundTrips = new HashMap<>();
    for (int region = 1; region < paths.size(); region++) {
      roundTrips.put(region, Duration.ofNanos(getDeclaredNanos(region)));
    }
    if (roundTrips.isEmpty()) {
      return VisibilityPolicy.OFF;
    }
    Map<Integer, Long> nanos = new HashMap<>();
    roundTrips.forEach((region, roundTrip) -> nanos.put(region, roundTrip.toNanos()));
    return new VisibilityPolicy(
        Collections.max(nanos.values()) / 2 + Duration.ofMillis(80).toNanos(), nanos);
  }

  /** Any delay, any subset of the regions and any lower declaration must be safe too. */
  VisibilityPolicy drawPolicy(EventLoop loop) {
    if (loop.drawChance(0.3)) {
      return VisibilityPolicy.OFF;
    }
    if (loop.drawChance(0.5)) {
      return createFullPolicy();
    }
    int region = 1 + (int) loop.drawUpTo(paths.size() - 2);
    return new VisibilityPolicy(
        loop.drawUpTo(convertMillis(300)), Map.of(region, loop.drawUpTo(getDeclaredNanos(region))));
  }

  /** A declaration must hold on the slowest clock. */
  private long getDeclaredNanos(int region) {
    long roundTripNanos = paths.get(region).upNanos() + paths.get(region).downNanos();
    return roundTripNanos - roundTripNanos / 2000 + declarationErrorNanos;
  }
}
