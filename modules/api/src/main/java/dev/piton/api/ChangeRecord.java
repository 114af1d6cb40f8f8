package dev.piton.api;

import static java.util.Objects.requireNonNull;

import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Text;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of one change: its drafts, which of them have the same edits, and whether it was
 * discarded.
 *
 * @param proposer the subject that started the change
 * @param revision grows with every update of the change, so a {@link DraftUpdate.Publish} that
 *     expects it is a compare-and-swap
 * @param isDiscarded whether a rebase dropped the change, or its proposer abandoned it, since its
 *     last draft and land
 * @param members in the order of their listing
 */
public record ChangeRecord(
    ChangesetId id, String proposer, long revision, boolean isDiscarded, List<Member> members) {
  /** Returns the record of each listed draft's change once. */
  public static final ServiceMethod<List<ChangesetId>, List<ChangeRecord>> READ =
      new ServiceMethod<>(
          "drafts.read-changes",
          ServiceCall.Kind.QUERY,
          new Codec<>(ChangeRecord::writeId, Decoder::readChangesetId).toListCodec(),
          new Codec<>(ChangeRecord::writeTo, ChangeRecord::readFrom)
              .toMessageCodec()
              .toListCodec());

  /**
   * A draft of the change.
   *
   * @param version the index of the member that introduced its edits. A rebase without conflicts
   *     has the version of its predecessor, and any other draft starts a higher one
   * @param landing null unless {@code state} is landed
   */
  public record Member(
      ChangesetId draft, DraftState state, int version, DraftStatus.@Nullable Landing landing) {}

  /** A draft as the index stores it. */
  public record Listing(ChangesetId draft, DraftState state, @Nullable ChangesetId landedAs) {}

  /** Returns the records of the changes of {@code drafts}, by each of their members. */
  public static Map<ChangesetId, ChangeRecord> readRecords(
      Repository repository, List<ChangesetId> drafts) {
    return drafts.isEmpty() ? Map.of() : indexByMember(READ.call(repository, drafts));
  }

  public static Map<ChangesetId, ChangeRecord> indexByMember(List<ChangeRecord> records) {
    Map<ChangesetId, ChangeRecord> index = new HashMap<>();
    records.forEach(record -> record.members.forEach(member -> index.put(member.draft, record)));
    return index;
  }

  /**
   * Builds the record of the drafts in {@code listings}, oldest first.
   *
   * @param hasDropRecord whether the index records a drop since the last listing and land
   */
  public static ChangeRecord summarizeChange(
      List<Listing> listings,
      long revision,
      boolean hasDropRecord,
      Function<ChangesetId, Changeset> reader) {
    Map<ChangesetId, Integer> versions = new HashMap<>();
    List<Member> members = new ArrayList<>();
    ChangesetId id = listings.getFirst().draft;
    String proposer = reader.apply(id).description().subject();
    boolean isWithdrawn = false;
    for (Listing listing : listings) {
      Changeset draft = reader.apply(listing.draft);
      // Release 0.6.0 lists its drop marker as a draft, which has no edits of its own.
      int version =
          findDropMarkerLand(draft) != null && !members.isEmpty()
              ? members.getLast().version
              : versions.getOrDefault(
                  Lineage.findPredecessor(draft, Lineage.Kind.REBASE), members.size());
      versions.put(listing.draft, version);
      ChangesetId landedAs = listing.landedAs;
      members.add(
          new Member(
              listing.draft,
              listing.state,
              version,
              landedAs == null
                  ? null
                  : new DraftStatus.Landing(
                      listing.draft, landedAs, reader.apply(landedAs).getPosition())));
      isWithdrawn =
          listing.state == DraftState.ABANDONED
              && (isWithdrawn || draft.description().subject().equals(proposer));
    }
    ChangeRecord record = new ChangeRecord(id, proposer, revision, true, members);
    return record.findOpenDraft() == null
            && (hasDropRecord || isWithdrawn || record.hasUnrecordedDrop(reader))
        ? record
        : new ChangeRecord(id, proposer, revision, false, members);
  }

  /**
   * A release before 0.7.0 left the last draft superseded. If a land would explain that, it added a
   * marker.
   */
  private boolean hasUnrecordedDrop(Function<ChangesetId, Changeset> reader) {
    if (members.getLast().state != DraftState.SUPERSEDED) {
      return false;
    }
    List<DraftStatus.Landing> landings = listLandings();
    Changeset last = reader.apply(members.getLast().draft);
    if (landings.isEmpty()
        || landings.getLast().changeset().toString().equals(findDropMarkerLand(last))) {
      return true;
    }
    ChangesetId id = members.getLast().draft;
    while (reader.apply(id).isDraft()) {
      id = requireNonNull(reader.apply(id).parent());
    }
    ChangesetId base = id;
    return landings.stream()
        .allMatch(each -> BranchLink.isAncestor(each.changeset(), base, reader));
  }

  private static @Nullable String findDropMarkerLand(Changeset draft) {
    String prefix = "Dropped by a rebase after it landed as ";
    return Lineage.isUnrecorded(draft)
            && draft.description().message() instanceof Text.Inline(String message)
            && message.startsWith(prefix)
        ? message.substring(prefix.length())
        : null;
  }

  public Member getMember(ChangesetId draft) {
    return members.stream().filter(member -> member.draft.equals(draft)).findFirst().orElseThrow();
  }

  /** Returns the last member that is not abandoned, or else the last one. */
  public Member getLatest() {
    return members.reversed().stream()
        .filter(member -> member.state != DraftState.ABANDONED)
        .findFirst()
        .orElse(members.getLast());
  }

  public @Nullable ChangesetId findOpenDraft() {
    return members.reversed().stream()
        .filter(member -> member.state == DraftState.OPEN)
        .map(Member::draft)
        .findFirst()
        .orElse(null);
  }

  /** Returns the change's lands on every target, by ascending position. */
  public List<DraftStatus.Landing> listLandings() {
    return members.stream()
        .flatMap(member -> Stream.ofNullable(member.landing))
        .sorted(Comparator.comparingLong(DraftStatus.Landing::position))
        .toList();
  }

  /** Returns whether a member that is not abandoned has an amendment that {@code draft} lacks. */
  public boolean isAmendedSince(ChangesetId draft, Function<ChangesetId, Changeset> reader) {
    int version = getMember(draft).version;
    // A rewrite carries the amendment on, also if the amendment itself is abandoned.
    Set<ChangesetId> amended = new HashSet<>();
    for (Member member : members) {
      if (member.version > version) {
        Changeset changeset = reader.apply(member.draft);
        if (Lineage.findPredecessor(changeset, Lineage.Kind.AMENDMENT) != null
            || amended.contains(Lineage.findPredecessor(changeset))) {
          if (member.state != DraftState.ABANDONED) {
            return true;
          }
          amended.add(member.draft);
        }
      }
    }
    return false;
  }

  /** Returns the drafts of the version of {@code draft}, and their lands. */
  public List<ChangesetId> listAliases(ChangesetId draft) {
    int version = getMember(draft).version;
    return members.stream()
        .filter(member -> member.version == version)
        .flatMap(member ->
            Stream.concat(
                Stream.of(member.draft),
                Stream.ofNullable(member.landing).map(DraftStatus.Landing::changeset)))
        .toList();
  }

  public DraftStatus getStatus(ChangesetId draft) {
    return new DraftStatus(
        draft, id, getMember(draft).state, proposer, findOpenDraft(), listLandings());
  }

  /** Returns the condition that the change is still as this record shows it. */
  public DraftUpdate.Expectation toExpectation() {
    return new DraftUpdate.Expectation(id, findOpenDraft(), revision);
  }

  private void writeTo(Encoder encoder) {
    encoder
        .writeDigest(id.digest())
        .writeString(proposer)
        .writeVarint(revision)
        .writeBoolean(isDiscarded)
        .writeList(
            members,
            (member, output) ->
                output
                    .writeDigest(member.draft.digest())
                    .writeByte(member.state.getCode())
                    .writeVarint(member.version)
                    .writeOptional(
                        member.landing,
                        (landing, field) ->
                            field
                                .writeDigest(landing.changeset().digest())
                                .writeVarint(landing.position())));
  }

  private static ChangeRecord readFrom(Decoder decoder) {
    return new ChangeRecord(
        decoder.readChangesetId(),
        decoder.readString(),
        decoder.readVarint(),
        decoder.readBoolean(),
        decoder.readList(ChangeRecord::readMember));
  }

  private static Member readMember(Decoder decoder) {
    ChangesetId draft = decoder.readChangesetId();
    return new Member(
        draft,
        DraftState.fromCode(decoder.readByte()),
        decoder.readInt(),
        decoder.readOptional(
            input -> new DraftStatus.Landing(draft, input.readChangesetId(), input.readVarint())));
  }

  private static void writeId(ChangesetId id, Encoder encoder) {
    encoder.writeDigest(id.digest());
  }
}
