package dev.piton.cli.dispatch;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/**
 * Explains an unknown command. Agents run what a message suggests, so it names only a likely typing
 * error or the equivalent of a Git command. picocli suggests any name with two letters in common.
 */
final class Suggestions {
  private static final String DISCARD = "To discard local changes, use piton discard PATH.";
  private static final String NO_BRANCHES =
      "There are no branches: piton commit stores a draft, and piton update --rev REV moves to one.";
  private static final String UPDATE = "To move to main's tip, use piton update.";
  private static final String NO_STAGING =
      "There is no staging step: change the files, and piton status lists the change.";
  private static final Map<String, String> GIT_EQUIVALENTS =
      Map.ofEntries(
          Map.entry("branch", NO_BRANCHES),
          Map.entry("clean", DISCARD),
          Map.entry("clone", "To create a workspace, use piton checkout DIR."),
          Map.entry("fetch", UPDATE),
          Map.entry("mv", NO_STAGING),
          Map.entry("pull", UPDATE),
          Map.entry("push", "piton commit stores a draft on the server; piton land changes main."),
          Map.entry("reset", DISCARD),
          Map.entry("rm", NO_STAGING),
          Map.entry("stash", NO_BRANCHES),
          Map.entry("switch", NO_BRANCHES));

  private Suggestions() {}

  static Optional<String> findGitEquivalent(String name) {
    return Optional.ofNullable(GIT_EQUIVALENTS.get(name));
  }

  static Optional<String> findSimilarName(String name, Collection<String> candidates) {
    int maxDistance = name.length() < 3 ? 0 : name.length() < 7 ? 1 : 2;
    return candidates.stream()
        .filter(candidate -> Math.abs(candidate.length() - name.length()) <= maxDistance)
        .min(Comparator.comparingInt(candidate -> measureDistance(name, candidate)))
        .filter(candidate -> measureDistance(name, candidate) <= maxDistance);
  }

  /** Counts insertions, deletions, substitutions and swaps of adjacent characters. */
  private static int measureDistance(String first, String second) {
    int[][] distances = new int[first.length() + 1][second.length() + 1];
    for (int row = 0; row <= first.length(); row++) {
      for (int column = 0; column <= second.length(); column++) {
        int distance = Math.max(row, column);
        if (row > 0 && column > 0) {
          int cost = first.charAt(row - 1) == second.charAt(column - 1) ? 0 : 1;
          distance = Math.min(distances[row - 1][column], distances[row][column - 1]) + 1;
          distance = Math.min(distance, distances[row - 1][column - 1] + cost);
        }
        if (row > 1
            && column > 1
            && first.charAt(row - 1) == second.charAt(column - 2)
            && first.charAt(row - 2) == second.charAt(column - 1)) {
          distance = Math.min(distance, distances[row - 2][column - 2] + 1);
        }
        distances[row][column] = distance;
      }
    }
    return distances[first.length()][second.length()];
  }
}
