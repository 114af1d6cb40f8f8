package dev.piton.testing;

import static java.util.Objects.requireNonNull;

import dev.piton.api.AbandonedDraftException;
import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.Deadline;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftService;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The draft index of {@link InMemoryRepository}: a list of events, scanned by every query. */
final class InMemoryDrafts implements DraftService {
  private final Repository repository;
  private final BiFunction<Caller, Change, ChangesetId> writer;
  private final List<DraftEntry> events = new ArrayList<>();
  private final SequencedMap<ChangesetId, DraftEntry> entries = new LinkedHashMap<>();
  private final Map<String, ChangesetId> keyHolders = new HashMap<>();
  private final List<ChangesetId> drops = new ArrayList<>();
  private final Set<ChangesetId> droppedChanges = new HashSet<>();
  private CompletableFuture<Void> nextEvent = new CompletableFuture<>();

  InMemoryDrafts(Repository repository, BiFunction<Caller, Change, ChangesetId> writer) {
    this.repository = repository;
    this.writer = writer;
  }

  @Override
  public synchronized DraftPage listDrafts(DraftQuery query) {
    List<DraftEntry> matches =
        entries.sequencedValues().reversed().stream()
            .dropWhile(entry -> query.cursor() != null && !entry.changeset().equals(query.cursor()))
            .filter(entry ->
                entry.state() == query.state()
                    && (query.subject() == null
                        || entry.subject().equals(query.subject())
                        || query
                            .subject()
                            .equals(
                                Lineage.findProposer(repository.readChangeset(entry.changeset()))))
                    && (query.change() == null || entry.change().equals(query.change()))
                    && touchesAny(entry, query.paths()))
            .toList();
    return new DraftPage(
        matches.stream().limit(query.limit()).toList(),
        events.size(),
        matches.size() > query.limit() ? matches.get(query.limit()).changeset() : null);
  }

  @Override
  public synchronized List<DraftStatus> readStatuses(List<ChangesetId> drafts) {
    return drafts.stream().filter(entries::containsKey).map(this::readStatus).toList();
  }

  private DraftStatus readStatus(ChangesetId draft) {
    ChangesetId change = getEntry(draft).change();
    ChangesetId openDraft = null;
    List<DraftStatus.Landing> landings = new ArrayList<>();
    for (DraftEntry entry : listChangeEntries(change)) {
      if (entry.state() == DraftState.OPEN) {
        openDraft = entry.changeset();
      } else if (entry.landedAs() != null) {
        landings.add(
            new DraftStatus.Landing(
                entry.changeset(),
                entry.landedAs(),
                repository.readChangeset(entry.landedAs()).getLandedSequence()));
      }
    }
    return new DraftStatus(
        draft, change, getEntry(draft).state(), getEntry(change).subject(), openDraft, landings);
  }

  synchronized List<ChangeRecord> readChanges(List<ChangesetId> drafts) {
    return drafts.stream()
        .filter(entries::containsKey)
        .map(draft -> getEntry(draft).change())
        .distinct()
        .map(change ->
            ChangeRecord.summarizeChange(
                listChangeEntries(change).stream()
                    .map(each ->
                        new ChangeRecord.Listing(each.changeset(), each.state(), each.landedAs()))
                    .toList(),
                computeRevision(change),
                droppedChanges.contains(change),
                repository::readChangeset))
        .toList();
  }

  private long computeRevision(ChangesetId draft) {
    ChangesetId change = getEntry(draft).change();
    return Stream.concat(drops.stream(), events.stream().map(DraftEntry::change))
        .filter(change::equals)
        .count();
  }

  private List<DraftEntry> listChangeEntries(ChangesetId change) {
    return entries.values().stream().filter(entry -> entry.change().equals(change)).toList();
  }

