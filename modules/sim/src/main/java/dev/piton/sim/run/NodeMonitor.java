package dev.piton.sim.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.sim.SimJson;
import dev.piton.sim.history.Counters;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;

/** Reads a node's status and metrics from its loopback listener. */
public record NodeMonitor(URI url, String token) {
  private static final int TIMEOUT_MILLIS = 900;

  /** Prefixes of Prometheus lines. A counter is the sum of the lines that match. */
  private static final Map<String, String> COUNTER_BY_METRIC =
      Map.ofEntries(
          Map.entry("piton_cpu_seconds_total", Counters.CPU_SECONDS),
          Map.entry("piton_requests_total", "requests"),
          Map.entry("piton_shed_requests_total", "shed_requests"),
          Map.entry("piton_response_bytes_total", "response_bytes"),
          Map.entry("piton_cache_lookups_total{result=\"memory", Counters.OBJECT_HITS),
          Map.entry("piton_cache_lookups_total{result=\"disk", Counters.OBJECT_HITS),
          Map.entry("piton_cache_lookups_total{result=\"miss", Counters.OBJECT_MISSES),
          Map.entry("piton_upstream_requests_total", Counters.UPSTREAM_REQUESTS),
          Map.entry("piton_upstream_objects_total", Counters.UPSTREAM_OBJECTS),
          Map.entry("piton_land_batches_total", "land_batches"),
          Map.entry("piton_land_swaps_total", "land_swaps"),
          Map.entry("piton_store_fetched_objects_total", "fetched_objects"),
          Map.entry("piton_store_feed_objects_total", "feed_objects"));

  public boolean isLeader() {
    try {
      return SimJson.MAPPER.readTree(get("/v1/status")).path("leader").asBoolean(false);
    } catch (IOException _) {
      return false;
    }
  }

  public Map<String, Double> readCounters() throws IOException {
    Map<String, Double> counters = new HashMap<>();
    get("/metrics")
        .lines()
        .forEach(line ->
            COUNTER_BY_METRIC.forEach((metric, counter) -> {
              if (line.startsWith(metric)) {
                counters.merge(
                    counter,
                    Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)),
                    Double::sum);
              }
            }));
    return counters;
  }

  private String get(String path) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) url.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try (InputStream body = connection.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
