package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Opens clients of one cluster's stores, and closes them all. Thread-safe. */
public final class StoreClients implements AutoCloseable {
  private final String token;
  private final Shard shard;
  private final HttpTransport transport;
  private final Queue<PitonClient> clients = new ConcurrentLinkedQueue<>();
  private final List<String> urls;
  private final List<PitonClient> stores;

  /** {@code urls} are separated by commas. A null {@code sslContext} means the JDK's trust. */
  public StoreClients(String urls, String token, @Nullable SSLContext sslContext) {
    this(urls, token, sslContext, Shard.ONLY);
  }

  public StoreClients(String urls, String token, @Nullable SSLContext sslContext, Shard shard) {
    this.shard = shard;
    this.token = token;
    this.urls = ClientOptions.of(urls, token).urls();
    transport = new HttpTransport(sslContext);
    stores = this.urls.stream().map(this::openClient).toList();
  }

  Shard getShard() {
    return shard;
  }

  /** Returns one client for each store, without failover. */
  List<PitonClient> getStores() {
    return stores;
  }

  /**
   * Returns clients with connections of their own, which try the current leader first. Without one,
   * as on caches, they spread over the nodes.
   */
  List<PitonClient> openWriters(int count) {
    if (stores.stream().noneMatch(StoreClients::isLeader)) {
      return openReaders(count);
    }
    List<String> rankedUrls = new ArrayList<>();
    for (int index = 0; index < urls.size(); index++) {
      rankedUrls.add(isLeader(stores.get(index)) ? 0 : index, urls.get(index));
    }
    List<PitonClient> writers = new ArrayList<>();
    while (writers.size() < count) {
      writers.add(openClient(String.join(",", rankedUrls)));
    }
    return writers;
  }

  /** Returns clients that spread over the stores, and fail over among them. */
  List<PitonClient> openReaders(int count) {
    List<String> rankedUrls = new ArrayList<>(urls);
    List<PitonClient> readers = new ArrayList<>();
    while (readers.size() < count) {
      Collections.rotate(rankedUrls, 1);
      readers.add(openClient(String.join(",", rankedUrls)));
    }
    return readers;
  }

  /** Returns the first store's sample of the metric {@code name}, if it serves one. */
  OptionalDouble readMetric(String name) {
    try (InputStream metrics = stores.getFirst().openStream("/metrics")) {
      return new String(metrics.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + "{"))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .findFirst();
    } catch (IOException | PitonException _) {
      return OptionalDouble.empty();
    }
  }

  private static boolean isLeader(PitonClient store) {
    try {
      return store.getJson("/v1/status", JsonNode.class).path("leader").asBoolean(false);
    } catch (PitonException _) {
      return false;
    }
  }

  PitonClient openClient(String clientUrls) {
    PitonClient client = new PitonClient(ClientOptions.of(clientUrls, token), transport);
    clients.add(client);
    return client;
  }

  @Override
  public void close() {
    clients.forEach(PitonClient::close);
    transport.close();
  }
}
