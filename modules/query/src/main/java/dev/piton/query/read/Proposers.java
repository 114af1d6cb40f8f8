package dev.piton.query.read;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Blame;
import dev.piton.api.DraftService;
import dev.piton.api.DraftStatus;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Finds the subject that started each changeset's change. Only for a draft of a release before
 * 0.7.0, and for a land by such a release, does that take a read of the draft index. Thread-safe.
 */
public final class Proposers {
  /** About 3 MiB. */
  private static final int MAX_CACHED_COUNT = 16_384;

  private final Repository repository;
  private final OptionalLookups lookups = new OptionalLookups("a proposer");

  /** The proposer of a listed draft never changes. */
  private final Cache<ChangesetId, String> proposersByDraft =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_COUNT).executor(Runnable::run).build();

  public Proposers(Repository repository) {
    this.repository = repository;
  }

  /** Returns the proposer of each of {@code headers}, by id. It may wait for the stores. */
  public Map<ChangesetId, String> readProposers(List<Header> headers) {
    return collectProposers(headers, drafts -> Optional.of(readOwners(drafts)));
  }

  /** As {@link #readProposers}, but omits those that no store provides in time. */
  public Map<ChangesetId, String> findProposers(List<Header> headers) {
    return collectProposers(headers, drafts -> lookups.startLookup(() -> readOwners(drafts)).get());
  }

  private Map<ChangesetId, String> collectProposers(
      List<Header> headers,
      Function<List<ChangesetId>, Optional<Map<ChangesetId, String>>> ownerReader) {
    Map<ChangesetId, String> proposers = new HashMap<>();
    List<Header> misses = new ArrayList<>();
    for (Header header : headers) {
      String proposer = Lineage.findProposer(header.changeset());
      proposer = proposer != null ? proposer : proposersByDraft.getIfPresent(getDraft(header));
      if (proposer != null) {
        proposers.put(header.id(), proposer);
      } else {
        misses.add(header);
      }
    }
    for (List<Header> batch :
        misses.stream().gather(Gatherers.windowFixed(DraftService.MAX_STATUS_COUNT)).toList()) {
      Map<ChangesetId, String> owners =
          ownerReader.apply(batch.stream().map(Proposers::getDraft).toList()).orElse(null);
      if (owners == null) {
        break;
      }
      for (Header header : batch) {
        // A draft that is not listed belongs to no change.
        String subject = header.changeset().description().subject();
        proposers.put(header.id(), owners.getOrDefault(getDraft(header), subject));
      }
    }
    return proposers;
  }

  private Map<ChangesetId, String> readOwners(List<ChangesetId> drafts) {
    Map<ChangesetId, String> owners = new HashMap<>();
    for (DraftStatus status : repository.getDrafts().readStatuses(drafts)) {
      owners.put(status.draft(), status.owner());
    }
    proposersByDraft.putAll(owners);
    return owners;
  }

  private static ChangesetId getDraft(Header header) {
    return requireNonNullElse(header.changeset().description().draft(), header.id());
  }

  /** Returns {@code blame} with each proposer that {@link #findProposers} provides. */
  public Blame completeBlame(Blame blame) {
    Map<ChangesetId, String> proposers = new HashMap<>();
    for (List<ChangesetId> ids :
        blame.ranges().getOrigins().stream()
            .filter(origin -> origin.proposer() == null)
            .map(origin -> origin.point().changeset())
            .gather(Gatherers.windowFixed(DraftService.MAX_STATUS_COUNT))
            .toList()) {
      proposers.putAll(
          findProposers(
              ids.stream().map(id -> new Header(id, repository.readChangeset(id))).toList()));
      if (!proposers.keySet().containsAll(ids)) {
        break;
      }
    }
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
