package dev.piton.cache.fetch;

import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.model.PathSelection;
import java.util.List;

/** What a kind of cache adds to its fetches. Thread-safe. */
public interface FetchPolicy {
  /** For a cache that is expected to hold most of any path. */
  FetchPolicy WARM = _ -> new FetchState() {};

  /** The policy's state for one fetch. Not thread-safe. */
  interface FetchState {
    /** Returns the paths of which little is expected to be local. Called at the first miss. */
    default PathSelection predictColdPaths() {
      return PathSelection.of(List.of());
    }

    default void recordStep(WalkStep.Read step) {}

    /** Replaces the calls of {@link #recordStep} for a subtree that is sent as one extent. */
    default void recordExtent(WalkStep.Directory step) {}

    /** Called once the whole response was streamed. */
    default void recordCompletion() {}
  }

  FetchState beginFetch(List<Want> wants);
}
