package dev.piton.config;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The regions of a set of voters, and the failures that they survive.
 *
 * @param regions one element for each voter
 */
public record StoreLayout(List<Integer> regions) {
  /** The region of every voter that the configuration no longer lists. */
  private static final int UNKNOWN_REGION = -1;

  public static final StoreLayout EMPTY = new StoreLayout(List.of());

  public StoreLayout {
    regions = List.copyOf(regions);
  }

  public static StoreLayout of(Collection<String> voterNames, Map<String, Integer> regionsByStore) {
    return new StoreLayout(
        voterNames.stream()
            .map(name -> regionsByStore.getOrDefault(name, UNKNOWN_REGION))
            .toList());
  }

  /** Returns the region whose stores alone can acknowledge a land. */
  private Optional<Integer> findMajorityRegion() {
    return listRegions().stream().filter(region -> isQuorum(countVoters(region))).findFirst();
  }

  /** Returns why a change from {@code previous} needs the operator's consent, or empty. */
  public Optional<String> findRegression(StoreLayout previous) {
    return findMajorityRegion()
        .filter(_ -> previous.findMajorityRegion().isEmpty())
        .map(region ->
            "%s would have %d of %d voters, so its loss could lose acknowledged lands. Place the stores as 2+2+1 or 3+3+3, or pass --allow-region-majority"
                .formatted(formatRegions(List.of(region)), countVoters(region), regions.size()));
  }

  public boolean spansRegions() {
    return listRegions().size() > 1;
  }

  /** As {@link #describeTolerance()}, for jobs that reach the stores through central caches. */
  public String describeTolerance(Collection<Integer> centralRegions) {
    Set<Integer> distinctRegions = Set.copyOf(centralRegions);
    return spansRegions() && distinctRegions.size() == 1
        ? "%s But every central cache is in %s, whose loss cuts the caches of all regions off from main."
            .formatted(describeTolerance(), formatRegions(distinctRegions))
        : describeTolerance();
  }

  /** Returns a few sentences for an operator. */
  public String describeTolerance() {
    int storeLossCount = (regions.size() - 1) / 2;
    String counts =
        listRegions().stream().map(region -> "" + countVoters(region)).collect(joining("+"));
    String summary =
        "Voters: %s in %s. Main survives the loss of %s"
            .formatted(
                counts,
                formatRegions(listRegions()),
                switch (storeLossCount) {
                  case 0 -> "no store";
                  case 1 -> "any one store";
                  default -> "any " + storeLossCount + " stores";
                });
    Optional<Integer> majority = findMajorityRegion();
    if (majority.isPresent()) {
      return "%s. The loss of %s stops main, and can lose the lands since the last backup."
          .formatted(summary, formatRegions(List.of(majority.get())));
    }
    List<Integer> essential = listRegionsWhoseLossStopsMain(0);
    if (!essential.isEmpty()) {
      return "%s. The loss of %s stops main, but loses no acknowledged land."
          .formatted(summary, formatAlternatives(essential));
    }
    // A restarted store counts only once a quorum of other stores has confirmed its state.
    List<Integer> fragile = listRegionsWhoseLossStopsMain(1);
    return fragile.isEmpty()
        ? summary + ", or of any one region and one more store."
        : "%s, or of any one region. While %s is down, restart no other store."
            .formatted(summary, formatAlternatives(fragile));
  }

  private List<Integer> listRegionsWhoseLossStopsMain(int otherLossCount) {
    return listRegions().stream()
        .filter(region -> !isQuorum(regions.size() - countVoters(region) - otherLossCount))
        .toList();
  }

  private Collection<Integer> listRegions() {
    return new TreeSet<>(regions);
  }

  private int countVoters(int region) {
    return Collections.frequency(regions, region);
  }

  private boolean isQuorum(int voterCount) {
    return voterCount > regions.size() / 2;
  }

  private static String formatAlternatives(Collection<Integer> numbers) {
    return formatRegions(numbers).replace("regions", "region").replace(" and ", " or ");
  }

  private static String formatRegions(Collection<Integer> numbers) {
    String names =
        numbers.stream()
            .map(region -> region == UNKNOWN_REGION ? "unknown" : region.toString())
            .collect(joining(", "));
    return (numbers.size() == 1 ? "region " : "regions ")
        + names.replaceFirst(", (\\w+)$", " and $1");
  }
}
