package dev.piton.client.protocol;

import dev.piton.api.DraftEntry;
import dev.piton.api.DraftEvents;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.model.ChangesetId;
import dev.piton.model.Codec;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.util.stream.Stream;

/** The binary forms of the draft index's queries and responses. */
final class DraftCodecs {
  static final Codec<DraftQuery> QUERY =
      new Codec<>(
          (query, encoder) ->
              encoder
                  .writeByte(query.state().getCode())
                  .writeOptional(query.subject(), (subject, output) -> output.writeString(subject))
                  .writeOptional(query.change(), DraftCodecs::writeId)
                  .writeList(query.paths(), (path, output) -> output.writePath(path))
                  .writeVarint(query.limit())
                  .writeOptional(query.cursor(), DraftCodecs::writeId),
          decoder ->
              new DraftQuery(
                  DraftState.fromCode(decoder.readByte()),
                  decoder.readOptional(Decoder::readString),
                  decoder.readOptional(Decoder::readChangesetId),
                  DraftQuery.readPaths(decoder),
                  decoder.readInt(),
                  decoder.readOptional(Decoder::readChangesetId)));

  static final Codec<DraftPage> PAGE =
      new Codec<>(
          (page, encoder) ->
              encoder
                  .writeList(page.drafts(), DraftCodecs::writeEntry)
                  .writeVarint(page.after())
                  .writeOptional(page.next(), DraftCodecs::writeId),
          decoder ->
              new DraftPage(
                  decoder.readList(DraftCodecs::readEntry),
                  decoder.readVarint(),
                  decoder.readOptional(Decoder::readChangesetId)));

  static final Codec<DraftEvents.Query> EVENTS_QUERY =
      new Codec<>(
          (query, encoder) ->
              encoder
                  .writeVarint(query.afterId())
                  .writeList(query.paths(), (path, output) -> output.writePath(path))
                  .writeString(query.mode().name()),
          decoder ->
              new DraftEvents.Query(
                  decoder.readVarint(), DraftQuery.readPaths(decoder), readMode(decoder)));

  static final Codec<DraftEvents> EVENTS =
      new Codec<>(
          (events, encoder) ->
              encoder
                  .writeList(
                      events.events(),
                      (event, output) -> writeEntry(event.draft(), output.writeVarint(event.id())))
                  .writeVarint(events.throughId())
                  .writeBoolean(events.hasMore()),
          decoder ->
              new DraftEvents(
                  decoder.readList(
                      input -> new DraftEvents.Event(input.readVarint(), readEntry(input))),
                  decoder.readVarint(),
                  decoder.readBoolean()));

  static final Codec<DraftStatus> STATUS =
      new Codec<>(
          (status, encoder) ->
              encoder
                  .writeDigest(status.draft().digest())
                  .writeDigest(status.change().digest())
                  .writeByte(status.state().getCode())
                  .writeString(status.owner())
                  .writeOptional(status.openDraft(), DraftCodecs::writeId)
                  .writeList(
                      status.landings(),
                      (landing, output) ->
                          output
                              .writeDigest(landing.draft().digest())
                              .writeDigest(landing.changeset().digest())
                              .writeVarint(landing.position())),
          decoder ->
              new DraftStatus(
                  decoder.readChangesetId(),
                  decoder.readChangesetId(),
                  DraftState.fromCode(decoder.readByte()),
                  decoder.readString(),
                  decoder.readOptional(Decoder::readChangesetId),
                  decoder.readList(input ->
                      new DraftStatus.Landing(
                          input.readChangesetId(), input.readChangesetId(), input.readVarint()))));

  private DraftCodecs() {}

  private static DraftEvents.Mode readMode(Decoder decoder) {
    String name = decoder.readString();
    return Stream.of(DraftEvents.Mode.values())
        .filter(mode -> mode.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new CorruptDataException("a draft event query has an unknown mode"));
  }

  private static void writeId(ChangesetId id, Encoder encoder) {
    encoder.writeDigest(id.digest());
  }

  private static void writeEntry(DraftEntry entry, Encoder encoder) {
    encoder
        .writeDigest(entry.changeset().digest())
        .writeDigest(entry.change().digest())
        .writeDigest(entry.parent().digest())
        .writeString(entry.subject())
        .writeString(entry.author())
        .writeTime(entry.time())
        .writeString(entry.message())
        .writeByte(entry.state().getCode())
        .writeOptional(entry.landedAs(), DraftCodecs::writeId);
  }

  private static DraftEntry readEntry(Decoder decoder) {
    return new DraftEntry(
        decoder.readChangesetId(),
        decoder.readChangesetId(),
        decoder.readChangesetId(),
        decoder.readString(),
        decoder.readString(),
        decoder.readTime(),
        decoder.readString(),
        DraftState.fromCode(decoder.readByte()),
        decoder.readOptional(Decoder::readChangesetId));
  }
}
