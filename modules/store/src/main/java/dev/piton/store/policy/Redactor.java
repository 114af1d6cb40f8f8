package dev.piton.store.policy;

import static java.util.Objects.requireNonNull;

import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.MergeSources;
import dev.piton.api.Policy;
import dev.piton.api.Redactions;
import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.ErrorCode;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.store.entry.RecordMergesCommand;
import dev.piton.store.entry.UploadCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.UploadTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the changes of the redactions, on the leader. Thread-safe. */
final class Redactor {
  private static final Duration SCAN_WAIT = Duration.ofSeconds(2);

  /**
   * A sender can record any number of merges, which must not fill the policy and block a redaction.
   */
  private static final int MAX_COVERED_COUNT = 2048;

  private static final BlobId EMPTY_BLOB = new BlobId(Digest.compute(new byte[0]));

  private final Storage storage;
  private final LogClient logClient;

  /** Guarded by this. One scan runs at a time. */
  private @Nullable TipScan lastScan;

  Redactor(Storage storage, LogClient logClient) {
    this.storage = storage;
    this.logClient = logClient;
  }

  /**
   * Returns whether the scan that {@link #redactBlobs} needs has ended, after a short wait. It
   * delays no other change.
   */
  boolean prepareRedaction(Policy old, List<BlobId> ids) {
    return awaitScan(resolveRedactions(old, ids).subtract(old.redactions())).isPresent();
  }

  Policy redactBlobs(Policy old, List<BlobId> ids) {
    Redactions next = resolveRedactions(old, ids);
    // After a restore, the tip may have a blob that is already redacted.
    Redactions added = next.subtract(old.redactions());
    long scannedSequence =
        awaitScan(added)
            .orElseThrow(
                () -> PitonException.overloaded("the scan of main's tip is still running"));
    dropScan();
    logClient.getFence().announcePolicy(old.withRedactions(next));
    // Once this entry is applied, so is every land that was checked without the new list.
    LogClient.awaitApplied(
        logClient.proposeEntry(new UploadCommand(0, List.of()), null), LogClient.COMMIT_TIMEOUT);
    long tipSequence = logClient.getTip().sequence();
    ObjectTable objects = storage.getObjects();
    try {
      // Git could not even fetch the tip alone.
      added.checkMessage(
          objects
              .readChangeset(storage.getMain().readChangesetId(tipSequence))
              .description()
              .message());
      for (long sequence = scannedSequence + 1; sequence <= tipSequence; sequence++) {
        objects
            .readChangeset(storage.getMain().readChangesetId(sequence))
            .files()
            .iterateFiles(objects::readObject)
            .forEachRemaining(
                file -> added.checkChunks(file.path(), file.value(), objects::readObject));
      }
    } catch (PitonException e) {
      throw translateFailure(e);
    }
    return old.withRedactions(
        next.withCleanSequence(
            Math.max(
                tipSequence,
                old.redactions().isEmpty() ? 0 : old.redactions().getCleanSequence())));
  }

  private Redactions resolveRedactions(Policy old, List<BlobId> ids) {
    if (ids.contains(EMPTY_BLOB)) {
      throw PitonException.invalidRequest(
          "blob="
              + EMPTY_BLOB
              + " is the empty file; a command that computed this id has probably failed");
    }
    Set<BlobId> blobs = new HashSet<>(old.redactions().getBlobIds());
    blobs.addAll(ids);
    return resolveObjects(blobs, old.redactions().getCleanSequence());
  }

  /** Returns the sequence of a tip without {@code redactions}, or nothing while a scan runs. */
  private OptionalLong awaitScan(Redactions redactions) {
    TipScan scan = findScan(redactions);
    Deadline deadline = Deadline.after(SCAN_WAIT);
    if (!deadline.awaitCompletion(scan.getResult()) || !scan.getRedactions().equals(redactions)) {
      return OptionalLong.empty();
    }
    try {
      return OptionalLong.of(deadline.awaitResult(scan.getResult(), "the scan of main's tip"));
    } catch (PitonException e) {
      dropScan();
      throw translateFailure(e);
    }
  }

  /** Starts a scan unless one of these redactions exists, or one of others is running. */
  private synchronized TipScan findScan(Redactions redactions) {
    if (lastScan == null
        || (lastScan.getResult().isDone() && !lastScan.getRedactions().equals(redactions))) {
      lastScan = new TipScan(storage.getObjects(), redactions, logClient.getTip());
    }
    return lastScan;
  }

  /** A later call then sees a removal that has landed since. */
  private synchronized void dropScan() {
    if (lastScan != null && lastScan.getResult().isDone()) {
      lastScan = null;
    }
  }

