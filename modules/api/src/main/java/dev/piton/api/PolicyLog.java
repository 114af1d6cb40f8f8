package dev.piton.api;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last changes of a policy, by which the leader recognizes a repeated or an overtaken request.
 *
 * @param entries oldest first
 */
public record PolicyLog(List<Entry> entries) {
  static final PolicyLog EMPTY = new PolicyLog(List.of());
  private static final int MAX_ENTRY_COUNT = 256;

  /**
   * @param version the policy version that the change produced
   * @param changeId chosen at random by the sender
   * @param targetHash equal for changes whose order matters, such as those of one rule
   */
  public record Entry(long version, long changeId, long targetHash) {}

  public PolicyLog {
    entries = List.copyOf(entries);
  }

  public boolean hasChange(long changeId) {
    return entries.stream().anyMatch(entry -> entry.changeId == changeId);
  }

  /**
   * Returns whether every version after {@code baseVersion}, through {@code version}, is known to
   * have changed another target than {@code targetHash}.
   */
  public boolean isUnchanged(long targetHash, long baseVersion, long version) {
    return version - baseVersion
        == entries.stream()
            .filter(entry -> entry.version > baseVersion && entry.targetHash != targetHash)
            .count();
  }

  /** Returns whether the two logs prove that their histories had parted by {@code version}. */
  boolean hasDiverged(PolicyLog other, long version) {
    return entries.stream()
        .filter(entry -> entry.version <= version)
        .anyMatch(entry ->
            other.entries.stream()
                .anyMatch(
                    each -> each.version == entry.version && each.changeId != entry.changeId));
  }

  PolicyLog addEntry(Entry entry) {
    return new PolicyLog(
        Stream.concat(
                entries.stream().skip(Math.max(0, entries.size() + 1 - MAX_ENTRY_COUNT)),
                Stream.of(entry))
            .toList());
  }

  void writeTo(Encoder encoder) {
    encoder.writeList(
        entries,
        (entry, output) ->
            output
                .writeVarint(entry.version)
                .writeVarint(entry.changeId)
                .writeVarint(entry.targetHash));
  }

  static PolicyLog readFrom(Decoder decoder) {
    return new PolicyLog(
        decoder.readList(
            input -> new Entry(input.readVarint(), input.readVarint(), input.readVarint())));
  }
}
