package dev.piton.server.endpoint;

import static dev.piton.server.admission.RequestClass.BULK;
import static dev.piton.server.admission.RequestClass.READ;

import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.api.query.Searches;
import dev.piton.client.protocol.Headers;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectKind;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.query.read.RedactedFiles;
import dev.piton.server.archive.ArchiveWriter;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import java.io.IOException;
import java.util.List;

/**
 * The main job: main, objects, files and archives. Each costs one fetch after resolving the
 * revision.
 */
public final class ReadEndpoints {
  private final Repository repository;
  private final Searches searches;

  public ReadEndpoints(Repository repository, Searches searches) {
    this.searches = searches;
    this.repository = repository;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofGet("/v1/main", READ, this::serveMain),
        Route.ofGet("/v1/blobs/{id}", READ, this::serveBlob),
        Route.ofGet("/v1/trees/{id}", READ, exchange -> serveObject(exchange, ObjectKind.TREE)),
        Route.ofGet(
            "/v1/changesets/{id}", READ, exchange -> serveObject(exchange, ObjectKind.CHANGESET)),
        Route.ofGet("/v1/file", READ, this::serveFile, "rev", "path"),
        Route.ofGet("/v1/archive", BULK, this::serveArchive, "rev", "path", "glob"));
  }

  private void serveMain(Exchange exchange) throws IOException {
    Tip tip = repository.readMain();
    exchange.setRevisionHeaders(tip.changeset(), tip.sequence());
    ContentResponse.setCacheControl(exchange, false);
    exchange.sendJson(tip);
  }

  private void serveObject(Exchange exchange, ObjectKind kind) throws IOException {
    StoredObject object =
        exchange.computeWithMemory(() -> {
          StoredObject read = repository.readObject(kind.createId(exchange.getId()));
          exchange.holdMemory((long) read.encoded().length + read.getSizeBytes());
          return read;
        });
    ContentResponse.setCacheControl(exchange, true);
    sendObject(exchange, object);
  }

  private void serveBlob(Exchange exchange) throws IOException {
    BlobRef blob = repository.findBlob(new BlobId(exchange.getId()));
    repository.getPolicy().redactions().checkObject(blob.id());
    exchange.reserveResponseMemory(blob.sizeBytes());
    ContentResponse.setCacheControl(exchange, true);
    ContentResponse.sendRange(
        exchange,
        repository,
        blob,
        ContentResponse.beginResponse(exchange, blob.id().digest(), blob.sizeBytes()));
  }

  private void serveFile(Exchange exchange) throws IOException {
    RepositoryPath path = exchange.getQuery().getPath();

    Want.Depth depth =
        ContentResponse.needsAllContent(exchange) ? Want.Depth.CONTENT : Want.Depth.PATH;
    MainRequest request =
        depth == Want.Depth.CONTENT
            ? MainRequest.ofFile(path)
            : MainRequest.of(MainRequest.Kind.ENTRIES, List.of(path));
    ChangesetId changeset = resolveRevision(exchange, request);
    FileResponse.sendFile(exchange, repository, changeset, path, depth);
  }

  private void serveArchive(Exchange exchange) throws IOException {
    exchange.checkCanStream();
    List<RepositoryPath> named = exchange.getQuery().getPaths();
    List<String> globs = exchange.getQuery().getTexts("glob");
    List<RepositoryPath> selected = named.isEmpty() ? List.of(RepositoryPath.ROOT) : named;
    ChangesetId changeset =
        resolveRevision(
            exchange,
            globs.isEmpty()
                ? MainRequest.of(MainRequest.Kind.CONTENT, selected)
                : MainRequest.TIP_ONLY);
    List<RepositoryPath> paths =
        globs.isEmpty() ? named : searches.expandGlobs(changeset, named, globs, () -> {});
    RedactedFiles.checkDownload(repository, changeset, paths.isEmpty() ? selected : paths);
    exchange.sendEncoded(
        "application/x-tar",
        output -> {
          exchange.reserveResponseMemory(Long.MAX_VALUE);
          ArchiveWriter.writeArchive(
              repository,
              changeset,
              paths,
              header -> exchange.setRevisionHeaders(changeset, header.sequence()),
              output);
        });
  }

  private ChangesetId resolveRevision(Exchange exchange, MainRequest request) {
    Revision revision = exchange.getQuery().getRevision("rev");
    // A restore reuses sequence numbers, so only an id is immutable.
    ContentResponse.setCacheControl(exchange, revision instanceof Revision.Id);
    return revision.resolveId(repository, request);
  }

  private static void sendObject(Exchange exchange, StoredObject object) throws IOException {
    byte[] content = object.decode();
    ByteRange range = ContentResponse.beginResponse(exchange, object.id().digest(), content.length);
    if (range.lengthBytes() > 0) {
      exchange
          .openResponse(Headers.BINARY_TYPE)
          .write(content, (int) range.offset(), (int) range.lengthBytes());
    }
  }
}
