package dev.piton.search.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.BlobRef;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the objects beneath one root that an index lacks. A tree is added after all its children, so
 * the index is valid wherever the work stops. Not thread-safe.
 */
final class TreeIndexer {
  private record PendingBlob(BlobRef blob, int node) {}

  private final SearchIndex index;
  private final ContentReader reader;
  private final Runnable pacer;
  private final long maxHeapBytes;
  private final List<PendingBlob> pendingBlobs = new ArrayList<>();
  private long pendingBytes;
  private SegmentChain chain;
  private SegmentBuilder builder;

  TreeIndexer(SearchIndex index, ContentReader reader, Runnable pacer, long maxHeapBytes) {
    this.index = index;
    this.reader = reader;
    this.pacer = pacer;
    this.maxHeapBytes = maxHeapBytes;
    chain = index.getChain();
    builder = new SegmentBuilder(chain.getNodeCount());
  }

  /** Returns the node of {@code root}. */
  int indexRoot(TreeId root) throws IOException {
    int node = indexTree(root);
    flushSegment();
    return node;
  }

  private int findNode(long key) {
    int node = builder.findNode(key);
    return node != KeyTable.ABSENT ? node : chain.findNode(key);
  }

  private int indexTree(TreeId id) throws IOException {
    long key = KeyTable.computeKey(chain.salt(), id);
    int node = findNode(key);
    if (node != KeyTable.ABSENT) {
      return node;
    }
    StoredObject object = reader.readObjects(List.of(id)).getFirst();
    if (object == null) {
      throw PitonException.unavailable("cannot read " + id.describe());
    }
    IntStream.Builder children = IntStream.builder();
    StringBuilder names = new StringBuilder("/");
    for (Tree.Member member : Tree.decode(object).members()) {
      if (member.value() instanceof TreeValue.Directory directory) {
        children.add(indexTree(directory.id()));
      } else if (member.value() instanceof TreeValue.File file) {
        children.add(indexBlob(file.blob()));
      }
      if (member instanceof Tree.Entry entry) {
        names.append(entry.name()).append('/');
      }
    }
    node = builder.addNode(key);
    builder.addChildren(node, children.build().toArray());
    byte[] nameBytes = names.toString().getBytes(UTF_8);
    SignatureBuilder signature = new SignatureBuilder(Field.NAMES, nameBytes.length);
    signature.addBytes(nameBytes);
    builder.addSignature(node, Field.NAMES, signature.buildSignature());
    finishStep();
    return node;
  }

  private int indexBlob(BlobRef blob) throws IOException {
    long key = KeyTable.computeKey(chain.salt(), blob.id());
    int node = findNode(key);
    if (node == KeyTable.ABSENT) {
      node = builder.addNode(key);
      pendingBlobs.add(new PendingBlob(blob, node));
      pendingBytes += blob.sizeBytes();
      if (pendingBytes >= ContentReader.BATCH_BYTES
          || pendingBlobs.size() >= ContentReader.BATCH_COUNT) {
        signPendingBlobs();
        finishStep();
      }
    }
    return node;
  }

  /** A binary blob has no signature, and is never a candidate. An unreadable one always is. */
  private void signPendingBlobs() {
    List<@Nullable StoredObject> objects =
        reader.readObjects(
            pendingBlobs.stream().map(pending -> pending.blob.getFirstObject()).toList());
    for (int position = 0; position < objects.size(); position++) {
      PendingBlob pending = pendingBlobs.get(position);
      SignatureBuilder signature = new SignatureBuilder(Field.CONTENT, pending.blob.sizeBytes());
      boolean isRead =
          reader.visitText(
              pending.blob,
              objects.get(position),
              part -> {
                signature.addBytes(part);
                pacer.run();
                return true;
              });
      if (!isRead || signature.hasText()) {
        builder.addSignature(
            pending.node,
            Field.CONTENT,
            isRead ? signature.buildSignature() : SignatureBuilder.SATURATED);
      }
    }
    pendingBlobs.clear();
    pendingBytes = 0;
  }

  private void finishStep() throws IOException {
    pacer.run();
    if (builder.getHeapBytes() >= maxHeapBytes) {
      flushSegment();
    }
  }

  private void flushSegment() throws IOException {
    signPendingBlobs();
    if (builder.getHeapBytes() > 0) {
      index.appendSegment(builder, pacer);
      chain = index.getChain();
      builder = new SegmentBuilder(chain.getNodeCount());
    }
  }
}
