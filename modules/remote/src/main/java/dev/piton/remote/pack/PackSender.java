package dev.piton.remote.pack;

import static java.util.Objects.requireNonNull;

import dev.piton.api.GitObject;
import dev.piton.api.RedactedCommits;
import dev.piton.api.Repository;
import dev.piton.api.Want;
import dev.piton.model.BlobDecoder;
import dev.piton.model.BlobDecoder.ContentSink;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Manifest;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import dev.piton.remote.pack.ObjectSelection.Parts;
import dev.piton.remote.pack.ObjectSelection.TreePlan;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Streams the objects of an {@link ObjectSelection}. Not thread-safe. */
public final class PackSender {
  /** The memory of a pack's buffers, whatever its size. */
  public static final int BUFFER_BYTES = 128 << 10;

  private static final int BATCH_BLOB_COUNT = 2048;
  private static final int BATCH_COMMIT_COUNT = 1024;

  private final TreeBatches batches;
  private final Repository repository;
  private final ObjectSelection selection;
  private final PackWriter writer;
  private final ChainSender chainSender;
  private final BlobDecoder decoder = new BlobDecoder();
  private final List<BlobId> pendingBlobs = new ArrayList<>();

  private PackSender(GitObjects objects, ObjectSelection selection, PackWriter writer) {
    this.batches = new TreeBatches(objects, selection::recordProgress);
    this.repository = objects.getRepository();
    this.selection = selection;
    this.writer = writer;
    this.chainSender = new ChainSender(repository, writer, objects.getBatchBytes());
  }

  /** After a failure the pack lacks its checksum, so no client accepts it. */
  public static void sendPack(
      GitObjects objects, ObjectSelection selection, boolean compresses, OutputStream output)
      throws IOException {
    try (PackWriter writer = new PackWriter(output, selection.getObjectCount(), compresses)) {
      new PackSender(objects, selection, writer).writeObjects();
      writer.finishPack();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void writeObjects() throws IOException {
    List<CommitNode> commits = selection.getCommits().reversed();
    for (int start = 0; start < commits.size(); start += BATCH_COMMIT_COUNT) {
      List<GitObject.Commit> batch =
          commits.subList(start, Math.min(commits.size(), start + BATCH_COMMIT_COUNT)).stream()
              .map(CommitNode::commit)
              .toList();
      RedactedCommits.checkCommits(repository, batch);
      for (GitObject.Commit commit : batch) {
        writer.writeObject(GitType.COMMIT, commit.content(), true);
      }
    }
    selection.getBloblessTrees().writeTrees(writer);
    List<TreePlan> plans = selection.getTreePlans();
    for (int start = 0; start < plans.size(); ) {
      start += writeTrees(plans.subList(start, plans.size()));
    }
    for (GitObject object : selection.getLooseObjects()) {
      if (object instanceof GitObject.Inline inline) {
        writer.writeObject(inline.type(), inline.content(), true);
      } else {
        GitObject.Stored stored = (GitObject.Stored) object;
        writeStored(stored.type(), stored.content());
      }
    }
    writePendingBlobs();
    for (Deltas.TreeDelta tree : selection.getDeltas().getTrees()) {
      writer.writeDelta(tree.base(), tree.delta(), false);
    }
    chainSender.sendChains(selection.getDeltas().getChains());
  }

  /** Writes a prefix of {@code plans}, and returns its length. */
  private int writeTrees(List<TreePlan> plans) throws IOException {
    TreeBatches.Batch<TreePlan> batch =
        batches.loadBatch(plans, plan -> plan.kept() == null ? List.of(plan.tree()) : List.of());
    Map<GitId, GitTree> trees = batch.trees();
    for (TreePlan plan : batch.items()) {
      Parts parts =
          plan.kept() != null
              ? plan.kept()
              : plan.extractParts(requireNonNull(trees.get(plan.tree().id())));
      if (parts.content() != null) {
        // A tree is mostly ids.
        writer.writeObject(GitType.TREE, parts.content(), false);
      }
      for (BlobRef blob : parts.blobs()) {
        writeStored(GitType.BLOB, blob);
      }
    }
    return batch.items().size();
  }

  private void writeStored(GitType type, BlobRef content) throws IOException {
    if (type == GitType.BLOB && content.manifest() == null) {
      pendingBlobs.add(content.id());
      if (pendingBlobs.size() == BATCH_BLOB_COUNT) {
        writePendingBlobs();
      }
    } else {
      writer.beginObject(type, content.sizeBytes(), true);
      List<BlobId> chunks =
          content.manifest() == null
              ? List.of(content.id())
              : Manifest.decode(repository.readObject(content.manifest())).chunks();
      fetchBlobs(chunks, (bytes, length, _) -> writer.write(bytes, 0, length));
      writer.endObject();
    }
  }

  private void writePendingBlobs() {
    if (!pendingBlobs.isEmpty()) {
      fetchBlobs(
          pendingBlobs,
          (bytes, length, isCompressible) -> {
            // What zstd could not shrink, deflate cannot either.
            writer.beginObject(GitType.BLOB, length, isCompressible);
            writer.write(bytes, 0, length);
            writer.endObject();
          });
      pendingBlobs.clear();
    }
  }

  /** A node verifies what its fetch returns, and Git hashes each object, so this does neither. */
  private void fetchBlobs(List<BlobId> ids, ContentSink sink) {
    decoder.decodeBlobs(
        ids,
        objects -> repository.fetch(ids.stream().<Want>map(Want.Single::new).toList(), objects),
        sink);
  }
}
