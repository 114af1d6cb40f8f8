package dev.piton.systemtests.review;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.client.PitonClient;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Measures drafts on the cluster at PITON_URL, with an admin token in PITON_TOKEN.
 * PITON_WRITER_TOKENS may list tokens of the subjects agent0 to agent19, which then create the
 * drafts. Run it as a source file on a distribution's jars, with one of these:
 *
 * <ul>
 *   <li>{@code changes COUNT}: lands changes
 *   <li>{@code drafts COUNT LANDED_PERCENT}: creates drafts, and lands a share of them
 *   <li>{@code pages}: times pages of the drafts that the previous mode created. For the queries of
 *       a rare subject, first create a few drafts without PITON_WRITER_TOKENS
 * </ul>
 */
final class DraftBenchmark {
  private static final int WRITER_COUNT = 128;
  private static final int SAMPLE_COUNT = 200;

  private DraftBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (PitonClient client =
        PitonClient.connect(System.getenv("PITON_URL"), System.getenv("PITON_TOKEN"))) {
      switch (arguments[0]) {
        case "changes" -> runWriters(client, Integer.parseInt(arguments[1]), -1);
        case "drafts" ->
            runWriters(client, Integer.parseInt(arguments[1]), Double.parseDouble(arguments[2]));
        default -> measurePages(client);
      }
    }
  }

  /**
   * Reports the rate after the first quarter. A negative {@code landedPercent} lands plain changes.
   */
  private static void runWriters(PitonClient client, int count, double landedPercent)
      throws Exception {
    List<Caller> callers =
        Stream.of(
                System.getenv()
                    .getOrDefault("PITON_WRITER_TOKENS", System.getenv("PITON_TOKEN"))
                    .split(",", -1))
            .map(Caller::ofToken)
            .toList();
    ChangesetId tip = client.readMain().changeset();
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicLong startNanos = new AtomicLong();
    List<Callable<Void>> writers = new ArrayList<>();
    for (int writerIndex = 0; writerIndex < WRITER_COUNT; writerIndex++) {
      Random random = new Random(writerIndex);
      String name = "writer" + writerIndex;
      writers.add(() -> {
        ChangesetId base = tip;
        for (int index = nextIndex.getAndIncrement();
            index < count;
            index = nextIndex.getAndIncrement()) {
          if (index == count / 4) {
            startNanos.set(System.nanoTime());
          }
          String key = UUID.randomUUID().toString();
          String path =
              "team%d/service%d/src/main/%s/File%d"
                  .formatted(
                      pickSkewed(random, 20), pickSkewed(random, 20), name, random.nextInt(4));
          Change change =
              Change.of(base, name, "Edit " + path, List.of(FileEdit.writeText(path, key)));
          Caller caller = callers.get(pickSkewed(random, callers.size()));
          LandRequest request =
              landedPercent < 0
                  ? new LandRequest.OfChange(key, change)
                  : new LandRequest.OfDraft(
                      key, sendWithRetries(() -> client.createDraft(caller, change)));
          if (landedPercent < 0 || random.nextDouble(100) < landedPercent) {
            base = sendWithRetries(() -> landRequest(client, request));
          }
        }
        return null;
      });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> writer : executor.invokeAll(writers)) {
        writer.get();
      }
    }
    System.out.printf("%.0f per second%n", 0.75e9 * count / (System.nanoTime() - startNanos.get()));
  }

  private static ChangesetId landRequest(PitonClient client, LandRequest request) {
    return switch (client.land(client.getCaller(), request)) {
      case LandResult.Landed landed -> landed.changeset();
      case LandResult.Unknown unknown -> throw PitonException.unavailable(unknown.reason());
      case LandResult.Conflict conflict -> throw new IllegalStateException(conflict.toString());
    };
  }

  private static ChangesetId sendWithRetries(Supplier<ChangesetId> request) {
    while (true) {
      try {
        return request.get();
      } catch (PitonException e) {
        if (!e.getCode().isTransient()) {
          throw e;
        }
      }
    }
  }

  private static void measurePages(PitonClient client) {
    String allServices =
        IntStream.range(0, 400)
            .mapToObj(index -> "&path=team%d/service%d".formatted(index / 20, index % 20))
            .collect(Collectors.joining());
    for (String query :
        List.of(
            "state=open",
            "state=landed",
            "state=abandoned",
            "subject=agent0",
            "subject=agent0&state=landed",
            "path=team0",
            "path=team0&state=landed",
            "path=team19/service19&state=landed",
            "path=team0&subject=admin&state=landed",
            "path=team19&subject=agent19&state=landed",
            "path=team3&path=team7&subject=agent5",
            "path=team0&subject=agent0&state=superseded",
            "state=landed" + allServices,
            "state=open" + allServices,
            "state=landed&limit=1000")) {
      long[] nanos = new long[SAMPLE_COUNT];
      long firstNanos = 0;
      long draftCount = 0;
      String cursor = "";
      for (int index = -SAMPLE_COUNT; index < SAMPLE_COUNT; index++) {
        long start = System.nanoTime();
        JsonNode page = client.getJson("/v1/drafts?" + query + cursor, JsonNode.class);
        if (index == -SAMPLE_COUNT) {
          firstNanos = System.nanoTime() - start;
        } else if (index >= 0) {
          nanos[index] = System.nanoTime() - start;
          draftCount += page.get("drafts").size();
        }
        cursor = page.get("next").isNull() ? "" : "&cursor=" + page.get("next").asString();
      }
      Arrays.sort(nanos);
      System.out.printf(
          "%.45s: %d drafts a page, first %.0f, p50 %.1f, p99 %.1f, max %.1f ms%n",
          query,
          draftCount / SAMPLE_COUNT,
          firstNanos / 1e6,
          nanos[SAMPLE_COUNT / 2] / 1e6,
          nanos[SAMPLE_COUNT * 99 / 100 - 1] / 1e6,
          nanos[SAMPLE_COUNT - 1] / 1e6);
    }
  }

  /** Returns 0 far more often than {@code bound - 1}. */
  private static int pickSkewed(Random random, int bound) {
    return (int) (bound * Math.pow(random.nextDouble(), 3));
  }
}
