package dev.piton.query.read;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Blame;
import dev.piton.api.DraftService;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.query.read.LogEntries.Header;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * Finds the subject that started each changeset's change. Only for a draft of a release before
 * 0.7.0, and for a land by such a release, does that take a read of the draft index.
 */
public final class Proposers {
  private Proposers() {}

  /** Returns the proposer of each of {@code headers}, by id. */
  public static Map<ChangesetId, String> readProposers(
      Repository repository, List<Header> headers) {
    Map<ChangesetId, String> ownersByDraft = new HashMap<>();
    headers.stream()
        .filter(header -> Lineage.isUnrecorded(header.changeset()))
        .map(Proposers::getDraft)
        .gather(Gatherers.windowFixed(DraftService.MAX_STATUS_COUNT))
        .flatMap(drafts -> repository.getDrafts().readStatuses(drafts).stream())
        .forEach(status -> ownersByDraft.put(status.draft(), status.owner()));
    Map<ChangesetId, String> proposers = new HashMap<>();
    for (Header header : headers) {
      // A draft that is not listed belongs to no change.
      String owner =
          ownersByDraft.getOrDefault(getDraft(header), header.changeset().description().subject());
      proposers.put(
          header.id(), requireNonNullElse(Lineage.findProposer(header.changeset()), owner));
    }
    return proposers;
  }

  private static ChangesetId getDraft(Header header) {
    return requireNonNullElse(header.changeset().description().draft(), header.id());
  }

  /** Returns {@code blame} with a proposer in every origin. */
  public static Blame completeBlame(Repository repository, Blame blame) {
    Map<ChangesetId, String> proposers = new HashMap<>();
    blame.ranges().getOrigins().stream()
        .filter(origin -> origin.proposer() == null)
        .map(origin -> origin.point().changeset())
        .map(id -> new Header(id, repository.readChangeset(id)))
        .gather(Gatherers.windowFixed(DraftService.MAX_STATUS_COUNT))
        .forEach(headers -> proposers.putAll(readProposers(repository, headers)));
    return proposers.isEmpty()
        ? blame
        : new Blame(
            blame.lastChange(),
            blame
                .ranges()
                .mapOrigins(origin ->
                    origin.proposer() != null
                        ? origin
                        : origin.withProposer(proposers.get(origin.point().changeset()))));
  }
}
