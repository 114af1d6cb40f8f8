package dev.piton.sim.history;

/** The counters of a {@link HistoryRecord.Sample} that several classes name. */
public final class Counters {
  public static final String CPU_SECONDS = "cpu_seconds";
  public static final String OBJECT_HITS = "object_hits";
  public static final String OBJECT_MISSES = "object_misses";
  public static final String UPSTREAM_REQUESTS = "upstream_requests";
  public static final String RESPONSE_BYTES = "response_bytes";
  public static final String UPSTREAM_BYTES = "upstream_bytes";
  public static final String UPSTREAM_OBJECTS = "upstream_objects";
  public static final String CROSS_REGION_BYTES = "cross_region_bytes";
  public static final String GC_PAUSE_MILLIS = "gc_pause_ms";

  private Counters() {}
}
