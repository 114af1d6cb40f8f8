package dev.piton.server.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piton.api.Caller;
import dev.piton.client.PitonClient;
import dev.piton.model.PitonException;
import dev.piton.store.storage.StorageVerifier;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One line of the response of {@code POST /v1/verify}.
 *
 * @param problems the first problems, in the last line only
 * @param summary null except in the last line
 * @param error why the verification could not finish, in a last line without a summary
 */
public record VerificationReport(
    String store,
    long checkCount,
    List<String> problems,
    StorageVerifier.@Nullable Summary summary,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String error) {
  static final String PATH = "/v1/verify";

  /**
   * @param name null for the store that receives the request
   * @param routine whether to skip the content of the packs. Release 0.6.0 rejects this field
   */
  record Request(
      @Nullable String name,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean routine) {}

  public VerificationReport {
    problems = List.copyOf(problems);
  }

  /** Verifies one store and returns the last line. {@code progressSink} gets the check counts. */
  public static VerificationReport verifyStore(
      PitonClient client,
      Caller caller,
      String storeName,
      boolean isRoutine,
      LongConsumer progressSink)
      throws IOException {
    VerificationReport last =
        ProgressLines.readLastLine(
            client.openStream(caller, PATH, new Request(storeName, isRoutine ? true : null)),
            storeName,
            VerificationReport.class,
            report -> report.summary() != null || report.error() != null,
            report -> progressSink.accept(report.checkCount()));
    if (last.error() != null) {
      throw PitonException.unavailable(last.error());
    }
    return last;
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
