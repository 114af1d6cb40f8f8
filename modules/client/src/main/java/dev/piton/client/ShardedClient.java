package dev.piton.client;

import dev.piton.api.Want;
import dev.piton.model.BlobId;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * A host's upstream when blobs are sharded over the region's caches. Each blob is requested from
 * its owner, with failover to the others, and the rest from the host's usual cache. The parts of an
 * answer are concurrent, so their order is not that of the wants. Thread-safe.
 */
public final class ShardedClient extends HttpRepository {
  private final PitonClient home;
  private final List<HttpRepository> shards = new ArrayList<>();
  private final ToIntFunction<ObjectId> shardFunction;

  public ShardedClient(
      PitonClient home, HttpTransport transport, ToIntFunction<ObjectId> shardFunction) {
    super(home.router);
    this.home = home;
    this.shardFunction = shardFunction;
    ClientOptions options = home.router.getOptions();
    for (String url : options.urls()) {
      String key = options.affinityKey();
      while (!Router.rankUrls(options.urls(), key).getFirst().equals(url)) {
        key += "x";
      }
      ClientOptions shardOptions =
          new ClientOptions(
              options.urls(),
              null,
              options.epoch(),
              key,
              options.retryPolicy(),
              options.timeout(),
              false);
      shards.add(shardOptions.equals(options) ? home : new PitonClient(shardOptions, transport));
    }
  }

  @Override
  public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
    Map<HttpRepository, List<Want>> parts =
        wants.stream().collect(Collectors.groupingBy(this::findSource));
    List<CompletableFuture<List<StoredObject>>> answers = new ArrayList<>();
    HttpRepository first = findSource(wants.getFirst());
    parts.forEach((source, part) -> {
      if (!source.equals(first)) {
        answers.add(
            CompletableFuture.supplyAsync(
                () -> {
                  List<StoredObject> objects = new ArrayList<>();
                  source.fetch(part, objects::add);
                  return objects;
                },
                Thread::startVirtualThread));
      }
    });
    first.fetch(parts.getOrDefault(first, List.of()), sink);
    try {
      answers.forEach(answer -> answer.join().forEach(sink));
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private HttpRepository findSource(Want want) {
    return want instanceof Want.Single single && single.id() instanceof BlobId
        ? shards.get(shardFunction.applyAsInt(single.id()))
        : home;
  }
}
