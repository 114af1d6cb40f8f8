package dev.piton.server.backup;

import dev.piton.client.PitonClient;
import dev.piton.model.PitonException;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import dev.piton.store.PackStatus;
import dev.piton.store.Store;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/compact}: the named store seals its history and frees the space. Thread-safe. */
public final class CompactionEndpoint {
  private static final String PATH = "/v1/compact";

  /**
   * @param name null for the store that receives the request
   * @param sequence null for the tip
   */
  record Request(@Nullable String name, @Nullable Long sequence) {}

  /**
   * One line of the response.
   *
   * @param error why the compaction failed, in the last line only
   */
  public record Report(
      String store,
      long sealedSequence,
      long packBytes,
      long evictedBytes,
      boolean isDone,
      @Nullable String error) {}

  private CompactionEndpoint() {}

  /** Compacts one store through {@code sequence}, and returns the last line. */
  public static Report compactStore(
      PitonClient client, String storeName, long sequence, Consumer<Report> progressSink)
      throws IOException {
    return ProgressLines.readLastLine(
        client.openStream(client.getCaller(), PATH, new Request(storeName, sequence)),
        storeName,
        Report.class,
        Report::isDone,
        progressSink);
  }

  public static Route createStoreRoute(
      Store store, String storeName, Function<String, PitonClient> peers) {
    return Route.ofPost(
        PATH,
        RequestClass.BULK,
        exchange -> {
          Request request = exchange.readAdminBody(Request.class);
          if (request.name() == null || request.name().equals(storeName)) {
            compactLocalStore(store, storeName, request, exchange);
          } else {
            relayRequest(peers.apply(request.name()), request, exchange);
          }
        });
  }

  public static Route createCacheRoute(PitonClient upstream) {
    return Route.ofPost(
        PATH,
        RequestClass.BULK,
        exchange -> relayRequest(upstream, exchange.readAdminBody(Request.class), exchange));
  }

  private static void relayRequest(PitonClient node, Request request, Exchange exchange)
      throws IOException {
    StreamRelay.relayResponse(node, PATH, request, exchange, ProgressLines.CONTENT_TYPE);
  }

  private static void compactLocalStore(
      Store store, String storeName, Request request, Exchange exchange) throws IOException {
    long sequence = request.sequence() != null ? request.sequence() : store.readMain().sequence();
    CompletableFuture<Void> task = store.getPacks().startCompaction(exchange.getCaller(), sequence);
    OutputStream output =
        ProgressLines.writeUntilDone(
            exchange, task, () -> createReport(store, storeName, false, null));
    String error = task.isCompletedExceptionally() ? describeFailure(task.exceptionNow()) : null;
    exchange.setOutcome(error == null ? "compacted through sequence=" + sequence : error);
    ProgressLines.writeLine(output, createReport(store, storeName, true, error));
  }

  private static String describeFailure(Throwable failure) {
    return failure instanceof PitonException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  private static Report createReport(
      Store store, String storeName, boolean isDone, @Nullable String error) {
    PackStatus status = store.getPacks().getStatus();
    return new Report(
        storeName,
        status.sealedSequence(),
        status.sizeBytes(),
        status.evictedBytes(),
        isDone,
        error);
  }
}
