package dev.piton.store;

import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.git.GitArchive;
import dev.piton.api.git.GitRecords;
import dev.piton.api.git.ReplicaGitIndex;
import dev.piton.model.Codec;
import dev.piton.model.PitonException;
import dev.piton.store.entry.ArchiveGitObjectsCommand;
import dev.piton.store.entry.SealGitIdsCommand;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.replication.LeaderRouter;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.Storage;
import java.util.List;

/** What the Git index needs of a store. Thread-safe. */
record GitReplica(
    Storage storage,
    LogClient logClient,
    LeaderRouter router,
    GitFollower follower,
    GitIdComparison comparison)
    implements ReplicaGitIndex.Replica {
  /** Not a write in the sense of a token's scope: the first read of a commit id causes it. */
  private static final ServiceMethod<Boolean, Boolean> SEAL_IDS =
      new ServiceMethod<>("git.seal-ids", ServiceCall.Kind.LOOKUP, Codec.NONE, Codec.NONE);

  void addHandlers(ServiceRegistry registry) {
    registry.addHandler(
        SEAL_IDS,
        (_, _) -> {
          sealIds(new GitRecords.Seal(null));
          return true;
        });
  }

  @Override
  public GitRecords openRecords() {
    logClient.requireClusterVersion(ClusterVersion.V7, "a Git id");
    if (isDiverged()) {
      throw PitonException.unavailable(
          "this store's Git ids are not confirmed, and differ from another derivation; see its log");
    }
    return storage.getGit().openRecords();
  }

  boolean isDiverged() {
    return comparison.isDiverged() || follower.isInconsistent();
  }

  @Override
  public void awaitWrites() {
    logClient.awaitReadIndex();
  }

  @Override
  public boolean awaitMain(long sequence, Deadline deadline) {
    return follower.awaitProgress(() -> openRecords().readMainWatermark() >= sequence, deadline);
  }

  @Override
  public boolean awaitTrees(long sequence, Deadline deadline) {
    return follower.awaitTrees(sequence, deadline);
  }

  @Override
  public long getAppliedSequence() {
    return logClient.getTip().sequence();
  }

  @Override
  public boolean awaitDrafts(Deadline deadline) {
    return follower.awaitDrafts(storage.getMain().readAppliedIndex(), deadline);
  }

  /** An anchor arrives as a write, and so only on the leader. */
  @Override
  public void sealIds(GitRecords.Seal seal) {
    if (openRecords().findSeal() != null) {
      return;
    }
    if (seal.anchor() != null) {
      commitEntry(new SealGitIdsCommand(seal));
      return;
    }
    router.routeRepeatable(
        () -> commitEntry(new SealGitIdsCommand(seal)),
        leader -> SEAL_IDS.call(leader, true),
        Deadline.after(LogClient.COMMIT_TIMEOUT));
    awaitWrites();
  }

  @Override
  public void addObjects(List<GitArchive.Entry> entries) {
    commitEntry(new ArchiveGitObjectsCommand(entries));
  }

  private boolean commitEntry(StoreCommand entry) {
    LogClient.awaitApplied(logClient.proposeEntry(entry, null), LogClient.COMMIT_TIMEOUT);
    return true;
  }
}
