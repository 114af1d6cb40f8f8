package dev.piton.query.read;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A changeset's ancestry back to main or a release branch.
 *
 * @param base the nearest landed ancestor, or the changeset itself if it is landed
 * @param drafts oldest first; none if the changeset is landed
 */
public record DraftStack(Header base, List<Header> drafts) {
  /** The heap size of a decoded changeset with a full inline message and file list. */
  static final long HEADER_BYTES = 8 << 10;

  /** Costs a round trip per draft. */
  public static DraftStack readStack(Repository repository, ChangesetId top) {
    return readStack(repository::readChangeset, top);
  }

  public static DraftStack readStack(Function<ChangesetId, Changeset> reader, ChangesetId top) {
    List<Header> drafts = new ArrayList<>();
    Header header = new Header(top, reader.apply(top));
    while (header.changeset().isDraft()) {
      drafts.add(header);
      RequestContext.getCurrent().holdMemory(HEADER_BYTES * drafts.size());
      RequestContext.getCurrent().checkDeadline();
      ChangesetId parent = requireNonNull(header.changeset().parent());
      header = new Header(parent, reader.apply(parent));
    }
    return new DraftStack(header, List.copyOf(drafts.reversed()));
  }

  public long getBasePosition() {
    return base.changeset().getPosition();
  }

  public Changeset getTop() {
    return (drafts.isEmpty() ? base : drafts.getLast()).changeset();
  }

  /** Returns the sum of the drafts' file counts. */
  public long countFiles() {
    return drafts.stream().mapToLong(draft -> draft.changeset().files().getFileCount()).sum();
  }
}
