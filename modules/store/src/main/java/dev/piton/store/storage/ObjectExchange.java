package dev.piton.store.storage;

import dev.piton.io.FileOperations;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.pack.PackSet;
import dev.piton.store.storage.CheckpointFiles.RecordSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers objects that a database has lost. An id proves its content, so any store can serve
 * them, whatever it has applied.
 */
public final class ObjectExchange {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectExchange.class);

  /** Follows the request types of {@link DatabaseMerge}. Unknown before release 0.6.0. */
  private static final byte[] REQUEST_PREFIX = {0, 3};

  private static final int RESPONSE_BYTES = 4 << 20;

  /** A local copy of some objects. */
  @FunctionalInterface
  public interface ObjectSource {
    /** Passes each of {@code ids} that it can read to {@code sink}, until that returns false. */
    void readObjects(Set<ObjectId> ids, Predicate<StoredObject> sink);
  }

  private ObjectExchange() {}

  /** Returns a source on the RocksDB files in {@code directory}, which may be damaged. */
  public static ObjectSource createSource(Path directory) {
    return (ids, sink) -> {
      try (Database database = Database.openDamaged(directory, true);
          ObjectSalvage salvage = new ObjectSalvage(database, directory)) {
        List<PackSet> sets = openReadableSets(directory);
        for (ObjectId id : ids) {
          if (!salvage.findObject(id).or(() -> findSealed(sets, id)).map(sink::test).orElse(true)) {
            return;
          }
        }
      } catch (IOException | PitonException e) {
        LOG.debug("cannot read objects from directory={}", directory, e);
      }
    };
  }

  /** Needs no record of the database, which may be unreadable. */
  private static List<PackSet> openReadableSets(Path directory) throws IOException {
    List<PackSet> sets = new ArrayList<>();
    for (Path file : FileOperations.listDirectory(directory)) {
      if (file.toString().endsWith(PackSet.INDEX_SUFFIX)) {
        try {
          sets.add(PackSet.open(file, PackCatalog.FRAMES));
        } catch (IOException | CorruptDataException e) {
          LOG.debug("cannot open the index file={}", file, e);
        }
      }
    }
    return sets;
  }

  private static Optional<StoredObject> findSealed(List<PackSet> sets, ObjectId id) {
    for (PackSet set : sets) {
      try {
        StoredObject object = set.findObject(id);
        if (object != null) {
          return Optional.of(object);
        }
      } catch (IOException | CorruptDataException e) {
        LOG.debug("cannot read {} from a pack", id.describe(), e);
      }
    }
    return Optional.empty();
  }

  public static boolean isRequest(byte[] key) {
    return Arrays.mismatch(key, REQUEST_PREFIX) == REQUEST_PREFIX.length;
  }

  /** Responds with as many of the requested objects as fit, from the first source with each. */
  public static byte[] handleRequest(byte[] request, List<ObjectSource> sources) {
    Set<ObjectId> ids =
        new LinkedHashSet<>(
            Decoder.decodeAll(
                Arrays.copyOfRange(request, REQUEST_PREFIX.length, request.length),
                input -> input.readList(Decoder::readObjectId)));
    return Encoder.encodeAll(
        output -> output.writeList(readObjects(ids, sources), StoredObject::writeTo));
  }

  /** Returns up to one response's size of {@code ids}, and none only if no source has any. */
  static List<StoredObject> readObjects(Set<ObjectId> ids, List<ObjectSource> sources) {
    Set<ObjectId> remainingIds = new LinkedHashSet<>(ids);
    List<StoredObject> objects = new ArrayList<>();
    AtomicInteger sizeBytes = new AtomicInteger();
    for (ObjectSource source : sources) {
      if (!remainingIds.isEmpty() && sizeBytes.get() < RESPONSE_BYTES) {
        source.readObjects(
            new LinkedHashSet<>(
                remainingIds), // In order, which keeps the objects of a frame together.
            object -> {
              if (remainingIds.remove(object.id())) {
                objects.add(object);
                sizeBytes.addAndGet(object.encoded().length);
              }
              return !remainingIds.isEmpty() && sizeBytes.get() < RESPONSE_BYTES;
            });
      }
    }
    return objects;
  }

  /** Returns verified copies of some of {@code ids}, which must not be empty. */
  static List<StoredObject> fetchObjects(Set<ObjectId> ids, RecordSource peers) throws IOException {
    Encoder request = new Encoder().writeRaw(REQUEST_PREFIX);
    request.writeList(List.copyOf(ids), (id, output) -> output.writeObjectId(id));
    return peers.findValues(request.toByteArray()).stream()
        .flatMap(response ->
            Decoder.decodeAll(response, input -> input.readList(StoredObject::readFrom)).stream())
        .flatMap(object -> ObjectSalvage.verifyObject(object.id(), object.encoded()).stream())
        .filter(object -> ids.contains(object.id()))
        .toList();
  }
}
