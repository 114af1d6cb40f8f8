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
import java.util.Set;
import java.util.function.Predicate;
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
    return awaitScan(createScanTarget(old, ids)) != null;
  }

  Policy redactBlobs(Policy old, List<BlobId> ids) {
    TipScan scan = awaitScan(createScanTarget(old, ids));
    if (scan == null) {
      throw PitonException.overloaded("the scan of main's tip is still running");
    }
    dropScan();
    long scannedSequence = scan.getResult().join();
    // A merge that the tip has may be the one that removed the secret.
    Redactions next =
        resolveObjects(
            old,
            addBlobs(old, ids),
            id ->
                old.redactions().isRedacted(id)
                    || (scan.getTarget().mergedBlobs().contains(id)
                        && !scan.getFoundBlobs().contains(id)));
    Redactions added = next.subtract(old.redactions());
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

  /** It has only the new blobs: after a restore, the tip may have one that is already redacted. */
  private TipScan.Target createScanTarget(Policy old, List<BlobId> ids) {
    if (ids.contains(EMPTY_BLOB)) {
      throw PitonException.invalidRequest(
          "blob="
              + EMPTY_BLOB
              + " is the empty file; a command that computed this id has probably failed");
    }
    Redactions added =
        resolveObjects(old, addBlobs(old, ids), old.redactions()::isRedacted)
            .subtract(old.redactions());
    return new TipScan.Target(
        added,
        added.getBlobIds().stream()
            .flatMap(blob -> listMergedBlobs(blob).stream())
            .collect(Collectors.toSet()));
  }

  private static Set<BlobId> addBlobs(Policy old, List<BlobId> ids) {
    Set<BlobId> blobs = new HashSet<>(old.redactions().getBlobIds());
    blobs.addAll(ids);
    return blobs;
  }

  /** Returns a scan that has found none of the target's redactions, or null while one runs. */
  private @Nullable TipScan awaitScan(TipScan.Target target) {
    TipScan scan = findScan(target);
    Deadline deadline = Deadline.after(SCAN_WAIT);
    if (!deadline.awaitCompletion(scan.getResult()) || !scan.getTarget().equals(target)) {
      return null;
    }
    try {
      var _ = deadline.awaitResult(scan.getResult(), "the scan of main's tip");
      return scan;
    } catch (PitonException e) {
      dropScan();
      throw translateFailure(e);
    }
  }

  /** Starts a scan unless one of this target exists, or one of another is running. */
  private synchronized TipScan findScan(TipScan.Target target) {
    if (lastScan == null
        || (lastScan.getResult().isDone() && !lastScan.getTarget().equals(target))) {
      lastScan = new TipScan(storage.getObjects(), target, logClient.getTip());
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
    return old.withRedactions(
        resolveObjects(old, blobs, id -> old.redactions().isRedacted(id) && !ids.contains(id)));
  }

  /** Returns {@code old} itself unless a blob that arrived since shares a redacted chunk. */
  Policy releaseSharedChunks(Policy old) {
    Redactions next =
        resolveObjects(old, old.redactions().getBlobIds(), old.redactions()::isRedacted);
    return next.equals(old.redactions()) ? old : old.withRedactions(next);
  }

  /** Implements {@link MergeSources#RECORD}. */
  void recordMerges(List<MergeSources> merges) {
    List<MergeSources> absent =
        merges.stream().filter(merge -> merge.isDisclosure() || !hasBlob(merge.merged())).toList();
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

  /** Each of {@code blobs} covers those of its merged blobs that {@code isCovered} accepts. */
  private Redactions resolveObjects(Policy old, Set<BlobId> blobs, Predicate<BlobId> isCovered) {
    Map<BlobId, List<BlobId>> coveredByBlob = new HashMap<>();
    blobs.forEach(blob ->
        coveredByBlob.put(
            blob,
            Stream.concat(Stream.of(blob), listMergedBlobs(blob).stream().filter(isCovered))
                .toList()));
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
    return new Redactions(objectsByBlob, old.redactions().getCleanSequence());
  }

  /**
   * Returns the merged blobs that derive from {@code blob}, also through others, and that a
   * conflict has named.
   */
  private List<BlobId> listMergedBlobs(BlobId blob) {
    List<BlobId> covered = new ArrayList<>(List.of(blob));
    Set<BlobId> seen = new HashSet<>(covered);
    for (int index = 0; index < covered.size() && covered.size() < MAX_COVERED_COUNT; index++) {
      storage.getPolicies().listMergedBlobs(covered.get(index)).stream()
          .filter(seen::add)
          .forEach(covered::add);
    }
    return covered.stream()
        .limit(MAX_COVERED_COUNT)
        .skip(1)
        .filter(merged -> storage.getPolicies().listMergedBlobs(merged).contains(merged))
        .toList();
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
