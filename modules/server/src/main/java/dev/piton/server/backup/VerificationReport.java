package dev.piton.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.client.PitonClient;
import dev.piton.client.protocol.Json;
import dev.piton.model.PitonException;
import dev.piton.store.storage.StorageVerifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One line of the response of {@code POST /v1/verify}.
 *
 * @param problems the first problems, in the last line only
 * @param summary present in the last line only
 */
public record VerificationReport(
    String store,
    long checkCount,
    List<String> problems,
    StorageVerifier.@Nullable Summary summary) {
  static final String PATH = "/v1/verify";

  /**
   * @param name null for the store that receives the request
   */
  record Request(@Nullable String name) {}

  public VerificationReport {
    problems = List.copyOf(problems);
  }

  /** Verifies one store and returns the last line. {@code progressSink} gets the check counts. */
  public static VerificationReport verifyStore(
      PitonClient client, String storeName, LongConsumer progressSink) throws IOException {
    return verifyStore(client, client.getCaller(), storeName, progressSink);
  }

  /** The same for a client without a token of its own. */
  public static VerificationReport verifyStore(
      PitonClient client, Caller caller, String storeName, LongConsumer progressSink)
      throws IOException {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                client.openStream(caller, PATH, new Request(storeName)), UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        VerificationReport report = Json.MAPPER.readValue(line, VerificationReport.class);
        if (report.summary() != null) {
          return report;
        }
        progressSink.accept(report.checkCount());
      }
    }
    throw PitonException.unavailable("the response of store=" + storeName + " ended early");
  }

  /**
   * Returns whether two of the last lines in {@code reports} have different digests at one index.
   */
  public static boolean haveDifferentStates(List<VerificationReport> reports) {
    return reports.stream()
        .map(report -> requireNonNull(report.summary()))
        .filter(summary -> summary.appliedIndex() != null)
        .collect(
            Collectors.groupingBy(
                summary -> requireNonNull(summary.appliedIndex()),
                Collectors.mapping(
                    summary -> requireNonNull(summary.stateDigest()), Collectors.toSet())))
        .values()
        .stream()
        .anyMatch(digests -> digests.size() > 1);
  }
}
