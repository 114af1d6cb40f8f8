package dev.piton.store.entry;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.util.List;
import java.util.Map;

/** The policy of local reads, which only old logs hold. It has no effect. */
public record VisibilityCommand(
    long version, long delayNanos, List<Map.Entry<Long, Long>> roundTripNanos)
    implements StoreCommand {
  static VisibilityCommand readFrom(int type, Decoder decoder) {
    return new VisibilityCommand(
        decoder.readVarint(),
        decoder.readVarint(),
        decoder.readList(input -> Map.entry(input.readVarint(), input.readVarint())));
  }

  @Override
  public int getType() {
    return 0x08;
  }

  @Override
  public void writeFields(Encoder encoder) {
    encoder
        .writeVarint(version)
        .writeVarint(delayNanos)
        .writeList(
            roundTripNanos,
            (entry, output) -> output.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
  }

  @Override
  public Outcome applyTo(ApplyContext context) {
    return Outcome.APPLIED;
  }
}
