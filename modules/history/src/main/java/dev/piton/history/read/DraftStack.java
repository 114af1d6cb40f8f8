package dev.piton.history.read;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.history.read.LogEntries.Header;
import dev.piton.model.ChangesetId;
import java.util.ArrayList;
import java.util.List;

/**
 * A changeset's ancestry back to main.
 *
 * @param drafts oldest first; none if the changeset is landed
 * @param baseSequence the sequence of the nearest landed ancestor, or of the changeset itself
 */
public record DraftStack(List<Header> drafts, long baseSequence) {
  /** Costs a round trip per draft. */
  public static DraftStack readStack(Repository repository, ChangesetId top) {
    List<Header> drafts = new ArrayList<>();
    Header header = new Header(top, repository.readChangeset(top));
    while (header.changeset().isDraft()) {
      drafts.add(header);
      header = Header.decode(repository.readObject(requireNonNull(header.changeset().parent())));
    }
    return new DraftStack(List.copyOf(drafts.reversed()), header.changeset().getLandedSequence());
  }
}
