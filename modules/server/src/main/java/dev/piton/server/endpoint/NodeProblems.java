package dev.piton.server.endpoint;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;

/**
 * The alerts of deploy/alerts.yml that one node's gauges decide, and that no other field of its
 * status shows. They are read from the gauges themselves, so the two cannot disagree.
 */
final class NodeProblems {
  private record Rule(String gaugeName, double threshold, String message) {}

  private static final List<Rule> RULES =
      List.of(
          new Rule(
              "rejected.host.subjects",
              0,
              "it rejects the expired or revoked tokens of joined hosts, for subject_count=%.0f; see its log"),
          new Rule("feed.lag", 1000, "its feed is %.0f changesets behind"),
          new Rule("bucket.unreachable", 0, "it cannot write and read the bucket; see its log"),
          new Rule(
              "bucket.stalled.seconds",
              10,
              "the backup to the bucket has not been current for %.0f s; see its log"),
          new Rule(
              "bucket.damaged.segments",
              0,
              "the bucket's older log has %.0f damaged or missing parts; see its log"),
          new Rule("packs.damaged.files", 0, "it has %.0f damaged packs; see its log"),
          new Rule("git.diverged", 0, "no majority of the stores confirms its Git ids"));

  private NodeProblems() {}

  static List<String> listProblems(MeterRegistry registry) {
    List<String> problems = new ArrayList<>();
    for (Rule rule : RULES) {
      double value = readGauge(registry, rule.gaugeName());
      if (value > rule.threshold()) {
        problems.add(rule.message().formatted(value));
      }
    }
    return problems;
  }

  /** It is this node's problem only while the stores have a leader, which it cannot know. */
  static boolean isIsolated(MeterRegistry registry) {
    return readGauge(registry, "upstream.isolated") > 0;
  }

  private static double readGauge(MeterRegistry registry, String name) {
    Gauge gauge = registry.find("piton." + name).gauge();
    return gauge == null ? 0 : gauge.value();
  }
}
