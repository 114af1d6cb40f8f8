package dev.piton.store.storage;

import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Lineage;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Encoder;
import dev.piton.model.FileChange;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.store.storage.DraftIndex.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds the effects of one log entry to the draft index, in that entry's write. Writers must not
 * overlap: each reads what the previous one wrote. Not thread-safe.
 */
public final class DraftIndexWriter {
  /**
   * An event's id is its entry's log index times this, plus its position in the entry. {@link
   * DraftRestores} shifts the index.
   */
  static final long EVENT_IDS_PER_ENTRY = 10_000;

  /**
   * Keeps an entry within its event ids, although release 0.2.0 could leave a change with many open
   * drafts.
   */
  public static final int MAX_SUPERSEDED_COUNT = 8000;

  /** Bounds the apply thread's work for one draft. */
  private static final int MAX_PATH_TERM_COUNT = 1024;

  private static final int MAX_PATH_TERM_BYTES = 128 << 10;
  private static final byte[] NO_VALUE = {};

  private final DraftIndex index;
  private final WriteBuffer buffer;
  private final Map<ChangesetId, Row> changedRows = new LinkedHashMap<>();
  private final Map<Long, byte[]> changedBlocks = new HashMap<>();
  private final long indexOffset;
  private long draftCount;
  private long lastEventId;
  private long nextEventId;

  DraftIndexWriter(DraftIndex index, WriteBuffer buffer, long logIndex) {
    this.index = index;
    this.buffer = buffer;
    DraftIndex.Head head = index.readHead();
    draftCount = head.draftCount();
    lastEventId = head.lastEventId();
    indexOffset = index.readRestores().getIndexOffset();
    startEntry(logIndex);
  }

  /** Continues with a later entry, which must read no record that the earlier ones add. */
  public void startEntry(long logIndex) {
    nextEventId = (logIndex + indexOffset) * EVENT_IDS_PER_ENTRY;
  }

  /** Lists the draft {@code id} as open, unless it or a draft with its key is listed. */
  public void addDraft(
      ChangesetId id,
      Changeset draft,
      ChangesetId change,
      Function<ObjectId, StoredObject> reader) {
    String key = draft.description().extensions().get(DraftIndex.KEY_EXTENSION);
    if (findRow(id) != null || (key != null && isKeyInUse(key))) {
      return;
    }
    long number = draftCount++;
    List<byte[]> terms = listPathTerms(draft.files().iterateFiles(reader));
    terms.add(DraftKeys.encodeSubjectTerm(draft.description().subject()));
    String proposer = Lineage.findProposer(draft);
    // Only a draft of cluster version 7 can record another subject.
    if (proposer != null && !proposer.equals(draft.description().subject())) {
      terms.add(DraftKeys.encodeSubjectTerm(proposer));
    }
    terms.add(DraftKeys.encodeChangeTerm(change));
    terms.forEach(
        term -> buffer.addRecord(Column.DRAFTS, DraftKeys.encodePosting(term, number), NO_VALUE));
    putRow(new Row(number, id, change, nextEventId, DraftState.OPEN, null));
    byte[] encodedNumber = new Encoder(8).writeVarint(number).toByteArray();
    buffer.addRecord(Column.DRAFTS, DraftKeys.encodeId(id), encodedNumber);
    if (key != null) {
      buffer.addRecord(Column.DRAFTS, DraftKeys.encodeDraftKey(key), encodedNumber);
    }
  }

  /**
   * Before {@link ChangeRules}, an abandoned draft gave up its key, so stored drafts can share one.
   */
  private boolean isKeyInUse(String key) {
    Row row = index.findRowByKey(key);
    return row != null && changedRows.getOrDefault(row.id(), row).state() != DraftState.ABANDONED;
  }

  /**
   * Applies an update that precedes {@link ChangeRules}. Has no effect if a source is abandoned, or
   * if a draft to abandon has landed.
   */
  public void applyUpdate(DraftUpdate update, ObjectTable objects) {
    switch (update) {
      case DraftUpdate.Abandon(ChangesetId draft) -> {
        List<Row> rows = index.listWithdrawnRows(draft, objects);
        if (rows.stream().noneMatch(row -> row.state() == DraftState.LANDED)) {
          rows.forEach(row -> setState(row.id(), DraftState.ABANDONED, null));
        }
      }
      case DraftUpdate.Publish(List<DraftUpdate.Replacement> replacements, _, _) -> {
        if (replacements.stream().noneMatch(each -> index.isAbandoned(each.source()))) {
          for (DraftUpdate.Replacement each : replacements) {
            replaceDraft(each, objects);
          }
        }
      }
    }
  }

