package dev.piton.api;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changeset that last modified each line of one version of a file.
 *
 * @param lastChange the changeset that created this version. The blame is the same at every later
 *     changeset until the path is touched again
 * @param ranges consecutive, from the first line; adjacent ranges have different origins
 */
public record Blame(HistoryPoint lastChange, BlameRanges ranges) {
  /** A changeset and its sequence, which is null for a draft. */
  public record HistoryPoint(ChangesetId changeset, @Nullable Long sequence) {
    private void writeTo(Encoder encoder) {
      encoder
          .writeDigest(changeset.digest())
          .writeOptional(sequence, (value, output) -> output.writeVarint(value));
    }

    private static HistoryPoint readFrom(Decoder decoder) {
      return new HistoryPoint(decoder.readChangesetId(), decoder.readOptional(Decoder::readVarint));
    }
  }

  /**
   * What a blame result shows of a changeset, so that serving a blame reads no changeset.
   *
   * @param proposer null until it is looked up, if the changeset does not record it
   */
  public record Origin(
      HistoryPoint point, String author, OffsetDateTime time, @Nullable String proposer) {
    public static Origin of(ChangesetId id, Changeset changeset) {
      return new Origin(
          new HistoryPoint(id, changeset.sequence()),
          changeset.description().author(),
          changeset.description().time(),
          Lineage.findProposer(changeset));
    }

    public Origin withProposer(@Nullable String newProposer) {
      return new Origin(point, author, time, newProposer);
    }

    void writeTo(Encoder encoder) {
      point.writeTo(encoder);
      encoder.writeString(author).writeTime(time);
    }

    static Origin readFrom(Decoder decoder) {
      return new Origin(
          HistoryPoint.readFrom(decoder), decoder.readString(), decoder.readTime(), null);
    }
  }

  public record Range(int lineCount, Origin origin) {}

  public Blame(HistoryPoint lastChange, List<Range> ranges) {
    this(lastChange, BlameRanges.create(ranges.size(), ranges::get));
  }

  public void writeTo(Encoder encoder) {
    writeWithoutProposers(encoder);
    for (Origin origin : ranges.getOrigins()) {
      encoder.writeOptional(origin.proposer(), (proposer, output) -> output.writeString(proposer));
    }
  }

  public static Blame readFrom(Decoder decoder) {
    Blame blame = readWithoutProposers(decoder);
    return new Blame(
        blame.lastChange,
        blame.ranges.mapOrigins(
            origin -> origin.withProposer(decoder.readOptional(Decoder::readString))));
  }

  /** Writes the form of release 0.6.0. */
  public void writeWithoutProposers(Encoder encoder) {
    lastChange.writeTo(encoder);
    ranges.writeTo(encoder);
  }

  public static Blame readWithoutProposers(Decoder decoder) {
    return new Blame(HistoryPoint.readFrom(decoder), BlameRanges.readFrom(decoder));
  }
}
