package dev.piton.store.replication;

import dev.piton.api.Deadline;
import dev.piton.api.Tip;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The tips that this replica has applied. Thread-safe; reads take no lock. */
public final class AppliedTips {
  private static final int RECENT_TIP_COUNT = 16;

  private record State(Tip tip, CompletableFuture<Void> replacement) {}

  private final AtomicLongArray recentSequences = new AtomicLongArray(RECENT_TIP_COUNT);
  private int nextIndex;
  private volatile State state;

  AppliedTips(Tip tip) {
    state = new State(tip, new CompletableFuture<>());
  }

  public Tip getTip() {
    return state.tip();
  }

  /** Returns the tip once it has passed {@code afterSequence} or {@code deadline} has expired. */
  public Tip awaitTip(long afterSequence, Deadline deadline) {
    State current = state;
    while (current.tip().sequence() <= afterSequence
        && deadline.awaitCompletion(current.replacement())) {
      current = state;
    }
    return getTip();
  }

  /** Returns the sequence of the tip that followed {@code sequence}, unless that is not recent. */
  public OptionalLong findNextTipSequence(long sequence) {
    long[] sequences =
        IntStream.range(0, RECENT_TIP_COUNT).mapToLong(recentSequences::get).toArray();
    return LongStream.of(sequences).anyMatch(recent -> recent <= sequence)
        ? LongStream.of(sequences).filter(recent -> recent > sequence).min()
        : OptionalLong.empty();
  }

  synchronized void publishTip(Tip tip) {
    recentSequences.set(nextIndex, tip.sequence());
    nextIndex = (nextIndex + 1) % RECENT_TIP_COUNT;
    State previous = state;
    state = new State(tip, new CompletableFuture<>());
    previous.replacement().complete(null);
  }
}
