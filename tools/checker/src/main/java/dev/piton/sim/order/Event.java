package dev.piton.sim.order;

/**
 * An instant on one clock, and how it is ordered relative to main or to another clock.
 *
 * @param operand a sequence, or for the kinds of a probe, the probe's index
 */
record Event(Timeline timeline, Kind kind, String operation, long micros, long operand) {
  enum Kind {
    /** Not before the commit of the sequence. */
    SAW("at end_micros=%d had seen sequence=%d"),
    /** Not after the commit of the sequence. */
    MISSED("at start_micros=%d missed sequence=%d"),
    /** Not after the commit of the sequence. */
    SENT("at start_micros=%d was to land as sequence=%d"),
    PROBE_SENT("at send_micros=%d"),
    PROBE_RESPONDED("at reference_micros=%d"),
    PROBE_RECEIVED("at receive_micros=%d"),
    /** The start or end of an {@link Timeline.AmbiguousRead}. */
    UNORDERED("at micros=%d");

    private final String format;

    Kind(String format) {
      this.format = format;
    }
  }

  boolean precedesCommit() {
    return kind == Kind.MISSED || kind == Kind.SENT;
  }

  String describe() {
    return timeline.getMachine() + " " + operation + " " + kind.format.formatted(micros, operand);
  }
}