  @Override
  public DraftEvents readEvents(DraftEvents.Query query) {
    Future<Void> next;
    synchronized (this) {
      if (query.afterId() > events.size()) {
        throw PitonException.notFound("after=" + query.afterId() + " is past the last draft event");
      }
      if (query.mode() != DraftEvents.Mode.WAIT || query.afterId() < events.size()) {
        return new DraftEvents(
            IntStream.range((int) query.afterId(), events.size())
                .filter(index -> touchesAny(events.get(index), query.paths()))
                .mapToObj(index -> new DraftEvents.Event(index + 1L, events.get(index)))
                .toList(),
            events.size(),
            false);
      }
      next = nextEvent;
    }
    Deadline.after(DraftEvents.Query.MAX_WAIT).awaitCompletion(next);
    return readEvents(
        new DraftEvents.Query(query.afterId(), query.paths(), DraftEvents.Mode.IMMEDIATE));
  }

  @Override
  public ChangesetId stageDraft(Caller caller, Change change) {
    ChangesetId id = writer.apply(caller, change);
    ChangesetId holder = findKeyHolder(id);
    if (holder != null && getEntry(holder).state() == DraftState.ABANDONED) {
      throw new AbandonedDraftException(holder);
    }
    return holder != null ? holder : id;
  }

  synchronized Optional<ChangesetId> findDraft(Caller caller, String key) {
    return Optional.ofNullable(
        keyHolders.get(StoredDraftKeys.computeExactKey(caller.subject(), key)));
  }

  private synchronized @Nullable ChangesetId findKeyHolder(ChangesetId draft) {
    return keyHolders.get(StoredDraftKeys.findKey(repository.readChangeset(draft)));
  }

  @Override
  public synchronized void updateDrafts(Caller caller, DraftUpdate update) {
    switch (update) {
      case DraftUpdate.Abandon(ChangesetId draft) -> {
        caller.checkCanActFor(getEntry(draft).subject());
        if (getEntry(draft).state() != DraftState.ABANDONED) {
          abandonDraft(getEntry(draft));
        }
      }
      case DraftUpdate.Publish publish -> publishDrafts(caller, publish);
    }
  }

  private void publishDrafts(Caller caller, DraftUpdate.Publish publish) {
    publish.listSources().forEach(this::checkNotAbandoned);
    if (!publish.replacements().stream().allMatch(each -> entries.containsKey(each.draft()))
        && publish.expectations().stream()
            .anyMatch(each ->
                !Objects.equals(readStatus(each.source()).openDraft(), each.openDraft())
                    || (each.revision() != null
                        && each.revision() != computeRevision(each.source())))) {
      throw new PitonException(ErrorCode.CONFLICT, "a change has another open draft");
    }
    for (DraftUpdate.Replacement each : publish.replacements()) {
      listStack(each.draft()).stream()
          .filter(entries::containsKey)
          .forEach(this::checkNotAbandoned);
      ChangeRecord record =
          each.startsChange() ? null : readChanges(List.of(each.source())).getFirst();
      if (record != null
          && record.isDiscarded()
          && !record.proposer().equals(caller.subject())
          && !entries.containsKey(each.draft())) {
        throw PitonException.invalidRequest("change=" + record.id() + " is closed");
      }
      ChangesetId holder = findKeyHolder(each.draft());
      if (holder != null && !holder.equals(each.draft())) {
        throw new PitonException(ErrorCode.CONFLICT, "draft=" + holder + " has the same key");
      }
    }
    for (DraftUpdate.Replacement each : publish.replacements()) {
      if (!entries.containsKey(each.draft())) {
        int eventIndex = events.size();
        addDraft(
            each.draft(), each.startsChange() ? each.draft() : getEntry(each.source()).change());
        supersedeOpenDrafts(
            each.source(), draft -> !draft.equals(each.draft()) || hasLandedAfterBase(draft));
        if (getEntry(each.draft()).state() != DraftState.OPEN) {
          events.remove(eventIndex); // The draft was never open.
        }
      }
    }
    for (DraftUpdate.DroppedDraft each : publish.droppedDrafts()) {
      supersedeOpenDrafts(
          each.source(),
          draft -> draft.equals(each.source()) || readBaseSequence(draft) < each.baseSequence());
      DraftStatus status = readStatus(each.source());
      if (status.openDraft() == null
          && status.landings().stream().allMatch(land -> land.position() <= each.baseSequence())
          && droppedChanges.add(status.change())) {
        drops.add(status.change());
      }
    }
  }

