package dev.piton.query.read;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Want;
import dev.piton.model.BranchLink;
import dev.piton.model.ChangesetId;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A changeset's ancestry back to main: the changesets of a release branch, and then the drafts.
 *
 * @param fork the nearest ancestor on main, or the changeset itself if it is on main
 * @param changesets oldest first
 */
public record OffMainHistory(Header fork, List<Header> changesets) {
  /** Costs a round trip per draft, and one for each doubling of the branch's length. */
  public static OffMainHistory readHistory(Repository repository, ChangesetId top) {
    DraftStack stack = DraftStack.readStack(repository, top);
    if (stack.base().changeset().isOnMain()) {
      return new OffMainHistory(stack.base(), stack.drafts());
    }
    int length = BranchLink.of(stack.base().changeset()).depth();
    RequestContext.getCurrent()
        .holdMemory(DraftStack.HEADER_BYTES * (length + stack.drafts().size()));
    List<Header> changesets = new ArrayList<>();
    Set<ChangesetId> requestedIds = new HashSet<>();
    for (List<Header> level = List.of(stack.base()); !level.isEmpty(); ) {
      changesets.addAll(level);
      List<Want> wants =
          level.stream()
              .flatMap(header -> BranchLink.of(header.changeset()).ancestors().stream())
              .filter(requestedIds::add)
              .<Want>map(Want.Single::new)
              .toList();
      List<Header> next = new ArrayList<>();
      if (!wants.isEmpty()) {
        repository.fetch(wants, object -> next.add(Header.decode(object)));
      }
      level = next;
    }
    changesets.sort(Comparator.comparingLong(header -> header.changeset().getPosition()));
    changesets.addAll(stack.drafts());
    ChangesetId fork = requireNonNull(changesets.getFirst().changeset().parent());
    return new OffMainHistory(
        new Header(fork, repository.readChangeset(fork)), List.copyOf(changesets));
  }

  public long getForkSequence() {
    return fork.changeset().getLandedSequence();
  }

  /** Returns the number of changesets off main that {@code other} has too. */
  public int countCommon(OffMainHistory other) {
    int count = 0;
    while (count < Math.min(changesets.size(), other.changesets.size())
        && changesets.get(count).id().equals(other.changesets.get(count).id())) {
      count++;
    }
    return count;
  }
}
