package dev.piton.sim.bench;

import dev.piton.sim.history.ContentDigest;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A system that appends changes to main. Calls for different writers may overlap. */
interface LandTarget extends AutoCloseable {
  /** A change of one file. Its {@code key} is unique, and is also its message. */
  record Edit(int writerIndex, String key, String path, byte[] content) {}

  /**
   * Returns a receipt once {@code edit} is durable on main, or null if it had not landed by the
   * {@link System#nanoTime} deadline and never will.
   */
  @Nullable String landEdit(Edit edit, long deadlineNanos) throws IOException, InterruptedException;

  /** Reads main back, and passes the receipt of every change since this target was opened. */
  void visitReceipts(Consumer<String> visitor) throws IOException, InterruptedException;

  /** Returns false if the changes become drafts. */
  default boolean movesMain() {
    return true;
  }

  /** Returns the {@link ContentDigest} sum of the directory {@code path} at main's tip. */
  long digestDirectory(String path) throws IOException, InterruptedException;

  @Override
  void close() throws IOException;
}
