package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Main's tip, with objects that its reader is about to fetch. They only save that request: any of
 * them may be missing, and none is verified yet.
 */
public record TipBundle(Tip tip, List<StoredObject> objects) {
  public static final int MAX_REQUEST_COUNT = 16;

  /**
   * Asks for the objects of a walk over the content of {@code paths} at the tip, except those of
   * the same walk at {@code base}. Paths past the limit are dropped.
   */
  public record Request(@Nullable ChangesetId base, List<RepositoryPath> paths) {
    private static final int MAX_PATH_COUNT = 64;

    public Request {
      paths = List.copyOf(paths.subList(0, Math.min(paths.size(), MAX_PATH_COUNT)));
    }

    /** Asks for what has changed since {@code knownTip}, or for nothing if that is null. */
    public static List<Request> listChangesSince(
        @Nullable Tip knownTip, List<RepositoryPath> paths) {
      return knownTip == null ? List.of() : List.of(new Request(knownTip.changeset(), paths));
    }

    public void writeTo(Encoder encoder) {
      encoder
          .writeOptional(base, (id, output) -> output.writeDigest(id.digest()))
          .writeList(paths, (path, output) -> output.writePath(path));
    }

    /** Checks both counts while reading: a short path takes 30 times its encoded size in memory. */
    public static List<Request> readRequests(Decoder decoder) {
      AtomicInteger requestCount = new AtomicInteger();
      return decoder.readList(input -> {
        Limits.checkLimit(
            "bundle request count", requestCount.incrementAndGet(), MAX_REQUEST_COUNT);
        AtomicInteger pathCount = new AtomicInteger();
        return new Request(
            input.readOptional(Decoder::readChangesetId),
            input.readList(pathInput -> {
              Limits.checkLimit("bundle path count", pathCount.incrementAndGet(), MAX_PATH_COUNT);
              return pathInput.readPath();
            }));
      });
    }
  }

  public void writeTo(Encoder encoder) {
    tip.writeTo(encoder);
    encoder.writeList(objects, StoredObject::writeTo);
  }

  public static TipBundle readFrom(Decoder decoder) {
    return new TipBundle(Tip.readFrom(decoder), decoder.readList(StoredObject::readFrom));
  }
}
