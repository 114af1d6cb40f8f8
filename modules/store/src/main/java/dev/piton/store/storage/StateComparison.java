package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftService;
import dev.piton.api.DraftState;
import dev.piton.api.Lookups;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.store.storage.UploadTable.Upload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks that another copy of the state has every acknowledged write of a database: its lands,
 * refs, listed drafts, their abandonments and its uploads. A copy at a later log index has them,
 * unless a release before 0.3.0 has made the stores differ.
 */
public final class StateComparison {
  private static final int DRAFT_INDEX_VERSION = 3;
  private static final int PEER_CALL_CONCURRENCY = 16;

  /** The other copy lacks a write, of which the database may be the only copy. */
  public static final class MissingWriteException extends IOException {
    private static final long serialVersionUID = 1;

    private MissingWriteException(String copyName, String write) {
      super(
          "%s lacks this store's %s; follow \"Stores that differ\" in docs/consensus.md"
              .formatted(copyName, write));
    }
  }

  private record Draft(ChangesetId id, boolean isAbandoned) {}

  private interface Copy {
    boolean hasLand(Tip tip);

    Stream<Ref> streamRefs();

    /** Returns those of {@code ids} that are listed. */
    Stream<Draft> findDrafts(List<ChangesetId> ids);

    /** Ignores the uploads that a collection may have deleted. */
    Optional<Upload> findMissingUpload(Stream<Upload> uploads);
  }

  private StateComparison() {}

  /** Throws {@link MissingWriteException} unless {@code snapshot} can replace {@code storage}. */
  public static void compareWithSnapshot(Storage storage, Path snapshot) throws IOException {
    compareWithSnapshot(storage, snapshot, true);
  }

  /**
   * Without {@code includesAllWrites} it skips the drafts and uploads, whose number has no bound.
   */
  public static void compareWithSnapshot(Storage storage, Path snapshot, boolean includesAllWrites)
      throws IOException {
    try (Database copy = Database.openReadOnly(snapshot, _ -> {})) {
      compareStates(
          storage.getDatabase(),
          new SnapshotCopy(copy, storage.getUploads().readCollectionCount()),
          "the snapshot",
          includesAllWrites);
    }
  }

  /**
   * Throws {@link MissingWriteException} unless {@code peer} has what is flushed to the RocksDB
   * files in {@code path}. Returns their applied index, or nothing if they are unreadable.
   */
  public static OptionalLong compareWithPeer(Path path, Repository peer, String peerName)
      throws IOException {
    AtomicBoolean isReadable = new AtomicBoolean();
    try (Database database = Database.openReadOnly(path, _ -> isReadable.set(false))) {
      isReadable.set(true);
      if (database.readValue(Column.MAIN, Keys.VERSION) == null) {
        return OptionalLong.of(0); // Nothing was flushed.
      }
      compareStates(database, new PeerCopy(peer), "store=" + peerName, true);
      return OptionalLong.of(new MainTable(database).readAppliedIndex());
    } catch (IOException e) {
      if (isReadable.get()) {
        throw e;
      }
      return OptionalLong.empty();
    }
  }

  private static void compareStates(
      Database database, Copy copy, String copyName, boolean includesAllWrites) throws IOException {
    Optional<String> missingWrite;
    try {
      Tip tip = new MainTable(database).readTip();
      missingWrite =
          !copy.hasLand(tip)
              ? Optional.of("changeset=" + tip.changeset())
              : !includesAllWrites
                  ? describeMissingRef(database, copy)
                  : streamDrafts(database)
                      .gather(Gatherers.windowFixed(DraftService.MAX_STATUS_COUNT))
                      .flatMap(drafts -> describeMissingDrafts(drafts, copy))
                      .findFirst()
                      .or(() -> describeMissingRef(database, copy))
                      .or(() ->
                          copy.findMissingUpload(openUploads(database).streamUploads())
                              .map(upload -> "upload " + upload.id().describe()));
    } catch (PitonException e) {
      throw new IOException("cannot compare with " + copyName + ": " + e.getMessage(), e);
    }
    if (missingWrite.isPresent()) {
      throw new MissingWriteException(copyName, missingWrite.get());
    }
  }

  /** No entry deletes a ref, and only a move raises its version. */
  private static Optional<String> describeMissingRef(Database database, Copy copy) {
    Map<RefName, Ref> missing = new TreeMap<>();
    new RefTable(database).streamRefs().forEach(ref -> missing.put(ref.name(), ref));
    if (!missing.isEmpty()) {
      copy.streamRefs()
          .forEach(found ->
              missing.computeIfPresent(
                  found.name(),
                  (_, own) ->
                      found.equals(own)
                              || (found.version() > own.version()
                                  && !found.changeset().equals(found.start())
                                  && found.start().equals(own.start()))
                          ? null
                          : own));
    }
    return missing.keySet().stream().findFirst().map(RefName::describe);
  }