  private static PitonException translateFailure(PitonException failure) {
    return failure.getCode() != ErrorCode.REDACTED
        ? failure
        : PitonException.invalidRequest(
            "main's tip has that content, so land its removal first; a read of the tip would fail with: "
                + failure.getMessage());
  }

  /** A blob that is not redacted is no error, so that the call can be repeated. */
  Policy unredactBlobs(Policy old, List<BlobId> ids) {
    Set<BlobId> blobs = new HashSet<>(old.redactions().getBlobIds());
    for (BlobId id : ids) {
      if (!blobs.remove(id)) {
        var _ = storage.getObjects().findBlob(id);
      }
    }
    return old.withRedactions(resolveObjects(blobs, old.redactions().getCleanSequence()));
  }

  /** Returns {@code old} itself unless a blob that arrived since shares a redacted chunk. */
  Policy releaseSharedChunks(Policy old) {
    Redactions next =
        resolveObjects(old.redactions().getBlobIds(), old.redactions().getCleanSequence());
    return next.equals(old.redactions()) ? old : old.withRedactions(next);
  }

  /** Implements {@link MergeSources#RECORD}. */
  void recordMerges(List<MergeSources> merges) {
    List<MergeSources> absent = merges.stream().filter(merge -> !hasBlob(merge.merged())).toList();
    if (!absent.isEmpty() && logClient.getClusterVersion() >= ClusterVersion.V8) {
      LogClient.awaitApplied(
          logClient.proposeEntry(new RecordMergesCommand(absent), null), LogClient.COMMIT_TIMEOUT);
    }
  }

  private boolean hasBlob(BlobId id) {
    try {
      var _ = storage.getObjects().findBlob(id);
      return true;
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  /** Each of {@code blobs} covers the merged blobs that hold its content, and their objects. */
  private Redactions resolveObjects(Set<BlobId> blobs, long cleanSequence) {
    Map<BlobId, List<BlobId>> coveredByBlob = new HashMap<>();
    blobs.forEach(blob -> coveredByBlob.put(blob, listCoveredBlobs(blob)));
    Map<BlobId, List<ObjectId>> parts =
        resolveParts(
            coveredByBlob.values().stream().flatMap(List::stream).collect(Collectors.toSet()));
    Map<BlobId, List<ObjectId>> objectsByBlob = new HashMap<>();
    coveredByBlob.forEach((blob, covered) ->
        objectsByBlob.put(
            blob,
            covered.stream()
                .flatMap(id ->
                    Stream.<ObjectId>concat(Stream.of(id), requireNonNull(parts.get(id)).stream()))
                .filter(id -> !id.equals(blob))
                .toList()));
    return new Redactions(objectsByBlob, cleanSequence);
  }

  /** Returns {@code blob}, and the merged blobs that derive from it. */
  private List<BlobId> listCoveredBlobs(BlobId blob) {
    List<BlobId> covered = new ArrayList<>(List.of(blob));
    Set<BlobId> seen = new HashSet<>(covered);
    for (int index = 0; index < covered.size() && covered.size() < MAX_COVERED_COUNT; index++) {
      storage.getPolicies().listMergedBlobs(covered.get(index)).stream()
          .filter(seen::add)
          .forEach(covered::add);
    }
    return covered.subList(0, Math.min(covered.size(), MAX_COVERED_COUNT));
  }

  /**
   * Returns, for each large one of {@code blobs}, its manifest and the chunks that only they have.
   */
  private Map<BlobId, List<ObjectId>> resolveParts(Set<BlobId> blobs) {
    Map<BlobId, List<ObjectId>> objectsByBlob = new HashMap<>();
    Map<ObjectId, Manifest> manifests = new HashMap<>();
    for (BlobId id : blobs) {
      objectsByBlob.put(id, List.of());
      // Each large blob has this record, unless it was an unused upload and has been collected.
      UploadTable.Upload upload = storage.getUploads().findUpload(id);
      ManifestId manifest = upload == null ? null : requireNonNull(upload.blob()).manifest();
      if (manifest != null) {
        manifests.put(manifest, Manifest.decode(storage.getObjects().readObject(manifest)));
      }
    }
    manifests.forEach((id, manifest) -> {
      Stream<BlobId> ownChunks =
          manifest.chunks().stream()
              .distinct()
              .filter(chunk ->
                  storage.getUploads().streamManifests(chunk).allMatch(manifests::containsKey));
      objectsByBlob.put(
          manifest.blob(), Stream.<ObjectId>concat(Stream.of(id), ownChunks).toList());
    });
    return objectsByBlob;
  }
}
