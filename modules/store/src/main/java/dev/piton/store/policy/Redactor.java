package dev.piton.store.policy;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Policy;
import dev.piton.api.Redactions;
import dev.piton.api.Tip;
import dev.piton.model.BlobId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Manifest;
import dev.piton.model.ManifestId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.store.entry.UploadCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.UploadTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Computes one change of the redactions, on the leader. Not thread-safe. */
final class Redactor {
  private record Subtree(RepositoryPath path, TreeId id) {}

  private final Storage storage;
  private final LogClient logClient;

  /**
   * The trees that have no redacted file, so that a second scan reads only what has landed since.
   */
  private final Set<TreeId> cleanTrees = ConcurrentHashMap.newKeySet();

  Redactor(Storage storage, LogClient logClient) {
    this.storage = storage;
    this.logClient = logClient;
  }

  Policy redactBlobs(Policy old, List<BlobId> ids) {
    ids.forEach(storage.getObjects()::findBlob);
    Set<BlobId> blobs = new HashSet<>(old.redactions().getBlobIds());
    blobs.addAll(ids);
    Redactions next = resolveObjects(blobs, old.redactions().getCleanSequence());
    // The long scan and its usual refusal come first, and so affect no land.
    checkTip(next);
    logClient.getFence().announcePolicy(old.withRedactions(next));
    // Once this entry is applied, so is every land that was checked without the new list.
    LogClient.awaitApplied(
        logClient.proposeEntry(new UploadCommand(0, List.of()), null), LogClient.COMMIT_TIMEOUT);
    return old.withRedactions(next.withCleanSequence(checkTip(next)));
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

  private Redactions resolveObjects(Set<BlobId> blobs, long cleanSequence) {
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
    return new Redactions(objectsByBlob, cleanSequence);
  }

  /**
   * Returns the sequence of a tip that has none of {@code redactions}. It scans level by level, in
   * parallel.
   */
  private long checkTip(Redactions redactions) {
    Tip tip = logClient.getTip();
    try {
      List<Subtree> level = List.of(new Subtree(RepositoryPath.ROOT, tip.root()));
      while (!level.isEmpty()) {
        level =
            level.parallelStream()
                .filter(tree -> cleanTrees.add(tree.id()))
                .flatMap(tree -> checkTree(redactions, tree).stream())
                .toList();
      }
    } catch (PitonException e) {
      throw e.getCode() != ErrorCode.REDACTED
          ? e
          : PitonException.invalidRequest(
              "main's tip has that content, so land its removal first; a read of the tip would fail with: "
                  + e.getMessage());
    }
    return tip.sequence();
  }

  /** Returns the directories and shards of {@code tree}. */
  private List<Subtree> checkTree(Redactions redactions, Subtree tree) {
    ObjectTable objects = storage.getObjects();
    List<Subtree> children = new ArrayList<>();
    for (Tree.Member member : objects.parseTree(objects.readObject(tree.id())).members()) {
      RepositoryPath path =
          member instanceof Tree.Entry entry ? tree.path().resolve(entry.name()) : tree.path();
      if (member.value() instanceof TreeValue.Directory directory) {
        children.add(new Subtree(path, directory.id()));
      } else {
        redactions.checkChunks(path, member.value(), objects::readObject);
      }
    }
    return children;
  }
}
