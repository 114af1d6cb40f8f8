package dev.piton.query.read;

import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.TreeId;
import org.jspecify.annotations.Nullable;

/** A resolved revision. {@code sequence} is null for a draft. */
public record Snapshot(ChangesetId changeset, @Nullable Long sequence, TreeId root) {
  public static Snapshot resolveRevision(Repository repository, Revision revision) {
    return revision instanceof Revision.Main
        ? of(repository.readMain())
        : readSnapshot(repository, revision.resolveId(repository));
  }

  /** Lets a cache prefetch what {@code request} names during a read of main. */
  public static Snapshot resolveRevision(
      Repository repository, Revision revision, MainRequest request) {
    return revision instanceof Revision.Main
        ? of(repository.readMain(request).tip())
        : resolveRevision(repository, revision);
  }

  public static Snapshot readSnapshot(Repository repository, ChangesetId id) {
    Changeset changeset = repository.readChangeset(id);
    return new Snapshot(id, changeset.sequence(), changeset.root());
  }

  private static Snapshot of(Tip tip) {
    return new Snapshot(tip.changeset(), tip.sequence(), tip.root());
  }
}
