package dev.piton.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.GitObject;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.git.GitRecords;
import dev.piton.model.BranchLink;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitTag;
import dev.piton.model.git.GitType;
import dev.piton.store.storage.RecordStreams.KeyRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tags and release branches, by name and by version. Every replica applies entries with its
 * rules, so a change to them needs new entry types. Thread-safe.
 */
public final class RefTable {
  static final byte[] PREFIX = {'B'};
  private static final byte[] COUNTS_KEY = {'B', 'c'};
  private static final byte[] VERSION_PREFIX = {'B', 'v'};

  private record Counts(long refCount, long version) {}

  private final Database database;

  RefTable(Database database) {
    this.database = database;
  }

  public @Nullable Ref findRef(RefName name) {
    byte[] value = database.readValue(Column.MAIN, encodeName(name.toGitName()));
    return value == null ? null : Decoder.decodeAll(value, Ref::readFrom);
  }

  /** Throws NOT_FOUND for an unknown branch. */
  public Ref readBranch(String branch) {
    RefName name = RefName.ofBranch(branch);
    Ref ref = findRef(name);
    if (ref == null) {
      throw RefService.createAbsenceError(name);
    }
    return ref;
  }

  /** Returns the version of the last change, or 0. */
  public long readVersion() {
    return readCounts().version;
  }

  /** Streams every ref, in the order of the names. */
  public Stream<Ref> streamRefs() {
    return streamRange(KeyRange.ofPrefix(encodeName("")));
  }

  public List<Ref> listRefs(RefService.Query query) {
    byte[] prefix = encodeName(query.prefix());
    byte[] next =
        query.after() == null ? prefix : Keys.getSuccessor(encodeName(query.after().toGitName()));
    return streamRange(
            new KeyRange(prefix, Arrays.compareUnsigned(next, prefix) > 0 ? next : prefix, null))
        .limit(query.limit())
        .toList();
  }

  /** A ref that moves during the scan may be listed twice, but is never missed. */
  public List<Ref> listChanges(long afterVersion) {
    return streamRange(
            new KeyRange(VERSION_PREFIX, Keys.getSuccessor(encodeVersion(afterVersion)), null))
        .limit(RefService.MAX_PAGE_SIZE)
        .toList();
  }

  /** Returns why the absent {@code name} cannot be created, or null. */
  public @Nullable PitonException findObstacle(RefName name) {
    if (readCounts().refCount >= Limits.MAX_REF_COUNT) {
      return new PitonException(
          ErrorCode.TOO_LARGE,
          "the repository has the limit of " + Limits.MAX_REF_COUNT + " tags and branches");
    }
    // Git stores a ref as a file, which cannot also be a directory.
    String gitName = name.toGitName();
    byte[] directory = encodeName(gitName + "/");
    RecordStreams.KeyValue other =
        RecordStreams.findRecord(database, Column.MAIN, directory, directory);
    byte[] value = other == null ? null : other.value();
    for (int end = gitName.lastIndexOf('/');
        value == null && end > 0;
        end = gitName.lastIndexOf('/', end - 1)) {
      value = database.readValue(Column.MAIN, encodeName(gitName.substring(0, end)));
    }
    return value == null
        ? null
        : new PitonException(
            ErrorCode.CONFLICT,
            "Git cannot hold %s beside %s"
                .formatted(
                    name.describe(), Decoder.decodeAll(value, Ref::readFrom).name().describe()));
  }

  /** Creates or moves a ref. An entry calls it at most once. */
  public void setRef(
      WriteBuffer buffer, RefName name, ChangesetId changeset, @Nullable GitTag annotation) {
    Counts counts = readCounts();
    Ref old = findRef(name);
    Ref ref =
        new Ref(
            name, changeset, old == null ? changeset : old.start(), annotation, counts.version + 1);
    byte[] value = Encoder.encodeAll(ref::writeTo);
    buffer.addRecord(Column.MAIN, encodeName(name.toGitName()), value);
    buffer.addRecord(Column.MAIN, encodeVersion(ref.version()), value);
    // A reader can see the first records of a write without the rest, and must find one version.
    if (old != null) {
      buffer.deleteRecord(Column.MAIN, encodeVersion(old.version()));
    }
    buffer.addRecord(
        Column.MAIN,
        COUNTS_KEY,
        new Encoder()
            .writeVarint(counts.refCount + (old == null ? 1 : 0))
            .writeVarint(ref.version())
            .toByteArray());
  }

  /** Throws unless the records agree with each other, and all that they refer to exists. */
  void verifyRefs(ObjectTable objects, GitRecords gitRecords) {
    List<Ref> refs = streamRefs().sorted(Comparator.comparingLong(Ref::version)).toList();
    Decoder.check(
        refs.equals(streamRange(KeyRange.ofPrefix(VERSION_PREFIX)).toList())
            && readCounts()
                .equals(new Counts(refs.size(), refs.isEmpty() ? 0 : refs.getLast().version())),
        "the refs by name, the refs by version and their counts differ");
    for (Ref ref : refs) {
      Decoder.check(
          !objects.readChangeset(ref.changeset()).isDraft()
              && BranchLink.isAncestor(ref.start(), ref.changeset(), objects::readChangeset),
          ref.name().describe() + " does not descend from its start");
      if (ref.annotation() != null) {
        GitObject.Inline tag = gitRecords.findAnnotation(ref.annotation().id());
        Decoder.check(
            tag != null && GitId.compute(GitType.TAG, tag.content()).equals(tag.id()),
            ref.name().describe() + " lacks its annotation");
      }
    }
  }

  private Stream<Ref> streamRange(KeyRange range) {
    return RecordStreams.streamRecords(database, Column.MAIN, range)
        .map(record -> Decoder.decodeAll(record.value(), Ref::readFrom));
  }

  private Counts readCounts() {
    byte[] value = database.readValue(Column.MAIN, COUNTS_KEY);
    return value == null
        ? new Counts(0, 0)
        : Decoder.decodeAll(value, input -> new Counts(input.readVarint(), input.readVarint()));
  }

  private static byte[] encodeName(String gitName) {
    return ("Bn" + gitName).getBytes(UTF_8);
  }

  private static byte[] encodeVersion(long version) {
    return ByteBuffer.allocate(VERSION_PREFIX.length + Long.BYTES)
        .put(VERSION_PREFIX)
        .putLong(version)
        .array();
  }
}
