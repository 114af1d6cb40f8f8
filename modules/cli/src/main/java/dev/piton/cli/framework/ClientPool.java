package dev.piton.cli.framework;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.security.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Shares clients, and so their connections, among the commands of one JVM that have the same URLs,
 * token and trust. Beyond a bound, the least recently used idle client is closed. Thread-safe.
 */
public final class ClientPool implements AutoCloseable {
  private static final int MAX_CLIENT_COUNT = 256;

  /** The content makes a replaced file take effect. Each of its chars is one byte. */
  private record Trust(Path caFile, String content) {}

  private record Key(String urls, String token, @Nullable Trust trust) {}

  /** A client with the number of commands that use it, which the pool guards. */
  static final class Lease {
    private final PitonClient client;
    private final @Nullable Trust trust;
    private int userCount;

    private Lease(PitonClient client, @Nullable Trust trust) {
      this.client = client;
      this.trust = trust;
    }

    PitonClient getClient() {
      return client;
    }
  }

  private final Map<Key, Lease> leases = new LinkedHashMap<>(16, 0.75f, true);

  /** One per trust that a client has; the null key is the JDK's default trust. */
  private final Map<@Nullable Trust, HttpTransport> transports = new LinkedHashMap<>();

  private final HttpTransport.ReceiveWindows windows;

  public ClientPool() {
    this(HttpTransport.ReceiveWindows.DEFAULT);
  }

  public ClientPool(HttpTransport.ReceiveWindows windows) {
    this.windows = windows;
  }

  synchronized Lease acquireClient(String urls, String token, @Nullable Path caFile) {
    Trust trust = caFile == null ? null : readTrust(caFile);
    Lease lease =
        leases.computeIfAbsent(
            new Key(urls, token, trust),
            _ ->
                new Lease(
                    new PitonClient(ClientOptions.of(urls, token), getTransport(trust)), trust));
    lease.userCount++;
    return lease;
  }

  synchronized void releaseClient(Lease lease) {
    lease.userCount--;
    Iterator<Lease> oldestFirst = leases.values().iterator();
    while (leases.size() > MAX_CLIENT_COUNT && oldestFirst.hasNext()) {
      Lease candidate = oldestFirst.next();
      if (candidate.userCount == 0) {
        oldestFirst.remove();
        candidate.client.close();
        closeTransportIfUnused(candidate.trust);
      }
    }
  }

  /** Closes every client, whether or not a command still uses it. */
  @Override
  public synchronized void close() {
    leases.values().forEach(lease -> lease.client.close());
    leases.clear();
    transports.values().forEach(HttpTransport::close);
    transports.clear();
  }

  private HttpTransport getTransport(@Nullable Trust trust) {
    return transports.computeIfAbsent(
        trust,
        _ ->
            new HttpTransport(
                trust == null
                    ? null
                    : TlsContexts.createClientContext(
                        trust.caFile(), trust.content().getBytes(ISO_8859_1)),
                windows));
  }

  private void closeTransportIfUnused(@Nullable Trust trust) {
    if (leases.values().stream().noneMatch(lease -> Objects.equals(lease.trust, trust))) {
      Objects.requireNonNull(transports.remove(trust)).close();
    }
  }

  private static Trust readTrust(Path caFile) {
    try {
      return new Trust(caFile, Files.readString(caFile, ISO_8859_1));
    } catch (IOException e) {
      throw new CommandException(
          ExitCode.ERROR, "PITON_CA_FILE=" + caFile + " does not exist or is unreadable", e);
    }
  }
}