  /** Supersedes the selected open drafts of the change of {@code member}. */
  synchronized void supersedeOpenDrafts(ChangesetId member, Predicate<ChangesetId> isSelected) {
    for (DraftEntry entry : listChangeEntries(getEntry(member).change())) {
      if (entry.state() == DraftState.OPEN && isSelected.test(entry.changeset())) {
        setState(entry.changeset(), DraftState.SUPERSEDED, null);
      }
    }
  }

  private boolean hasLandedAfterBase(ChangesetId draft) {
    return readStatus(draft).landings().stream()
        .anyMatch(landing -> landing.position() > readBaseSequence(draft));
  }

  private long readBaseSequence(ChangesetId draft) {
    return repository.readChangeset(readParent(listStack(draft).getLast())).getLandedSequence();
  }

  /** Returns {@code top} and the drafts below it, highest first. */
  private List<ChangesetId> listStack(ChangesetId top) {
    return Stream.iterate(top, id -> repository.readChangeset(id).isDraft(), this::readParent)
        .toList();
  }

  private ChangesetId readParent(ChangesetId draft) {
    return requireNonNull(repository.readChangeset(draft).parent());
  }

  private void abandonDraft(DraftEntry draft) {
    boolean isOwner = draft.subject().equals(getEntry(draft.change()).subject());
    List<DraftEntry> covered = isOwner ? listChangeEntries(draft.change()) : List.of(draft);
    if ((isOwner && hasLandedAfterBase(draft.changeset()))
        || covered.stream()
            .dropWhile(entry -> !entry.equals(draft))
            .anyMatch(entry -> entry.state() == DraftState.LANDED)) {
      throw PitonException.invalidRequest("draft=" + draft.changeset() + " has landed");
    }
    covered.stream()
        .filter(entry -> entry.state() != DraftState.LANDED)
        .filter(entry -> entry.equals(draft) || !hasLandedAfterBase(entry.changeset()))
        .forEach(entry -> setState(entry.changeset(), DraftState.ABANDONED, null));
  }

  synchronized void checkNotAbandoned(ChangesetId draft) {
    if (getEntry(draft).state() == DraftState.ABANDONED) {
      throw PitonException.invalidRequest("draft=" + draft + " is abandoned");
    }
  }

  synchronized void addDraft(ChangesetId id, ChangesetId change) {
    Changeset draft = repository.readChangeset(id);
    Description description = draft.description();
    if (!entries.containsKey(id)) {
      String key = StoredDraftKeys.findKey(draft);
      if (key != null) {
        keyHolders.put(key, id);
      }
      addEvent(
          new DraftEntry(
              id,
              change,
              requireNonNull(draft.parent()),
              description.subject(),
              description.author(),
              description.time(),
              Blobs.readText(repository, description.message()),
              DraftState.OPEN,
              null));
    }
  }

  synchronized void setState(ChangesetId id, DraftState state, @Nullable ChangesetId landedAs) {
    DraftEntry old = getEntry(id);
    if (old.state() != state) {
      addEvent(
          new DraftEntry(
              id,
              old.change(),
              old.parent(),
              old.subject(),
              old.author(),
              old.time(),
              old.message(),
              state,
              landedAs));
    }
  }

  private void addEvent(DraftEntry entry) {
    if (entry.state() == DraftState.OPEN || entry.state() == DraftState.LANDED) {
      droppedChanges.remove(entry.change());
    }
    entries.put(entry.changeset(), entry);
    events.add(entry);
    nextEvent.complete(null);
    nextEvent = new CompletableFuture<>();
  }

  private synchronized DraftEntry getEntry(ChangesetId id) {
    DraftEntry entry = entries.get(id);
    if (entry == null) {
      throw PitonException.notFound("draft=" + id + " does not exist");
    }
    return entry;
  }

  private boolean touchesAny(DraftEntry entry, List<RepositoryPath> paths) {
    List<RepositoryPath> files = new ArrayList<>();
    repository
        .readChangeset(entry.changeset())
        .files()
        .iterateFiles(repository::readObject)
        .forEachRemaining(file -> files.add(file.path()));
    return paths.isEmpty()
        || files.stream().anyMatch(file -> paths.stream().anyMatch(file::isWithin));
  }
}
