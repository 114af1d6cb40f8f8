package dev.piton.server.endpoint;

import dev.piton.api.FileContent;
import dev.piton.api.Repository;
import dev.piton.api.Want;
import dev.piton.client.protocol.Headers;
import dev.piton.model.BlobRef;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import dev.piton.server.http.Exchange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/**
 * Sends one file. A whole file takes one fetch; a part of one takes another, for its chunks only.
 */
final class FileResponse implements FileContent.Visitor {
  private final Exchange exchange;
  private final ChangesetId changeset;
  private final Consumer<TreeValue.File> redactionCheck;
  private ByteRange range = ByteRange.EMPTY;

  private FileResponse(
      Exchange exchange, ChangesetId changeset, Consumer<TreeValue.File> redactionCheck) {
    this.redactionCheck = redactionCheck;
    this.exchange = exchange;
    this.changeset = changeset;
  }

  /** {@code depth} is CONTENT if the request needs all of the content, and otherwise PATH. */
  static void sendFile(
      Exchange exchange,
      Repository repository,
      ChangesetId changeset,
      RepositoryPath path,
      Want.Depth depth)
      throws IOException {
    FileResponse response =
        new FileResponse(
            exchange, changeset, file -> repository.getPolicy().redactions().checkFile(path, file));
    BlobRef blob = FileContent.visitFile(repository, changeset, path, depth, response).blob();
    if (depth == Want.Depth.PATH) {
      ContentResponse.sendRange(exchange, repository, blob, response.range);
    }
  }

  @Override
  public void visitHeader(StoredObject header) {
    exchange.setRevisionHeaders(changeset, Changeset.decode(header).sequence());
  }

  @Override
  public void visitFile(TreeValue.File file) {
    redactionCheck.accept(file);
    BlobRef blob = file.blob();
    exchange.reserveResponseMemory(blob.sizeBytes());
    exchange.setHeader("Piton-Mode", file.mode().getWireName());
    try {
      range = ContentResponse.beginResponse(exchange, blob.id().digest(), blob.sizeBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void visitChunk(byte[] content) {
    try {
      exchange.openResponse(Headers.BINARY_TYPE).write(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