  /** No entry unlists a draft or ends its abandonment. */
  private static Stream<String> describeMissingDrafts(List<Draft> drafts, Copy copy) {
    Set<Draft> found =
        copy.findDrafts(drafts.stream().map(Draft::id).toList()).collect(Collectors.toSet());
    return drafts.stream()
        .filter(draft -> !found.contains(draft) && !found.contains(new Draft(draft.id(), true)))
        .map(draft -> (draft.isAbandoned() ? "abandonment of draft=" : "draft=") + draft.id());
  }

  private static Stream<Draft> streamDrafts(Database database) {
    if (!hasDraftIndex(database)) {
      return RecordStreams.streamRecords(database, Column.MAIN, Keys.DRAFT_PREFIX)
          .map(record -> new Draft(new Decoder(record.value()).readChangesetId(), false));
    }
    DraftIndex index = new DraftIndex(database);
    return LongStream.range(0, index.readHead().draftCount())
        .mapToObj(index::readRow)
        .map(StateComparison::toDraft);
  }

  private static Draft toDraft(DraftIndex.Row row) {
    return new Draft(row.id(), row.state() == DraftState.ABANDONED);
  }

  private static boolean hasDraftIndex(Database database) {
    return requireNonNull(database.readValue(Column.MAIN, Keys.VERSION))[0] >= DRAFT_INDEX_VERSION;
  }

  private static UploadTable openUploads(Database database) {
    return new UploadTable(database, new ObjectTable(database));
  }

  private record SnapshotCopy(Database database, long localCollectionCount) implements Copy {
    @Override
    public Stream<Ref> streamRefs() {
      return new RefTable(database).streamRefs();
    }

    @Override
    public boolean hasLand(Tip tip) {
      return Arrays.equals(
          database.readValue(Column.MAIN, Keys.encodeSequence(tip.sequence())),
          tip.changeset().digest().toBytes());
    }

    @Override
    public Stream<Draft> findDrafts(List<ChangesetId> ids) {
      return hasDraftIndex(database)
          ? ids.stream()
              .map(new DraftIndex(database)::findRow)
              .filter(Objects::nonNull)
              .map(StateComparison::toDraft)
          : ids.stream()
              .filter(new ObjectTable(database)::hasObject)
              .map(id -> new Draft(id, false));
    }

    /** Uses no clock, since a wrong one would keep a healthy store from catching up. */
    @Override
    public Optional<Upload> findMissingUpload(Stream<Upload> uploads) {
      UploadTable table = openUploads(database);
      return table.readCollectionCount() > localCollectionCount
          ? Optional.empty()
          : uploads.filter(upload -> table.findUpload(upload.id()) == null).findFirst();
    }
  }

  private record PeerCopy(Repository peer) implements Copy {
    @Override
    public Stream<Ref> streamRefs() {
      return RefService.listRefs(peer, "").stream();
    }

    @Override
    public boolean hasLand(Tip tip) {
      return Lookups.isFound(() -> peer.resolveSequence(tip.sequence()))
          && peer.resolveSequence(tip.sequence()).equals(tip.changeset());
    }

    @Override
    public Stream<Draft> findDrafts(List<ChangesetId> ids) {
      return peer.getDrafts().readStatuses(ids).stream()
          .map(status -> new Draft(status.draft(), status.state() == DraftState.ABANDONED));
    }

    /** An expired upload is either garbage, or part of a land or a draft that the peer has. */
    @Override
    public Optional<Upload> findMissingUpload(Stream<Upload> uploads) {
      long cutoffMillis = Instant.now().minus(UploadTable.RETENTION).toEpochMilli();
      return uploads
          .filter(upload -> upload.timeMillis() >= cutoffMillis)
          .gather(
              Gatherers.mapConcurrent(
                  PEER_CALL_CONCURRENCY,
                  (Upload upload) ->
                      hasUpload(upload.id()) ? Optional.<Upload>empty() : Optional.of(upload)))
          .flatMap(Optional::stream)
          .findFirst();
    }

    private boolean hasUpload(ObjectId id) {
      return id instanceof BlobId blob
          ? Lookups.isFound(() -> peer.findBlob(blob))
          : Lookups.isFound(() -> peer.fetch(List.of(new Want.Single(id)), _ -> {}));
    }
  }
}
