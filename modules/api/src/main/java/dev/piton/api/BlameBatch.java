package dev.piton.api;

import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Blames of many files at one changeset, with which a cache warms itself. */
public record BlameBatch(Map<RepositoryPath, Blame> blames) {
  public static final int MAX_PATH_COUNT = 512;
  private static final int MAX_HEAP_BYTES = 4 << 20;

  public record Request(ChangesetId changeset, List<RepositoryPath> paths) {
    public Request {
      Limits.checkLimit("blame batch path count", paths.size(), MAX_PATH_COUNT);
      paths = List.copyOf(paths);
    }

    public void writeTo(Encoder encoder) {
      encoder
          .writeDigest(changeset.digest())
          .writeList(paths, (path, output) -> output.writePath(path));
    }

    public static Request readFrom(Decoder decoder) {
      return new Request(
          decoder.readChangesetId(),
          decoder.readList(new ChargedPathReader("blame batch path count")));
    }
  }

  /**
   * Collects the blames that {@code reader} has, as far as they fit. A path for which it returns
   * null or fails permanently is left out.
   */
  public static BlameBatch collectBlames(
      List<RepositoryPath> paths, Function<RepositoryPath, @Nullable Blame> reader) {
    RequestContext context = RequestContext.getCurrent();
    Map<RepositoryPath, Blame> blames = new LinkedHashMap<>();
    long heapBytes = 0;
    for (RepositoryPath path : paths) {
      context.checkDeadline();
      Blame blame = findBlame(path, reader);
      if (blame != null && heapBytes + blame.ranges().estimateHeapBytes() <= MAX_HEAP_BYTES) {
        heapBytes += blame.ranges().estimateHeapBytes();
        context.holdMemory(heapBytes);
        blames.put(path, blame);
      }
    }
    return new BlameBatch(blames);
  }

  private static @Nullable Blame findBlame(
      RepositoryPath path, Function<RepositoryPath, @Nullable Blame> reader) {
    try {
      return reader.apply(path);
    } catch (PitonException e) {
      if (e.getCode().isTransient()) {
        throw e;
      }
      return null;
    }
  }

  public void writeTo(Encoder encoder, BiConsumer<Blame, Encoder> blameWriter) {
    encoder.writeList(
        List.copyOf(blames.entrySet()),
        (entry, output) -> blameWriter.accept(entry.getValue(), output.writePath(entry.getKey())));
  }

  public static BlameBatch readFrom(Decoder decoder, Function<Decoder, Blame> blameReader) {
    Map<RepositoryPath, Blame> blames = new LinkedHashMap<>();
    decoder
        .readList(input -> Map.entry(input.readPath(), blameReader.apply(input)))
        .forEach(entry -> blames.put(entry.getKey(), entry.getValue()));
    return new BlameBatch(blames);
  }
}
