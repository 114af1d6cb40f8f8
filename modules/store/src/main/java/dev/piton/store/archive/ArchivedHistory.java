package dev.piton.store.archive;

import static java.util.Objects.requireNonNull;

import dev.piton.api.HistoryId;
import dev.piton.api.Policy;
import dev.piton.bucket.Bucket;
import dev.piton.bucket.UnreadableObjectException;
import dev.piton.consensus.CommittedEntry;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.pack.PackSet;
import dev.piton.store.storage.SealedFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
 * with the newest. Damaged, unreadable and missing values throw {@link CorruptDataException}.
 *
 * <p>After the stores have lost entries that the bucket has, they continue in the next
 * <em>fork</em> of the history, which shares no key with the earlier one and replaces it.
 */
record ArchivedHistory(Bucket bucket, String name) {
  private static final int VERSION = 1;
  private static final String NAMES_DIRECTORY = "histories";
  private static final Pattern NAME =
      Pattern.compile("([\\w-]+?)(?:--fork([1-9][0-9]{0,8}))?-(\\p{XDigit}{32})");
  private static final int DIRECTORY_INDEX_BITS = 16;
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

  /** What a leader had uploaded at some time. A restore needs no listing to read this bound. */
  record Head(long lastIndex, long policyVersion) {
    static final Head NONE = new Head(0, 0);
  }

  /** The last land that a fork shares with the one before it, and the index of its log entry. */
  record ForkPoint(long index, long sequence, ChangesetId changeset) {
    static final ForkPoint NONE = new ForkPoint(0, 0, Changeset.GENESIS_ID);
  }

  static ArchivedHistory of(Bucket bucket, String epoch, HistoryId id) {
    return new ArchivedHistory(bucket, epoch + "-" + id);
  }

  static List<ArchivedHistory> listHistories(Bucket bucket) throws IOException {
    return bucket.listKeys(NAMES_DIRECTORY).stream()
        .map(key -> new ArchivedHistory(bucket, key.substring(NAMES_DIRECTORY.length() + 1)))
        .filter(history -> NAME.matcher(history.name).matches())
        .toList();
  }

  private Matcher parseName() {
    Matcher match = NAME.matcher(name);
    Decoder.check(match.matches(), "history=" + name + " has an invalid name");
    return match;
  }

  String getEpoch() {
    return parseName().group(1);
  }

  HistoryId getId() {
    return requireNonNull(HistoryId.tryParse(parseName().group(3)));
  }

