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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a node's status and metrics from its loopback listener. */
public record NodeMonitor(URI url, String token) {
  private static final int TIMEOUT_MILLIS = 900;
  private static final Pattern SERIES =
      Pattern.compile("(piton_\\w+_total)\\{(?:.*\\b(?:result|source)=\"(\\w+)\")?.* (\\S+)");

  /**
   * By metric name, optionally followed by its result or source label. Other labels are summed
   * over.
   */
  private static final Map<String, String> COUNTER_BY_METRIC =
      Map.ofEntries(
          Map.entry("piton_cpu_seconds_total", Counters.CPU_SECONDS),
          Map.entry("piton_requests_total", "requests"),
          Map.entry("piton_shed_requests_total", "shed_requests"),
          Map.entry("piton_response_bytes_total", Counters.RESPONSE_BYTES),
          Map.entry("piton_upstream_bytes_total", Counters.UPSTREAM_BYTES),
          Map.entry("piton_cache_lookups_total/memory", Counters.OBJECT_HITS),
          Map.entry("piton_cache_lookups_total/disk", Counters.OBJECT_HITS),
          Map.entry("piton_cache_lookups_total/miss", Counters.OBJECT_MISSES),
          Map.entry("piton_upstream_requests_total", Counters.UPSTREAM_REQUESTS),
          Map.entry("piton_upstream_objects_total", Counters.UPSTREAM_OBJECTS),
          Map.entry("piton_mount_requests_total", "fuse_requests"),
          Map.entry("piton_land_batches_total", "land_batches"),
          Map.entry("piton_land_swaps_total", "land_swaps"),
          Map.entry("piton_store_fetched_objects_total", "fetched_objects"),
          Map.entry("piton_store_feed_objects_total", "feed_objects"));

  public boolean isLeader() {
    return readStatusFlag("leader");
  }

  public boolean isReady() {
    return readStatusFlag("ready");
  }

  private boolean readStatusFlag(String name) {
    try {
      return SimJson.MAPPER.readTree(readBody("/v1/status")).path(name).asBoolean(false);
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether the node responds, ready or not. */
  public boolean isListening() {
    try {
      return !readBody("/v1/status").isEmpty();
    } catch (IOException _) {
      return false;
    }
  }

  public Map<String, Double> readCounters() throws IOException {
    Map<String, Double> counters = new HashMap<>();
    for (String line : readBody("/metrics").lines().toList()) {
      Matcher series = SERIES.matcher(line);
      if (series.matches()) {
        String counter =
            COUNTER_BY_METRIC.getOrDefault(
                series.group(1) + "/" + series.group(2), COUNTER_BY_METRIC.get(series.group(1)));
        if (counter != null) {
          counters.merge(counter, Double.parseDouble(series.group(3)), Double::sum);
        }
      }
    }
    return counters;
  }

  /** Returns the first series of the metric {@code name}, or 0 without one. */
  public double readMetric(String name) throws IOException {
    return readBody("/metrics")
        .lines()
        .filter(line -> line.startsWith("piton_" + name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .findFirst()
        .orElse(0);
  }

  private String readBody(String path) throws IOException {
    try (InputStream body = openConnection(path, TIMEOUT_MILLIS).getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  HttpURLConnection openConnection(String path, int timeoutMillis) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) url.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    return connection;
  }
}
