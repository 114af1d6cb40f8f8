package dev.piton.workspace.checkout;

import static java.util.Objects.requireNonNull;

import dev.piton.api.ObjectSource;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Decoder;
import dev.piton.model.Manifest;
import dev.piton.model.StoredObject;
import dev.piton.model.Tree;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Fetches listed files into a {@link FileSink}, many per request. */
public final class ContentFetcher {
  private static final int MAX_WANT_COUNT = 4096;

  private ContentFetcher() {}

  /** Passes the new side of each of {@code differences} to {@code sink}. */
  public static void fetchNewSides(
      ObjectSource source, List<TreeDiff.Difference> differences, FileSink sink) {
    fetchNewSides(source, differences, sink, (_, _, _) -> {});
  }

  static void fetchNewSides(
      ObjectSource source,
      List<TreeDiff.Difference> differences,
      FileSink sink,
      Download.Progress progress) {
    List<Want> wants = new ArrayList<>();
    Queue<TreeDiff.Difference> files = new ArrayDeque<>();
    long fileCount = 0;
    long sizeBytes = 0;
    for (TreeDiff.Difference difference : differences) {
      if (difference.newValue() instanceof TreeValue.File file && sink.needsContent()) {
        files.add(difference);
        listObjects(source, file.blob()).forEach(id -> wants.add(new Want.Single(id)));
        sizeBytes += file.sizeBytes();
      } else if (difference.newValue() != null) {
        files.add(difference);
      }
      if (++fileCount == differences.size() || wants.size() >= MAX_WANT_COUNT) {
        fetchBatch(source, wants, files, sink);
        files.forEach(file -> sink.beginFile(file.path(), requireNonNull(file.newValue())));
        files.clear();
        progress.reportProgress(fileCount, differences.size(), sizeBytes);
      }
    }
    sink.flush();
  }

  private static List<BlobId> listObjects(ObjectSource source, BlobRef blob) {
    return blob.manifest() == null
        ? List.of(blob.id())
        : Manifest.decode(source.readObject(blob.manifest())).chunks();
  }

  private static void fetchBatch(
      ObjectSource source, List<Want> wants, Queue<TreeDiff.Difference> files, FileSink sink) {
    if (wants.isEmpty()) {
      return;
    }
    Walker walker =
        new Walker(
            wants,
            new Walker.Visitor() {
              private long remainingBytes;

              @Override
              public void visitContent(StoredObject content) {
                WorkspaceException.checkNotInterrupted();
                // A submodule has no content, and keeps its position among the files.
                while (remainingBytes <= 0) {
                  TreeDiff.Difference file = files.remove();
                  TreeValue value = requireNonNull(file.newValue());
                  remainingBytes =
                      value instanceof TreeValue.File ? Math.max(1, value.sizeBytes()) : 0;
                  sink.beginFile(file.path(), value);
                }
                remainingBytes -= Manifest.CHUNK_BYTES;
                sink.appendContent(content);
              }
            },
            Tree::decode);
    source.fetch(List.copyOf(wants), walker);
    Decoder.check(walker.getNextId() == null, "the response to a fetch ended early");
    wants.clear();
  }
}
