package dev.piton.store.replication;

import dev.piton.api.Deadline;
import dev.piton.api.Tip;
import dev.piton.model.StoredObject;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The tips and uploads that this replica has applied. Thread-safe; reads take no lock. */
public final class AppliedTips {
  private static final int RECENT_TIP_COUNT = 16;

  private record State(Tip tip, CompletableFuture<Void> replacement) {}

  private final AtomicLongArray recentSequences = new AtomicLongArray(RECENT_TIP_COUNT);
  private final AppliedUploads uploads = new AppliedUploads(System::nanoTime);
  private int nextIndex;
  private volatile State state;

  AppliedTips(Tip tip) {
    state = new State(tip, new CompletableFuture<>());
  }

  public Tip getTip() {
    return state.tip();
  }

  public AppliedUploads getUploads() {
    return uploads;
  }

  /** Returns the tip once it has passed {@code afterSequence} or {@code deadline} has expired. */
  public Tip awaitTip(long afterSequence, Deadline deadline) {
    return awaitTip(afterSequence, () -> false, deadline);
  }

  /** As above, or once {@code hasUpload} holds, which is tested after each upload. */
  public Tip awaitTip(long afterSequence, BooleanSupplier hasUpload, Deadline deadline) {
    State current = state;
    while (current.tip().sequence() <= afterSequence
        && !hasUpload.getAsBoolean()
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
    replaceState(tip);
  }

  synchronized void publishUpload(List<StoredObject> objects) {
    if (uploads.addUpload(objects)) {
      replaceState(getTip());
    }
  }

  private void replaceState(Tip tip) {
    State previous = state;
    state = new State(tip, new CompletableFuture<>());
    previous.replacement().complete(null);
  }
}
