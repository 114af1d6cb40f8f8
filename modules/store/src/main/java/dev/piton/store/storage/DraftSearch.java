package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftEntry;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.Redactions;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.FileChange;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.query.read.LogEntries;
import dev.piton.store.storage.DraftIndex.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One query of the draft index. A list intersects one set of draft numbers for each condition, by
 * advancing each set to the others' greatest member. The work is bounded, so a result may be short.
 * Not thread-safe.
 */
public final class DraftSearch {
  /** A step reads one posting, in less than a microsecond. */
  private static final int MAX_STEP_COUNT = 30_000;

  private static final int SEEK_STEP_COUNT = 20;
  private static final int OBJECT_STEP_COUNT = 30;
  private static final int FILE_LIST_PAGE_STEP_COUNT = 1000;
  private static final int MAX_POSTING_BATCH_SIZE = 64;

  /** The postings that a query's paths read ahead together, so that they leave steps for a page. */
  private static final int PATH_POSTING_COUNT = 2048;

  /** A result ends with the entry that reaches this size on the heap. */
  private static final int TARGET_RESPONSE_BYTES = 1 << 20;

  private static final int MAX_SMALL_RESPONSE_BYTES = 8 << 10;

  /** Successive calls have non-increasing arguments. */
  private interface NumberSet {
    /** Returns the greatest member up to {@code number}, or -1. */
    long findFloor(long number);
  }

  private final Database database;
  private final DraftIndex index;
  private final ObjectTable objects;
  private final PolicyHolder policies;
  private final Map<Long, Set<Long>> supersededNumbersByEntryEndId = new HashMap<>();
  private long stepCount;
  private long responseBytes;

  public DraftSearch(Storage storage) {
    database = storage.getDatabase();
    index = storage.getDrafts();
    objects = storage.getObjects();
    policies = storage.getPolicies().getApplied();
  }

  public DraftPage listDrafts(DraftQuery query) {
    DraftIndex.Head head = index.readHead();
    NumberSet largeDrafts = new Postings(DraftKeys.LARGE_DRAFTS);
    List<NumberSet> conditions = createConditions(query, largeDrafts);
    List<DraftEntry> entries = new ArrayList<>();
    long number = query.cursor() == null ? head.draftCount() - 1 : decodeCursor(query.cursor());
    long firstNumber = number;
    // Every page makes progress, whatever its first step costs.
    while (number >= 0 && (number == firstNumber || !isExhausted())) {
      long floor = number;
      for (int position = 0; position < conditions.size() && floor >= 0; position++) {
        floor = conditions.get(position).findFloor(floor);
      }
      if (floor < number) {
        number = floor;
        continue;
      }
      if (entries.size() == query.limit()) {
        break;
      }
      Row row = index.readRow(number);
      Changeset draft = objects.readChangeset(row.id());
      if (row.state() == query.state()
          && (query.paths().isEmpty()
              || largeDrafts.findFloor(number) < number
              || touchesAny(draft, query.paths()))) {
        entries.add(createEntry(row, draft, row.state()));
      }
      number--;
    }
    return new DraftPage(
        entries,
        head.lastEventId(),
        number < 0 ? null : index.readRestores().maskCursor(index.readRow(number).id()));
  }

  /** Never waits. Throws NOT_FOUND if this replica has not reached {@code afterId}. */
  public DraftEvents readEvents(DraftEvents.Query query) {
    long afterId = query.afterId();
    long lastId = index.readHead().lastEventId();
    index.readRestores().checkEventId(afterId);
    if (afterId > lastId) {
      throw PitonException.notFound(
          "after=" + afterId + " is past the last draft event, whose id is " + lastId);
    }
    List<DraftEvents.Event> events = new ArrayList<>();
    long throughId = afterId;
    for (RecordStreams.KeyValue record :
        RecordStreams.readPage(
            database,
            Column.DRAFTS,
            DraftKeys.EVENT_PREFIX,
            DraftKeys.encodeEvent(afterId + 1),
            16 << 10)) {
      DraftIndex.Event event = DraftIndex.Event.decode(record);
      if (event.id() > lastId || isExhausted()) {
        break;
      }
      Row row = index.readRow(event.number());
      Changeset draft = objects.readChangeset(row.id());
      if (!isListedAsSuperseded(event, row)
          && (query.paths().isEmpty() || touchesAny(draft, query.paths()))) {
        if (query.mode() != DraftEvents.Mode.BULK
            && responseBytes + LogEntries.getTextBytes(draft.description().message())
                > MAX_SMALL_RESPONSE_BYTES) {
          break;
        }
        events.add(new DraftEvents.Event(event.id(), createEntry(row, draft, event.state())));
      }
      throughId = event.id();
    }
    return new DraftEvents(events, throughId, throughId < lastId);
  }

  /** A log entry adds every draft as open, also one that it supersedes. That was never open. */
  private boolean isListedAsSuperseded(DraftIndex.Event event, Row row) {
    if (event.state() != DraftState.OPEN || row.state() == DraftState.OPEN) {
      return false;
    }
    long idCount = DraftIndexWriter.EVENT_IDS_PER_ENTRY;
    long entryEndId = (event.id() / idCount + 1) * idCount;
    return supersededNumbersByEntryEndId
        .computeIfAbsent(
            entryEndId,
            _ ->
                index
                    .streamEvents(event.id() + 1, entryEndId)
                    .filter(later -> later.state() == DraftState.SUPERSEDED)
                    .map(DraftIndex.Event::number)
                    .collect(Collectors.toSet()))
        .contains(event.number());
  }

