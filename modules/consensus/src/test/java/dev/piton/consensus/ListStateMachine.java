package dev.piton.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A list of lines. Reusing the instance after a restart models persistent state. Thread-safe. */
final class ListStateMachine implements ReplicatedStateMachine {
  static final String FAILING_VALUE = "fail to apply";
  static final String DAMAGED_CONTENT = "damaged";

  final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  final List<Object> attachments = new CopyOnWriteArrayList<>();
  volatile int minPeerRelease;
  volatile long leaderTerm;
  volatile int loadCount;

  /** If set, every snapshot links this file, as a checkpoint links a table file. */
  volatile Path tableFile;

  /** Every save waits for it. */
  volatile CompletableFuture<Void> savePermission = CompletableFuture.completedFuture(null);

  volatile boolean saveStarted;

  /** Every load waits for it. */
  volatile CompletableFuture<Void> loadPermission = CompletableFuture.completedFuture(null);

  /** Every apply waits for it. */
  volatile CompletableFuture<Void> applyPermission = CompletableFuture.completedFuture(null);

  private final List<String> values = new ArrayList<>();
  private long appliedIndex;
  private final StateHistory history = new StateHistory();

  @Override
  public StateHistory getStateHistory() {
    return history;
  }

  @Override
  public void verifySnapshotFile(String name, Path file) throws IOException {
    if (Files.size(file) == DAMAGED_CONTENT.length()
        && Files.readString(file).equals(DAMAGED_CONTENT)) {
      throw new CorruptLogException("file=" + file + " is damaged");
    }
  }

  @Override
  public int getMinPeerRelease() {
    return minPeerRelease;
  }

  synchronized void loseLastValue() {
    values.removeLast();
  }

  synchronized List<String> getValues() {
    return List.copyOf(values);
  }

  @Override
  public synchronized long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public void applyEntries(List<CommittedEntry> entries) throws IOException {
    applyPermission.join();
    appendValues(entries);
  }

  private synchronized void appendValues(List<CommittedEntry> entries) throws IOException {
    for (CommittedEntry entry : entries) {
      String value = new String(entry.data(), UTF_8);
      if (entry.index() <= appliedIndex || value.equals(FAILING_VALUE)) {
        throw new IOException("cannot apply index=" + entry.index() + " after " + appliedIndex);
      }
      values.add(value);
      appliedIndex = entry.index();
      history.recordState(appliedIndex, Integer.toString(values.hashCode()));
      if (entry.attachment() != null) {
        attachments.add(entry.attachment());
      }
    }
  }

  @Override
  public void onLeaderStart(long term) {
    leaderTerm = term;
  }

  @Override
  public void onLeaderStop() {
    leaderTerm = 0;
  }

  @Override
  public void saveSnapshot(Path directory) throws IOException {
    saveStarted = true;
    savePermission.join();
    List<String> lines;
    synchronized (this) {
      lines = new ArrayList<>(values);
      lines.add(Long.toString(appliedIndex));
    }
    Files.write(Files.createDirectory(directory).resolve("values"), lines);
    if (tableFile != null) {
      Files.createLink(directory.resolve("table"), tableFile);
    }
  }

  @Override
  public synchronized void loadSnapshot(Path directory) throws IOException {
    loadPermission.join();
    values.clear();
    values.addAll(Files.readAllLines(directory.resolve("values")));
    appliedIndex = Long.parseLong(values.removeLast());
    loadCount++;
    history.resetState(appliedIndex, Integer.toString(values.hashCode()));
  }

  @Override
  public void onFatalError(Throwable cause) {
    fatalError.complete(cause);
  }
}
