package dev.piton.sim.order;

/** The sequences from {@code first} until before {@code end}, which may be {@link #NO_END}. */
public record SequenceRange(long first, long end) {
  public static final long NO_END = Long.MAX_VALUE;
}
