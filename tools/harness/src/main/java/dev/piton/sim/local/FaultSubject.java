package dev.piton.sim.local;

import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;

/** A node or host to which faults can happen. */
interface FaultSubject {
  String getName();

  void kill() throws IOException, InterruptedException;

  /** Starts the killed subject, after damaging its disk as {@code action} and {@code seed} say. */
  void restart(TraceEvent.FaultAction action, long seed) throws IOException, InterruptedException;

  /** Stops the subject, and returns once it runs again without any of its state. */
  default void replace() throws IOException, InterruptedException {
    kill();
    restart(TraceEvent.FaultAction.WIPE, 0);
  }

  void pause() throws IOException, InterruptedException;

  void resume() throws IOException, InterruptedException;
}
