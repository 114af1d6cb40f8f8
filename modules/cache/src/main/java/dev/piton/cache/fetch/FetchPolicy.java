package dev.piton.cache.fetch;

import dev.piton.api.WalkStep;
import dev.piton.api.Want;
import dev.piton.model.PathSelection;
import dev.piton.model.StoredObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a kind of cache adds to its fetches. Thread-safe. */
public interface FetchPolicy {

  /** The policy's state for one fetch. Not thread-safe. */
  interface FetchState {
    /** Returns the objects of {@code step} and of all that follows from it, or null. */
    default @Nullable List<StoredObject> findSubtree(WalkStep.Directory step) {
      return null;
    }

    /** Returns the paths of which little is expected to be local. Called at the first miss. */
    default PathSelection predictColdPaths() {
      return PathSelection.of(List.of());
    }

    default void recordStep(WalkStep.Read step) {}

    /** Called once the whole response was streamed. */
    default void recordCompletion() {}
  }

  FetchState beginFetch(List<Want> wants);
}