  private boolean isExhausted() {
    return stepCount >= MAX_STEP_COUNT || responseBytes >= TARGET_RESPONSE_BYTES;
  }

  /** A cursor names the first draft that the previous page did not examine. */
  private long decodeCursor(ChangesetId cursor) {
    Row row = index.findRow(index.readRestores().maskCursor(cursor));
    if (row == null) {
      throw PitonException.invalidRequest(
          "cursor="
              + cursor
              + " does not continue a list of drafts, or predates a restore; start again");
    }
    return row.number();
  }

  private List<NumberSet> createConditions(DraftQuery query, NumberSet largeDrafts) {
    List<NumberSet> conditions = new ArrayList<>();
    if (query.change() != null) {
      conditions.add(new Postings(DraftKeys.encodeChangeTerm(query.change())));
    }
    if (query.subject() != null) {
      conditions.add(new Postings(DraftKeys.encodeSubjectTerm(query.subject())));
    }
    if (!query.paths().isEmpty()) {
      List<NumberSet> alternatives = new ArrayList<>(List.of(largeDrafts));
      int batchSize =
          Math.clamp(PATH_POSTING_COUNT / query.paths().size(), 1, MAX_POSTING_BATCH_SIZE);
      for (RepositoryPath path : query.paths()) {
        alternatives.add(new Postings(DraftKeys.encodePathTerm(path), batchSize));
      }
      conditions.add(number ->
          alternatives.stream().mapToLong(set -> set.findFloor(number)).max().orElseThrow());
    }
    conditions.add(new States(query.state()));
    return conditions;
  }

  private boolean touchesAny(Changeset draft, List<RepositoryPath> paths) {
    stepCount += OBJECT_STEP_COUNT + paths.size();
    Function<ObjectId, StoredObject> reader =
        id -> {
          stepCount += FILE_LIST_PAGE_STEP_COUNT;
          return objects.readObject(id);
        };
    RepositoryPath nextFile = RepositoryPath.ROOT;
    for (RepositoryPath path : paths) {
      if (nextFile.compareTo(path) < 0) {
        Iterator<FileChange> files = draft.files().iterateFiles(reader, path);
        if (!files.hasNext()) {
          return false;
        }
        nextFile = files.next().path();
      }
      if (nextFile.isWithin(path)) {
        return true;
      }
    }
    return false;
  }

  private DraftEntry createEntry(Row row, Changeset draft, DraftState state) {
    Description description = draft.description();
    DraftEntry entry =
        new DraftEntry(
            row.id(),
            row.change(),
            requireNonNull(draft.parent()),
            description.subject(),
            description.author(),
            description.time(),
            policies.getPolicy().redactions().isRedacted(description.message())
                ? Redactions.MESSAGE_PLACEHOLDER
                : objects.readText(description.message()),
            state,
            state == DraftState.LANDED ? row.landedAs() : null);
    responseBytes += entry.estimateHeapBytes();
    return entry;
  }

  /** The drafts with one term. */
  private final class Postings implements NumberSet {
    private final byte[] term;
    private final long[] batch;
    private int position;

    Postings(byte[] term) {
      this(term, MAX_POSTING_BATCH_SIZE);
    }

    Postings(byte[] term, int batchSize) {
      this.term = term;
      batch = new long[batchSize];
      position = batchSize;
    }

    @Override
    public long findFloor(long number) {
      while (position < batch.length && batch[position] > number) {
        position++;
      }
      if (position == batch.length) {
        stepCount += SEEK_STEP_COUNT + readBatch(number);
        position = 0;
      }
      return batch[position];
    }

    /** Pads the batch with -1, and returns the number of postings in it. */
    private int readBatch(long number) {
      Arrays.fill(batch, -1);
      return database.scanColumn(
          Column.DRAFTS,
          iterator -> {
            int count = 0;
            for (iterator.seek(DraftKeys.encodePosting(term, number));
                count < batch.length && iterator.isValid();
                iterator.next()) {
              byte[] key = iterator.key();
              if (!DraftKeys.isPosting(key, term)) {
                break;
              }
              batch[count++] = ~DraftKeys.decodeNumber(key);
            }
            iterator.status(); // A read error must not look like the end of the postings.
            return count;
          });
    }
  }

  /** The drafts in one state. A change of state overwrites a byte, so it leaves no tombstone. */
  private final class States implements NumberSet {
    private final DraftState state;
    private long blockIndex = -1;
    private byte[] block = {};

    States(DraftState state) {
      this.state = state;
    }

    @Override
    public long findFloor(long number) {
      byte code = (byte) state.getCode();
      int offset = (int) (number % DraftKeys.STATE_BLOCK_SIZE);
      for (long current = number / DraftKeys.STATE_BLOCK_SIZE; current >= 0; current--) {
        if (current != blockIndex) {
          blockIndex = current;
          block = index.readStateBlock(current);
        }
        for (; offset >= 0; offset--) {
          if (block[offset] == code) {
            return current * DraftKeys.STATE_BLOCK_SIZE + offset;
          }
        }
        offset = DraftKeys.STATE_BLOCK_SIZE - 1;
      }
      return -1;
    }
  }
}
