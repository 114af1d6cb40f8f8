package dev.piton.sim.bench;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Tip;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.run.Tasks;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Lands through the SDK. Each writer has its own connection, and builds on its last changeset. */
final class PitonLandTarget implements LandTarget {
  private static final String AUTHOR = "Benchmark <benchmark@example.com>";
  private static final int PAGE_SIZE = 1000;

  private final HttpTransport transport = new HttpTransport(null);
  private final List<PitonClient> clients;
  private final ChangesetId[] bases;
  private final long startSequence;

  PitonLandTarget(String urls, String token, int writerCount) throws InterruptedException {
    clients =
        Stream.generate(() -> new PitonClient(ClientOptions.of(urls, token), transport))
            .limit(writerCount)
            .toList();
    Tip tip = Tasks.retryTransient(clients.getFirst()::readMain);
    startSequence = tip.sequence();
    bases = new ChangesetId[writerCount];
    Arrays.fill(bases, tip.changeset());
  }

  @Override
  public String landEdit(Edit edit, long deadlineNanos) throws IOException, InterruptedException {
    PitonClient client = clients.get(edit.writerIndex());
    FileEdit file =
        new FileEdit.Write(
            RepositoryPath.of(edit.path()), new FileEdit.Inline(edit.content()), null, null);
    LandRequest request =
        new LandRequest.OfChange(
            edit.key(), Change.of(bases[edit.writerIndex()], AUTHOR, edit.key(), List.of(file)));
    // A retry under the same key lands at most once. Its delay counts against the rate.
    LandResult result =
        Tasks.retryTransient(() -> {
          LandResult attempt = client.land(client.getCaller(), request);
          if (attempt instanceof LandResult.Unknown) {
            throw PitonException.unavailable(
                "idempotency_key=" + edit.key() + " has an unknown outcome");
          }
          return attempt;
        });
    if (!(result instanceof LandResult.Landed landed)) {
      throw new IOException(
          "path=" + edit.path() + " has one writer, but its land had result=" + result);
    }
    bases[edit.writerIndex()] = landed.changeset();
    return formatReceipt(landed.sequence(), landed.changeset());
  }

  @Override
  public void visitReceipts(Consumer<String> visitor) throws InterruptedException {
    PitonClient client = clients.getFirst();
    for (long through = Tasks.retryTransient(client::readMain).sequence();
        through > startSequence;
        through -= PAGE_SIZE) {
      HistoryQuery query =
          new HistoryQuery(
              List.of(RepositoryPath.ROOT),
              Math.max(startSequence, through - PAGE_SIZE),
              through,
              true,
              PAGE_SIZE);
      for (HistoryEntry entry : Tasks.retryTransient(() -> client.readHistory(query))) {
        visitor.accept(formatReceipt(entry.sequence(), entry.changeset()));
      }
    }
  }

  @Override
  public long digestDirectory(String path) throws IOException, InterruptedException {
    return ColdHostBenchmark.digestCheckout(clients.getFirst(), List.of(path));
  }

  private static String formatReceipt(long sequence, ChangesetId changeset) {
    return sequence + " " + changeset;
  }

  @Override
  public void close() {
    clients.forEach(PitonClient::close);
    transport.close();
  }
}
