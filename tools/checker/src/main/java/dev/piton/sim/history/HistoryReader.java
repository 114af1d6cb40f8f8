package dev.piton.sim.history;

import dev.piton.sim.InvalidInputException;
import dev.piton.sim.SimJson;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.ObjectReader;

/** Streams a history that {@link HistoryWriter} wrote. */
public final class HistoryReader {
  private static final int BUFFER_SIZE_BYTES = 1 << 16;
  private static final int MAX_PREFETCH_COUNT = 4;
  private static final ObjectReader JSON =
      SimJson.MAPPER
          .readerFor(HistoryRecord.class)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private HistoryReader() {}

  /**
   * Passes each record to {@code consumer}.
   *
   * @throws InvalidInputException if the file is not a whole history of this format version
   */
  public static void readRecords(Path file, Consumer<HistoryRecord> consumer) throws IOException {
    boolean ended = false;
    try (InputStream compressed = Files.newInputStream(file);
        InputStream input = new GZIPInputStream(compressed, BUFFER_SIZE_BYTES);
        MappingIterator<HistoryRecord> records = JSON.readValues(input)) {
      while (records.hasNextValue()) {
        HistoryRecord record = records.nextValue();
        if (record instanceof HistoryRecord.Header header
            && header.version() != HistoryRecord.FORMAT_VERSION) {
          throw new InvalidInputException(
              "history=%s has version=%d; expected %d"
                  .formatted(file, header.version(), HistoryRecord.FORMAT_VERSION));
        }
        ended |= record instanceof HistoryRecord.End;
        consumer.accept(record);
      }
    } catch (ZipException | EOFException | JacksonException e) {
      throw new InvalidInputException(
          "history=" + file + " is truncated or is not a history: " + e.getMessage());
    }
    if (!ended) {
      throw new InvalidInputException(
          "history=" + file + " has no end record: its run was aborted");
    }
  }

  /**
   * Passes the records of each file in turn to the consumer that {@code createConsumer} returns for
   * its index. Both run on the calling thread, while other threads parse ahead.
   */
  public static void readHistories(
      List<Path> files, IntFunction<Consumer<HistoryRecord>> createConsumer) throws IOException {
    Deque<HistoryPrefetch> prefetches = new ArrayDeque<>();
    try {
      for (int index = 0; index < files.size(); index++) {
        while (prefetches.size() < Math.min(MAX_PREFETCH_COUNT, files.size() - index)) {
          prefetches.add(new HistoryPrefetch(files.get(index + prefetches.size())));
        }
        try (HistoryPrefetch prefetch = prefetches.remove()) {
          prefetch.consumeRecords(createConsumer.apply(index));
        }
      }
    } finally {
      prefetches.forEach(HistoryPrefetch::close);
    }
  }
}
