package dev.piton.api;

import dev.piton.model.ChangesetId;
import java.util.function.Function;

/** The two ends of a diff or a range. */
public record RevisionPair(Revision from, Revision to) {
  /** If both ends are or go back from one moving tip, replaces that tip by one read of it. */
  public RevisionPair pinSharedTip(Repository repository) {
    return pinSharedTip(tip -> tip.resolveId(repository));
  }

  public RevisionPair pinSharedTip(Function<Revision, ChangesetId> resolver) {
    Revision tip = getBase(to);
    if (!tip.isMoving() || !tip.equals(getBase(from))) {
      return this;
    }
    Revision pinned = tip.pinTo(resolver.apply(tip));
    return new RevisionPair(replaceBase(from, pinned), replaceBase(to, pinned));
  }

  private static Revision getBase(Revision revision) {
    return revision instanceof Revision.Ancestor ancestor ? ancestor.base() : revision;
  }

  private static Revision replaceBase(Revision revision, Revision base) {
    return revision instanceof Revision.Ancestor ancestor
        ? new Revision.Ancestor(base, ancestor.distance())
        : base;
  }
}