  /** Only the newest draft of a change can be open, so a repeated rebase leaves no duplicate. */
  private void replaceDraft(DraftUpdate.Replacement replacement, ObjectTable objects) {
    if (findRow(replacement.draft()) == null) {
      ChangesetId change = index.readRow(replacement.source()).change();
      addDraft(
          replacement.draft(),
          objects.readChangeset(replacement.draft()),
          change,
          objects::readObject);
      setState(index.readNewestRow(change).id(), DraftState.SUPERSEDED, null);
    }
  }

  /** Supersedes the open drafts of each change of which this entry has landed a draft. */
  public void supersedeLandedChanges() {
    changedRows.values().stream()
        .filter(row -> row.state() == DraftState.LANDED)
        .map(Row::change)
        .distinct()
        .toList()
        .forEach(change -> supersedeOpenDrafts(change, _ -> true));
  }

  /** Supersedes the selected drafts of {@code change} that were open before this entry. */
  void supersedeOpenDrafts(ChangesetId change, Predicate<ChangesetId> isSelected) {
    for (Row row : index.listChangeRows(change)) {
      if (row.state() == DraftState.OPEN
          && changedRows.size() < MAX_SUPERSEDED_COUNT
          && isSelected.test(row.id())) {
        setState(row.id(), DraftState.SUPERSEDED, null);
      }
    }
  }

  /** Has no effect on a draft that is in {@code state}, landed or abandoned. */
  public void setState(ChangesetId id, DraftState state, @Nullable ChangesetId landedAs) {
    Row row = findRow(id);
    if (row != null
        && row.state() != state
        && (row.state() == DraftState.OPEN || row.state() == DraftState.SUPERSEDED)) {
      putRow(new Row(row.number(), id, row.change(), row.eventId(), state, landedAs));
    }
  }

  /**
   * Records a land from before the index existed. A migration cannot know its log index, so its
   * event directly follows the draft's listing, also on a replica that replays the entry.
   */
  public void addLegacyLand(ChangesetId id, ChangesetId landedAs) {
    setNextEventId(index.readRow(id).eventId() + 1);
    setState(id, DraftState.LANDED, landedAs);
  }

  void setNextEventId(long eventId) {
    nextEventId = eventId;
  }

  void finishEntry() {
    if (!changedRows.isEmpty()) {
      changedBlocks.forEach((blockIndex, block) ->
          buffer.addRecord(Column.DRAFTS, DraftKeys.encodeStateBlock(blockIndex), block));
      buffer.addRecord(
          Column.DRAFTS,
          DraftKeys.HEAD,
          new Encoder(20).writeVarint(draftCount).writeVarint(lastEventId).toByteArray());
      buffer.runAfterWrite(index::signalWrite);
    }
  }

  boolean isOpen(ChangesetId id) {
    Row row = findRow(id);
    return row != null && row.state() == DraftState.OPEN;
  }

  private @Nullable Row findRow(ChangesetId id) {
    Row row = changedRows.get(id);
    return row != null ? row : index.findRow(id);
  }

  private void putRow(Row row) {
    changedRows.put(row.id(), row);
    byte[] block =
        changedBlocks.computeIfAbsent(
            row.number() / DraftKeys.STATE_BLOCK_SIZE, index::readStateBlock);
    block[(int) (row.number() % DraftKeys.STATE_BLOCK_SIZE)] = (byte) row.state().getCode();
    buffer.addRecord(Column.DRAFTS, DraftKeys.encodeRecord(row.number()), row.encode());
    buffer.addRecord(
        Column.DRAFTS,
        DraftKeys.encodeEvent(nextEventId),
        new Encoder(12).writeVarint(row.number()).writeByte(row.state().getCode()).toByteArray());
    lastEventId = Math.max(lastEventId, nextEventId++);
  }

  /** Returns a term for each file and each directory above one, or the term of large drafts. */
  private static List<byte[]> listPathTerms(Iterator<FileChange> files) {
    List<byte[]> terms = new ArrayList<>();
    int sizeBytes = 0;
    RepositoryPath previous = RepositoryPath.ROOT;
    while (files.hasNext()) {
      RepositoryPath file = files.next().path();
      for (RepositoryPath path = file; !previous.isWithin(path); path = path.getParent()) {
        terms.add(DraftKeys.encodePathTerm(path));
        sizeBytes += terms.getLast().length;
        if (terms.size() > MAX_PATH_TERM_COUNT || sizeBytes > MAX_PATH_TERM_BYTES) {
          return new ArrayList<>(List.of(DraftKeys.LARGE_DRAFTS));
        }
      }
      previous = file;
    }
    return terms;
  }
}
