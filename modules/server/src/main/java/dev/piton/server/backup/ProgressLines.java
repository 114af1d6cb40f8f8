package dev.piton.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Deadline;
import dev.piton.client.protocol.Json;
import dev.piton.model.PitonException;
import dev.piton.server.http.Exchange;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The response to a long task of a store: a line of JSON each second, and then its result. */
final class ProgressLines {
  static final String CONTENT_TYPE = "application/x-ndjson";

  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private ProgressLines() {}

  /** Returns the response, for the last line. */
  static OutputStream writeUntilDone(Exchange exchange, Future<?> task, Supplier<Object> progress)
      throws IOException {
    OutputStream output = exchange.openResponse(CONTENT_TYPE);
    do {
      writeLine(output, progress.get());
    } while (!Deadline.after(INTERVAL).awaitCompletion(task));
    return output;
  }

  static void writeLine(OutputStream output, Object line) throws IOException {
    output.write(Json.MAPPER.writeValueAsBytes(line));
    output.write('\n');
    output.flush();
  }

  /** Closes {@code response}. {@code progressSink} gets the earlier lines. */
  static <T> T readLastLine(
      InputStream response,
      String storeName,
      Class<T> type,
      Predicate<T> isLast,
      Consumer<T> progressSink)
      throws IOException {
    try (BufferedReader reader = new BufferedReader(new InputStreamReader(response, UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        T value = Json.MAPPER.readValue(line, type);
        if (isLast.test(value)) {
          return value;
        }
        progressSink.accept(value);
      }
    }
    throw PitonException.unavailable("the response of store=" + storeName + " ended early");
  }
}
