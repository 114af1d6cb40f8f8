package dev.piton.testing;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.git.CommitDerivation;
import dev.piton.api.git.GitArchive;
import dev.piton.api.git.GitRecords;
import dev.piton.api.git.GitTreeEditor;
import dev.piton.api.git.MainDerivation;
import dev.piton.api.git.ReplicaGitIndex;
import dev.piton.model.ChangesetId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The Git records of an {@link InMemoryRepository}, which each wait derives. Thread-safe. */
final class InMemoryGitReplica implements ReplicaGitIndex.Replica, GitRecords.Table {
  private final Repository repository;
  private final Supplier<List<ChangesetId>> drafts;
  private final GitTreeEditor editor = new GitTreeEditor(1 << 20);
  private final Map<ByteBuffer, byte[]> values = new ConcurrentHashMap<>();

  InMemoryGitReplica(Repository repository, Supplier<List<ChangesetId>> drafts) {
    this.repository = repository;
    this.drafts = drafts;
  }

  @Override
  public byte @Nullable [] readValue(byte[] key) {
    return values.get(ByteBuffer.wrap(key));
  }

  @Override
  public void writeValues(Map<ByteBuffer, byte[]> newValues) {
    values.putAll(newValues);
  }

  @Override
  public GitRecords openRecords() {
    return new GitRecords(this);
  }

  @Override
  public void awaitWrites() {}

  @Override
  public long getAppliedSequence() {
    return repository.readRecentTip().sequence();
  }

  @Override
  public synchronized boolean awaitMain(long sequence, Deadline deadline) {
    GitRecords records = openRecords();
    MainDerivation derivation = new MainDerivation(repository, records, editor, Runnable::run);
    while (records.readMainWatermark() < sequence) {
      derivation.deriveNextCommits(sequence);
    }
    records.flush();
    return true;
  }

  @Override
  public synchronized boolean awaitTrees(long sequence, Deadline deadline) {
    awaitMain(sequence, deadline);
    GitRecords records = openRecords();
    MainDerivation derivation = new MainDerivation(repository, records, editor, Runnable::run);
    while (records.readTreeWatermark() < sequence) {
      if (!derivation.indexNextTrees()) {
        throw new IllegalStateException("two derivations of a root differ");
      }
    }
    records.flush();
    return true;
  }

  @Override
  public boolean awaitDrafts(Deadline deadline) {
    new CommitDerivation(repository, openRecords()).deriveDrafts(drafts.get(), Runnable::run);
    return true;
  }

  @Override
  public synchronized void sealIds(GitRecords.Seal seal) {
    if (openRecords().findSeal() == null) {
      GitRecords.encodeSeal(seal, this::addValue);
    }
  }

  @Override
  public void addObjects(List<GitArchive.Entry> entries) {
    entries.forEach(entry -> GitRecords.encodeArchived(entry, this::addValue));
  }

  private void addValue(byte[] key, byte[] value) {
    values.putIfAbsent(ByteBuffer.wrap(key), value);
  }
}
