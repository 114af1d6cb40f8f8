package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.Scope;
import dev.piton.api.Want;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Digest;
import dev.piton.model.RepositoryPath;
import dev.piton.security.TlsContexts;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TlsTransferTest {
  private final InMemoryRepository repository = new InMemoryRepository();
  private TestServer server;
  private SSLContext tls;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = new TestServer(directory, repository);
    tls = TlsContexts.createClientContext(server.config.keys().caCertificate());
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void concurrentTransfersAroundRecordAndBufferSizesArriveIntact() throws Exception {
    try (HttpTransport transport = new HttpTransport(tls);
        PitonClient client = createClient(transport);
        ExecutorService executor = Executors.newFixedThreadPool(4)) {
      List<Future<?>> transfers = new ArrayList<>();
      for (int boundaryBytes : List.of(4 << 10, 16 << 10, 64 << 10, 128 << 10, 1 << 20)) {
        for (int sizeBytes = boundaryBytes - 60; sizeBytes < boundaryBytes + 10; sizeBytes += 9) {
          byte[] content = createContent(sizeBytes);
          transfers.add(executor.submit(() -> checkRoundTrip(client, content)));
        }
      }
      for (Future<?> transfer : transfers) {
        transfer.get();
      }
    }
  }

  @Test
  void responseLargerThanTheSocketBuffersReachesASlowReaderBeforeTheClose() throws IOException {
    byte[] content = createContent(8 << 20);
    repository.landFiles(
        new FileEdit.Write(RepositoryPath.of("big"), new FileEdit.Inline(content), null, null));
    try (Socket socket = tls.getSocketFactory().createSocket()) {
      socket.setReceiveBufferSize(4096);
      socket.connect(
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), server.config.listeners().tls().port()));
      String request =
          "GET /v1/blobs/%s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(Digest.compute(content), server.token);
      socket.getOutputStream().write(request.getBytes(UTF_8));

      byte[] response = socket.getInputStream().readAllBytes();

      assertThat(response.length).isGreaterThan(content.length);
      byte[] body = Arrays.copyOfRange(response, response.length - content.length, response.length);
      assertThat(Digest.compute(body)).isEqualTo(Digest.compute(content));
    }
  }

  /** An abandoned response may leave a write of a pooled buffer pending. */
  @Test
  void responsesArriveIntactBesideAbandonedOnes() throws Exception {
    try (HttpTransport transport = new HttpTransport(tls);
        PitonClient client = createClient(transport);
        ExecutorService executor = Executors.newFixedThreadPool(4)) {
      List<Future<?>> readers = new ArrayList<>();
      for (int readerIndex = 0; readerIndex < 4; readerIndex++) {
        byte[] content = createContent(20_000 + readerIndex);
        BlobId id = new BlobId(Digest.compute(content));
        repository.putBlob(InMemoryRepository.ADMIN, id, new ByteArrayInputStream(content));
        readers.add(executor.submit(() -> fetchAndAbandon(client, id)));
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  /** Verifies each object against its id, and abandons about half of the responses. */
  private static void fetchAndAbandon(PitonClient client, BlobId id) {
    Random random = new Random(id.digest().word0());
    for (int fetchIndex = 0; fetchIndex < 40; fetchIndex++) {
      AtomicInteger remainingCount = new AtomicInteger(1 + random.nextInt(200));
      try {
        client.fetch(
            Collections.nCopies(100, new Want.Single(id)),
            object -> {
              assertThat(object.id()).isEqualTo(id);
              assertThat(Digest.compute(object.decode())).isEqualTo(id.digest());
              if (remainingCount.decrementAndGet() == 0) {
                throw new CancellationException();
              }
            });
      } catch (CancellationException _) {
        // The sink has abandoned the response.
      }
    }
  }

  private PitonClient createClient(HttpTransport transport) {
    return new PitonClient(
        ClientOptions.of("https://" + server.config.listeners().tls(), server.token), transport);
  }

  private void checkRoundTrip(PitonClient client, byte[] content) {
    BlobId id = new BlobId(Digest.compute(content));
    BlobRef blob =
        client.putBlob(
            new Caller("admin", Scope.ADMIN, server.token), id, new ByteArrayInputStream(content));
    assertThat(Digest.compute(Blobs.readBytes(client, blob))).isEqualTo(id.digest());
  }

  private static byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    return content;
  }
}
