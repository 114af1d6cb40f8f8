package dev.piton.api.visibility;

import dev.piton.api.Horizon;
import dev.piton.api.Schedule;
import dev.piton.api.Tip;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store or a cache. */
interface SimulatedNode {
  record ReadResult(Tip tip, @Nullable Schedule schedule) {}

  SimulatedMachine getMachine();

  /** Calls {@code callback} unless the read fails. A client's read has no {@code horizon}. */
  void readMain(@Nullable Horizon horizon, Consumer<ReadResult> callback);

  void restartNode();
}
