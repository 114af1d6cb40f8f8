package dev.piton.store.archive;

import static java.util.Objects.requireNonNull;

import dev.piton.api.HistoryId;
import dev.piton.api.Policy;
import dev.piton.bucket.Bucket;
import dev.piton.consensus.CommittedEntry;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.pack.PackSet;
import dev.piton.store.storage.SealedFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys and values of one history. Numbers in keys are complemented, so that a listing starts
 * with the newest. Damaged values throw {@link CorruptDataException}.
 */
record ArchivedHistory(Bucket bucket, String name) {
  private static final int VERSION = 1;
  private static final String NAMES_DIRECTORY = "histories";
  private static final Pattern SEGMENT_KEY =
      Pattern.compile(".*/log/(\\p{XDigit}{12})/(\\p{XDigit}{4})-([0-9]{1,18})-([0-9]{1,18})");

  /**
   * The entries after {@code afterIndex} and through {@code lastIndex}. Segments may overlap.
   *
   * @param runIndex the bucket had every entry after this index when the segment was written
   */
  record Segment(long runIndex, long afterIndex, long lastIndex) {}

  /**
   * The segments that follow an index without a gap.
   *
   * @param gap describes the missing entries, if later segments exist
   */
  record Chain(List<Segment> segments, long lastIndex, @Nullable String gap) {}

  /**
   * A file of RocksDB is under the index of the checkpoint that uploaded it. No later checkpoint
   * uploads to that key, so a late deletion by a former leader removes nothing new.
   */
  record ArchivedFile(SealedFile file, long uploadIndex) {
    boolean isPack() {
      return PackSet.isSetFile(file.name());
    }
  }

  /**
   * @param restoredIndex the index from which a restore began this history, or 0
   */
  record Checkpoint(
      long index, long sequence, long restoredIndex, long timeMillis, List<ArchivedFile> files) {
    /** A log that starts at its first entry needs no files. */
    static final Checkpoint EMPTY = new Checkpoint(0, 0, 0, 0, List.of());
  }

  static ArchivedHistory of(Bucket bucket, String epoch, HistoryId id) {
    return new ArchivedHistory(bucket, epoch + "-" + id);
  }

  static List<ArchivedHistory> listHistories(Bucket bucket) throws IOException {
    return bucket.listKeys(NAMES_DIRECTORY).stream()
        .map(key -> new ArchivedHistory(bucket, key.substring(NAMES_DIRECTORY.length() + 1)))
        .filter(history -> history.name.matches("[\\w-]+-\\p{XDigit}{32}"))
        .toList();
  }

  String getEpoch() {
    return name.substring(0, name.lastIndexOf('-'));
  }

  HistoryId getId() {
    return requireNonNull(HistoryId.tryParse(name.substring(name.lastIndexOf('-') + 1)));
  }

  void writeName() throws IOException {
    bucket.writeBytes(NAMES_DIRECTORY + "/" + name, new byte[] {VERSION});
  }

  boolean hasName() throws IOException {
    return bucket.findSize(NAMES_DIRECTORY + "/" + name).isPresent();
  }

  void writeSegment(Segment segment, List<CommittedEntry> entries) throws IOException {
    writeValue(
        formatKey(segment),
        output ->
            output.writeList(
                entries,
                (entry, item) -> item.writeVarint(entry.index()).writeBytes(entry.data())));
  }

  List<CommittedEntry> readSegment(Segment segment) throws IOException {
    return readValue(
        formatKey(segment),
        input ->
            input.readList(item -> new CommittedEntry(item.readVarint(), item.readBytes(), null)));
  }

  /** Passes on the segments by descending last index, while {@code visitor} accepts them. */
  void visitSegments(Predicate<Segment> visitor) throws IOException {
    bucket.visitKeys(
        name + "/log",
        key -> {
          Matcher match = SEGMENT_KEY.matcher(key);
          return !match.matches()
              || visitor.test(
                  new Segment(
                      Long.parseLong(match.group(4)),
                      Long.parseLong(match.group(3)),
                      ~HexFormat.fromHexDigitsToLong(match.group(1) + match.group(2))));
        });
  }

  Chain listChain(long afterIndex) throws IOException {
    List<Segment> listed = new ArrayList<>();
    visitSegments(segment -> segment.lastIndex() > afterIndex && listed.add(segment));
    listed.sort(Comparator.comparingLong(Segment::afterIndex));
    List<Segment> segments = new ArrayList<>();
    long lastIndex = afterIndex;
    for (Segment segment : listed) {
      if (segment.afterIndex() > lastIndex) {
        return new Chain(
            segments,
            lastIndex,
            "the bucket lacks the log entries from index=%d to %d"
                .formatted(lastIndex + 1, segment.afterIndex()));
      } else if (segment.lastIndex() > lastIndex) {
        segments.add(segment);
        lastIndex = segment.lastIndex();
      }
    }
    return new Chain(segments, lastIndex, null);
  }