  int getForkNumber() {
    String digits = parseName().group(2);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  ArchivedHistory withForkNumber(int number) {
    return of(bucket, getEpoch() + (number == 0 ? "" : "--fork" + number), getId());
  }

  boolean isLaterForkOf(ArchivedHistory other) {
    return getForkNumber() > other.getForkNumber()
        && withForkNumber(other.getForkNumber()).name.equals(other.name);
  }

  /** Returns the last fork of this history that has a name in the bucket, or else this one. */
  ArchivedHistory findLastFork() throws IOException {
    return listHistories(bucket).stream()
        .filter(other -> other.isLaterForkOf(this))
        .max(Comparator.comparingInt(ArchivedHistory::getForkNumber))
        .orElse(this);
  }

  /** Returns false once its directory has been deleted. */
  boolean hasObjects() throws IOException {
    for (String directory : List.of("/log", "/checkpoints", "/policies", "/fork")) {
      if (bucket.findFirstKey(name + directory).isPresent()) {
        return true;
      }
    }
    return false;
  }

  void writeHead(Head head) throws IOException {
    writeValue(
        name + "/head",
        output -> output.writeVarint(head.lastIndex()).writeVarint(head.policyVersion()));
  }

  Head readHead() throws IOException {
    return findValue(name + "/head", input -> new Head(input.readVarint(), input.readVarint()))
        .orElse(Head.NONE);
  }

  void writeForkPoint(ForkPoint point) throws IOException {
    writeValue(
        name + "/fork/point",
        output ->
            output
                .writeVarint(point.index())
                .writeVarint(point.sequence())
                .writeDigest(point.changeset().digest()));
  }

  ForkPoint readForkPoint() throws IOException {
    return findValue(
            name + "/fork/point",
            input -> new ForkPoint(input.readVarint(), input.readVarint(), input.readChangesetId()))
        .orElse(ForkPoint.NONE);
  }

  /** {@code source} is the history whose backup began this one. */
  void writeSource(HistoryId source) throws IOException {
    writeValue(name + "/source", source::writeTo);
  }

  /** Returns nothing if a release before 0.8.0 restored it, and NONE if the value is damaged. */
  Optional<HistoryId> findSource() throws IOException {
    try {
      return Optional.of(readValue(name + "/source", HistoryId::readFrom));
    } catch (CorruptDataException e) {
      return e.getCause() instanceof NoSuchFileException
          ? Optional.empty()
          : Optional.of(HistoryId.NONE);
    }
  }

  void writeName() throws IOException {
    bucket.writeBytes(NAMES_DIRECTORY + "/" + name, new byte[] {VERSION});
  }

  boolean hasName() throws IOException {
    try {
      return bucket.findSize(NAMES_DIRECTORY + "/" + name).isPresent();
    } catch (UnreadableObjectException _) {
      return false;
    }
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
    visitSegments(name + "/log", visitor);
  }

  /** Returns the number of the directory that has the segments which end at {@code index}. */
  static long getLogDirectory(long index) {
    return index >> DIRECTORY_INDEX_BITS;
  }

  List<Segment> listSegments(long directory) throws IOException {
    List<Segment> segments = new ArrayList<>();
    visitSegments(
        name + "/log/" + formatDescending(directory << DIRECTORY_INDEX_BITS).substring(0, 12),
        segments::add);
    return segments;
  }

  private void visitSegments(String directory, Predicate<Segment> visitor) throws IOException {
    bucket.visitKeys(
        directory,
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

  /** Returns the last index that a segment or a checkpoint has, or that the head names. */
  long readLastIndex() throws IOException {
    List<Long> indexes = new ArrayList<>(List.of(readHead().lastIndex()));
    visitSegments(segment -> !indexes.add(segment.lastIndex()));
    bucket.findFirstKey(name + "/checkpoints").ifPresent(key -> indexes.add(parseNumber(key)));
    return Collections.max(indexes);
  }

  /** Returns the index of a checkpoint's key, or the version of a policy's. */
  static long parseNumber(String key) {
    String digits = key.substring(key.lastIndexOf('/') + 1);
    return digits.matches("\\p{XDigit}{16}(-copy)?")
        ? ~HexFormat.fromHexDigitsToLong(digits, 0, 16)
        : 0;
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
  void writeCheckpoint(Checkpoint checkpoint, ChangesetId tip) throws IOException {
    writeValue(formatTipKey(checkpoint.index()), output -> output.writeDigest(tip.digest()));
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

  /** A later one counts too, since pruning may then have deleted {@code checkpoint}. */
  boolean hasCheckpoint(Checkpoint checkpoint) throws IOException {
    return bucket.findFirstKey(name + "/checkpoints").map(ArchivedHistory::parseNumber).orElse(0L)
        >= checkpoint.index();
  }

  /** Returns nothing for a checkpoint of 0.7.0. */
  Optional<ChangesetId> findCheckpointTip(Checkpoint checkpoint) throws IOException {
    return checkpoint.files().isEmpty()
        ? Optional.empty()
        : findValue(formatTipKey(checkpoint.index()), Decoder::readChangesetId);
  }

  String formatTipKey(long checkpointIndex) {
    return name + "/tips/" + formatDescending(checkpointIndex);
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

  /**
   * A restore to an earlier sequence must not undo a revocation or a redaction. The policy has two
   * copies, since no leader writes it again once its history is abandoned.
   */
  void writePolicy(Policy policy) throws IOException {
    for (String key : listPolicyKeys(policy.version())) {
      writeValue(key, output -> output.writeBytes(Policy.CODEC.encode(policy)));
    }
  }

  private List<String> listPolicyKeys(long version) {
    String key = name + "/policies/" + formatDescending(version);
    return List.of(key, key + "-copy");
  }

  long readLastPolicyVersion() throws IOException {
    long headVersion = readHead().policyVersion();
    return Math.max(headVersion, findListedPolicyVersion());
  }

  long findListedPolicyVersion() throws IOException {
    return bucket.findFirstKey(name + "/policies").map(ArchivedHistory::parseNumber).orElse(0L);
  }

  Policy readLastPolicy() throws IOException {
    long version = readLastPolicyVersion();
    if (version == 0) {
      return Policy.EMPTY;
    }
    List<String> keys = listPolicyKeys(version);
    try {
      return readValue(keys.getFirst(), ArchivedHistory::decodePolicy);
    } catch (CorruptDataException e) {
      return findValue(keys.getLast(), ArchivedHistory::decodePolicy).orElseThrow(() -> e);
    }
  }

  /** Returns whether both copies are intact. */
  boolean hasPolicy(long version) throws IOException {
    for (String key : listPolicyKeys(version)) {
      if (findValue(key, ArchivedHistory::decodePolicy).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static Policy decodePolicy(Decoder input) {
    return Policy.CODEC.decode(input.readBytes());
  }

  private static String formatDescending(long number) {
    return HexFormat.of().toHexDigits(~number);
  }

  private void writeValue(String key, Consumer<Encoder> writer) throws IOException {
    Encoder output = new Encoder().writeByte(VERSION).writeString(key);
    writer.accept(output);
    bucket.writeBytes(key, output.writeDigest(Digest.compute(output.toByteArray())).toByteArray());
  }

  /** Returns nothing if the value is missing or damaged. */
  private <T> Optional<T> findValue(String key, Function<Decoder, T> reader) throws IOException {
    try {
      return Optional.of(readValue(key, reader));
    } catch (CorruptDataException _) {
      return Optional.empty();
    }
  }

  private byte[] readContent(String key) throws IOException {
    byte[] value = bucket.readBytes(key);
    byte[] content = Arrays.copyOf(value, Math.max(0, value.length - Digest.SIZE_BYTES));
    Decoder.check(
        content.length > 0
            && Digest.compute(content).equals(Digest.fromBytes(value, content.length)),
        "key=" + key + " fails its checksum");
    return content;
  }

  private <T> T readValue(String key, Function<Decoder, T> reader) throws IOException {
    byte[] content = VerifiedReads.readObject(key, () -> readContent(key));
    return Decoder.decodeAll(
        content,
        input -> {
          input.readVersion("archive", VERSION);
          Decoder.check(input.readString().equals(key), "key=" + key + " has another key's value");
          return reader.apply(input);
        });
  }
}
