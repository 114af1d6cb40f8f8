package dev.piton.server.endpoint;

import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Walker;
import dev.piton.api.Want;
import dev.piton.client.wire.Headers;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import dev.piton.server.http.Exchange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one file. A whole file takes one fetch; a part of one takes another, for its chunks only.
 */
final class FileAnswer implements Walker.Visitor {
  private final Exchange exchange;
  private final ChangesetId changeset;
  private final RepositoryPath path;
  private @Nullable BlobRef blob;
  private ByteRange range = ByteRange.EMPTY;

  private FileAnswer(Exchange exchange, ChangesetId changeset, RepositoryPath path) {
    this.exchange = exchange;
    this.changeset = changeset;
    this.path = path;
  }

  /** {@code depth} is CONTENT if the request needs all of the content, and otherwise PATH. */
  static void sendFile(
      Exchange exchange,
      Repository repository,
      ChangesetId changeset,
      RepositoryPath path,
      Want.Depth depth)
      throws IOException {
    FileAnswer answer = new FileAnswer(exchange, changeset, path);
    Walker.visitWalk(
        repository, new Want.Walk(changeset, PathSelection.of(List.of(path)), depth), answer);
    if (answer.blob == null) {
      throw PrefetchedTrees.createAbsentPathError(changeset, path);
    }
    if (depth == Want.Depth.PATH) {
      ContentAnswer.sendRange(exchange, repository, answer.blob, answer.range);
    }
  }

  static PitonException createTypeError(RepositoryPath path, FileMode mode) {
    return PitonException.invalidRequest(
        "path="
            + PitonException.quoteValue(path.toString())
            + " is a "
            + mode.getWireName()
            + ", not a file");
  }

  @Override
  public void visitMetadata(StoredObject object) {
    if (object.id() instanceof ChangesetId) {
      exchange.setRevisionHeaders(changeset, Changeset.decode(object).sequence());
    }
  }

  @Override
  public void visitEntry(RepositoryPath entryPath, TreeValue value) {
    if (!entryPath.equals(path)) {
      return;
    }
    if (!(value instanceof TreeValue.File file)) {
      throw createTypeError(path, value.mode());
    }
    blob = file.blob();
    exchange.reserveResponseMemory(blob.sizeBytes());
    exchange.setHeader("Piton-Mode", file.mode().getWireName());
    try {
      range = ContentAnswer.beginAnswer(exchange, blob.id().digest(), blob.sizeBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void visitContent(StoredObject content) {
    try {
      exchange.openResponse(Headers.BINARY_TYPE).write(content.decode());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