  /** Of those that end last, it returns the one of the latest run. */
  Optional<Segment> findLastSegment() throws IOException {
    List<Segment> segments = new ArrayList<>();
    visitSegments(segment ->
        (segments.isEmpty() || segment.lastIndex() == segments.getFirst().lastIndex())
            && segments.add(segment));
    return segments.stream().max(Comparator.comparingLong(Segment::runIndex));
  }

  /** The slash bounds the size of a directory. */
  String formatKey(Segment segment) {
    String digits = formatDescending(segment.lastIndex());
    return name
        + "/log/"
        + digits.substring(0, 12)
        + "/"
        + digits.substring(12)
        + "-"
        + segment.afterIndex()
        + "-"
        + segment.runIndex();
  }

  /** The bucket must have its files. */
  void writeCheckpoint(Checkpoint checkpoint) throws IOException {
    writeValue(
        formatKey(checkpoint),
        output ->
            output
                .writeVarint(checkpoint.index())
                .writeVarint(checkpoint.sequence())
                .writeVarint(checkpoint.restoredIndex())
                .writeVarint(checkpoint.timeMillis())
                .writeList(
                    checkpoint.files(),
                    (item, encoder) ->
                        item.file().writeTo(encoder.writeVarint(item.uploadIndex()))));
  }

  String formatKey(Checkpoint checkpoint) {
    return name + "/checkpoints/" + formatDescending(checkpoint.index());
  }

  String formatKey(ArchivedFile item) {
    return locateFile(item).getKey(item.file());
  }

  BucketFiles locateFile(ArchivedFile item) {
    return item.isPack()
        ? new BucketFiles(bucket)
        : new BucketFiles(bucket, formatUploadPrefix(item.uploadIndex()));
  }

  /** Later uploads sort before it. */
  String formatUploadPrefix(long uploadIndex) {
    return name + "/files/" + formatDescending(uploadIndex) + "-";
  }

  /** Returns the keys of the files of RocksDB, newest first. */
  List<String> listUploadKeys() throws IOException {
    return bucket.listKeys(name + "/files");
  }

  /** Returns the keys for {@link #readCheckpoint}, newest first. */
  List<String> listCheckpointKeys() throws IOException {
    return bucket.listKeys(name + "/checkpoints");
  }

  Checkpoint readCheckpoint(String key) throws IOException {
    return readValue(
        key,
        input ->
            new Checkpoint(
                input.readVarint(),
                input.readVarint(),
                input.readVarint(),
                input.readVarint(),
                input.readList(item -> {
                  long uploadIndex = item.readVarint();
                  return new ArchivedFile(SealedFile.readFrom(item), uploadIndex);
                })));
  }

  /** Returns the newest checkpoint whose manifest is intact. */
  Checkpoint readLastCheckpoint() throws IOException {
    for (String key : listCheckpointKeys()) {
      try {
        return readCheckpoint(key);
      } catch (CorruptDataException _) {
        // A restore reports it, if no other checkpoint serves.
      }
    }
    return Checkpoint.EMPTY;
  }

  /** A restore to an earlier sequence must not undo a revocation or a redaction. */
  void writePolicy(Policy policy) throws IOException {
    writeValue(
        name + "/policies/" + formatDescending(policy.version()),
        output -> output.writeBytes(Policy.CODEC.encode(policy)));
  }

  Policy readLastPolicy() throws IOException {
    Optional<String> key = bucket.findFirstKey(name + "/policies");
    return key.isEmpty()
        ? Policy.EMPTY
        : readValue(key.get(), input -> Policy.CODEC.decode(input.readBytes()));
  }

  private static String formatDescending(long number) {
    return HexFormat.of().toHexDigits(~number);
  }

  private void writeValue(String key, Consumer<Encoder> writer) throws IOException {
    Encoder output = new Encoder().writeByte(VERSION).writeString(key);
    writer.accept(output);
    bucket.writeBytes(key, output.writeDigest(Digest.compute(output.toByteArray())).toByteArray());
  }

  private <T> T readValue(String key, Function<Decoder, T> reader) throws IOException {
    byte[] value = bucket.readBytes(key);
    byte[] content = Arrays.copyOf(value, Math.max(0, value.length - Digest.SIZE_BYTES));
    Decoder.check(
        content.length > 0
            && Digest.compute(content).equals(Digest.fromBytes(value, content.length)),
        "key=" + key + " fails its checksum");
    return Decoder.decodeAll(
        content,
        input -> {
          input.readVersion("archive", VERSION);
          Decoder.check(input.readString().equals(key), "key=" + key + " has another key's value");
          return reader.apply(input);
        });
  }
}
