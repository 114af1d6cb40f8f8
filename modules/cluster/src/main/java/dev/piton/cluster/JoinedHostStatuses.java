package dev.piton.cluster;

import dev.piton.api.HostService;
import dev.piton.config.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Merges the lists of joined hosts that the region caches keep. */
final class JoinedHostStatuses {
  private record Key(String name, String subject) {}

  private record Report(JsonNode host, int region) {
    long getAgeMillis() {
      return host.path("age_millis").asLong();
    }
  }

  private JoinedHostStatuses() {}

  /** {@code statuses} are responses of {@code GET /v1/status}. A host's newest report decides. */
  static List<ClusterStatus.NodeStatus> listHosts(List<JsonNode> statuses) {
    Map<Key, Report> reports =
        new TreeMap<>(Comparator.comparing(Key::name).thenComparing(Key::subject));
    for (JsonNode status : statuses) {
      for (JsonNode host : status.path("joined_hosts")) {
        reports.merge(
            new Key(host.path("name").asString(), host.path("subject").asString()),
            new Report(host, status.path("region").asInt()),
            (first, second) -> first.getAgeMillis() <= second.getAgeMillis() ? first : second);
      }
    }
    return reports.values().stream()
        .map(JoinedHostStatuses::toStatus)
        .filter(host -> !host.state().equals(HostService.Report.LEFT))
        .toList();
  }

  private static ClusterStatus.NodeStatus toStatus(Report report) {
    JsonNode host = report.host();
    return new ClusterStatus.NodeStatus(
        host.path("name").asString(),
        Role.HOST.getWireName(),
        report.region(),
        host.path("state").asString(),
        null,
        "joined:" + host.path("subject").asString(),
        false,
        host.path("sequence").asLong(),
        host.path("release").asString(),
        List.of());
  }
}
