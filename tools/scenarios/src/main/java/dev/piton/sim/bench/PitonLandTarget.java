package dev.piton.sim.bench;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Tip;
import dev.piton.client.PitonClient;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.model.TreeValue;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.run.Tasks;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lands through the SDK. Each writer has its own connection, and builds on its last changeset. A
 * receipt covers the sequence, the changeset's id, the key, and each file's path and blob id.
 */
final class PitonLandTarget implements LandTarget {
  private static final String AUTHOR = "Benchmark <benchmark@example.com>";
  private static final int VERIFIER_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 24);

  private final StoreClients stores;
  private final String keyPrefix;
  private final List<PitonClient> clients;
  private final ChangesetId[] bases;
  private final long startSequence;

  /** Every key of this target, and no other message on main, starts with {@code keyPrefix}. */
  PitonLandTarget(StoreClients stores, String keyPrefix, int writerCount)
      throws InterruptedException {
    this.stores = stores;
    this.keyPrefix = keyPrefix;
    clients = stores.openWriters(writerCount);
    Tip tip = readMain();
    startSequence = tip.sequence();
    bases = new ChangesetId[writerCount];
    Arrays.fill(bases, tip.changeset());
  }

  static FileEdit createWrite(String path, byte[] content) {
    return new FileEdit.Write(RepositoryPath.of(path), new FileEdit.Inline(content), null, null);
  }

  /** Returns a change of inline writes, whose message is also its idempotency key. */
  static Change createChange(ChangesetId base, String key, List<FileEdit> files) {
    return Change.of(base, AUTHOR, key, files);
  }

  Tip readMain() throws InterruptedException {
    return Tasks.retryTransient(clients.getFirst()::readMain);
  }

  @Override
  public String landEdit(Edit edit, long deadlineNanos) throws IOException, InterruptedException {
    Change change =
        createChange(
            bases[edit.writerIndex()],
            edit.key(),
            List.of(createWrite(edit.path(), edit.content())));
    LandResult.Landed landed = landWithoutConflict(edit.writerIndex(), change);
    bases[edit.writerIndex()] = landed.changeset();
    return formatReceipt(change, landed);
  }

  LandResult.Landed landWithoutConflict(int writerIndex, Change change)
      throws IOException, InterruptedException {
    LandResult result = landChange(writerIndex, change);
    if (result instanceof LandResult.Landed landed) {
      return landed;
    }
    throw new IOException(
        "idempotency_key=" + change.message() + " has no competitor, but had result=" + result);
  }

  /** Repeats {@code change} under its key until it has landed or has a conflict. */
  LandResult landChange(int writerIndex, Change change) throws InterruptedException {
    PitonClient client = clients.get(writerIndex);
    LandRequest request = new LandRequest.OfChange(change.message(), change);
    return Tasks.retryTransient(() -> {
      LandResult attempt = client.land(client.getCaller(), request);
      if (attempt instanceof LandResult.Unknown) {
        throw PitonException.unavailable(
            "idempotency_key=" + change.message() + " has an unknown outcome");
      }
      return attempt;
    });
  }

  @Override
  public void visitReceipts(Consumer<String> visitor) throws InterruptedException {
    MainVerifier.verifyMain(
        stores.openReaders(VERIFIER_COUNT),
        startSequence,
        stores.getShard(),
        (id, changeset, files) -> {
          if (changeset.description().message() instanceof Text.Inline(String key)
              && key.startsWith(keyPrefix)) {
            visitor.accept(formatReceipt(changeset.getLandedSequence(), id, key, hashFiles(files)));
          }
        });
  }

  @Override
  public long digestDirectory(String path) throws IOException, InterruptedException {
    return ColdHostBenchmark.digestCheckout(
        clients.getFirst(), List.of(path), readMain().changeset());
  }

  static String formatReceipt(Change change, LandResult.Landed landed) {
    return formatReceipt(
        landed.sequence(), landed.changeset(), change.message(), hashFiles(change));
  }

  static long hashFiles(List<FileChange> files) {
    return files.stream().mapToLong(PitonLandTarget::hashFile).sum();
  }

  /** Equals the hash of the files that {@code change}, which has only inline writes, stores. */
  static long hashFiles(Change change) {
    long fileSum = 0;
    for (FileEdit file : change.files()) {
      byte[] content = ((FileEdit.Inline) ((FileEdit.Write) file).content()).bytes();
      fileSum += hashFile(file.path(), new BlobId(Digest.compute(content)));
    }
    return fileSum;
  }

  private static String formatReceipt(long sequence, ChangesetId id, String key, long fileSum) {
    return sequence + " " + id + " " + key + " " + fileSum;
  }

  private static long hashFile(FileChange file) {
    return file.value() instanceof TreeValue.File value
        ? hashFile(file.path(), value.blob().id())
        : ContentDigest.hashText(file.path().toString());
  }

  private static long hashFile(RepositoryPath path, BlobId id) {
    return ContentDigest.hashFile(path.toString(), ContentDigest.Mode.FILE, id.digest().word0());
  }

  @Override
  public void close() {
    clients.forEach(PitonClient::close);
  }
}
